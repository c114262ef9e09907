// A network with the one order, and a ledger at each member.
#pragma once

#include <gmock/gmock.h>

#include "engine/test_network.h"

namespace tallyrun::engine {

// What a ledger makes of the order.
struct Book {
  std::vector<Payloads> cuts;
  custody::OrderPosition position;

  Payloads all() const {
    Payloads payloads;
    for (const Payloads& cut : cuts) payloads.insert(payloads.end(), cut.begin(), cut.end());
    return payloads;
  }
  bool operator==(const Book&) const = default;
};

class OneOrder : public testing::Test {
 protected:
  explicit OneOrder(std::size_t size = 4) : network_{size}, numbers_(size + 1) {
    ledger::Roster first = *network_.roster;
    first.order_from.emplace();
    network_.found(first);
  }

  // Goes on with all whole cuts that the node has, a block at a time.
  absl::Status read(std::size_t node, Book& book) {
    const auto subscription = network_[node].subscribe_in_order(book.position, [] {});
    for (Payloads cut;;) {
      const absl::StatusOr<custody::OrderedReading> reading = subscription->read(1);
      if (!reading.ok() || reading->empty()) return reading.status();
      EXPECT_EQ(reading->cut, book.position.cut + 1);
      for (const custody::Run& run : reading->runs) {
        for (const ledger::Batch& batch : run.batches) cut.emplace_back(as_text(batch.payload.view()));
      }
      if (!reading->digest) continue;
      EXPECT_TRUE(may_have_empty_cuts_ || !cut.empty());
      book.cuts.push_back(std::exchange(cut, {}));
      book.position = {reading->cut, *reading->digest};
    }
  }
  void pay(const Members& origins, int rounds) {
    for (; rounds > 0; --rounds) {
      for (const std::size_t origin : origins) {
        saved_.push_back(fmt::format("{}:{}", origin, ++numbers_[origin]));
        network_.save(origin, numbers_[origin], saved_.back());
      }
      network_.run(30ms);
    }
  }
  // Their ledgers go on from where they were, and each has every batch once.
  void expect_one_order(const Members& nodes) {
    for (const std::size_t node : nodes) {
      Book& book = books_[node];
      absl::Status status;
      ASSERT_TRUE(network_.run_until([&] {
        status = read(node, book);
        return !status.ok() || book.all().size() >= saved_.size();
      })) << "m"
          << node << " has " << book.all().size() << " of " << saved_.size();
      ASSERT_TRUE(status.ok()) << status;
      EXPECT_THAT(book.all(), testing::UnorderedElementsAreArray(saved_));
      EXPECT_TRUE(book == books_[nodes.front()]) << "m" << node;
    }
  }
  // As the governors sign it. The voters have yet to commit it.
  std::shared_ptr<const ledger::Roster> propose(ledger::Roster next) {
    network_.enact(next);
    next.commit.reset();
    return std::make_shared<ledger::Roster>(std::move(next));
  }
  void put_in_force(ledger::Roster next) {
    ASSERT_EQ(network_[0].set_roster(network_.roster = network_.enact(next), network_.now), absl::OkStatus());
  }
  custody::OrderStatus order_at(std::size_t node) { return network_.status(node).order.value(); }
  std::uint64_t blocks_of_all() {
    std::uint64_t blocks = 0;
    for (const auto& stream : network_.status(0).streams) blocks += stream.tip.height;
    return blocks;
  }

  TestNetwork network_;
  std::vector<std::uint64_t> numbers_;
  Payloads saved_;
  std::map<std::size_t, Book> books_;
  bool may_have_empty_cuts_ = false;  // as after some rosters
};

}  // namespace tallyrun::engine
