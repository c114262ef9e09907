#include <gmock/gmock.h>

#include "base/known_issue.h"
#include "engine/test_network.h"

namespace tallyrun::engine {
namespace {

using custody::OrderPosition;
using testing::UnorderedElementsAreArray;

// What a ledger makes of the order.
struct Book {
  std::vector<Payloads> cuts;
  OrderPosition position;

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
      EXPECT_FALSE(cut.empty());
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
      EXPECT_THAT(book.all(), UnorderedElementsAreArray(saved_));
      EXPECT_TRUE(book == books_[nodes.front()]) << "m" << node;
    }
  }
  std::uint64_t blocks_of_all() {
    std::uint64_t blocks = 0;
    for (const auto& stream : network_.status(0).streams) blocks += stream.tip.height;
    return blocks;
  }

  TestNetwork network_;
  std::vector<std::uint64_t> numbers_;
  Payloads saved_;
  std::map<std::size_t, Book> books_;
};

TEST_F(OneOrder, IsTheSameAtEveryMemberAndHiddenFromTheStreams) {
  network_.polls_only_when_due = true;
  network_.start_all();
  pay({0, 1, 2}, 20);
  expect_one_order({0, 1, 2, 3});
  EXPECT_GT(books_[0].cuts.size(), 5);
  EXPECT_EQ(network_.read_committed(3, 1).size(), 20);
  EXPECT_TRUE(network_.read_committed(0, 3).empty());
}

TEST_F(OneOrder, WritesNothingWhileNothingIsSaved) {
  network_.start_all();
  pay({0}, 1);
  network_.run(15s);
  const std::uint64_t blocks = blocks_of_all();
  network_.run(20s);
  EXPECT_EQ(blocks_of_all(), blocks);
  pay({1}, 1);
  expect_one_order({0, 1, 2, 3});
}

TEST_F(OneOrder, GoesOnWhileEachMemberInTurnLosesPowerOrItsDisk) {
  network_.start_all();
  for (std::size_t down = 0; down < 4; ++down) {
    const Members up{(down + 1) % 4, (down + 2) % 4, (down + 3) % 4};
    pay(up, 5);
    down % 2 == 0 ? network_.lose_power(down) : network_.wipe(down);
    pay(up, 5);
    expect_one_order(up);
    network_.start(down);
    ASSERT_TRUE(network_.run_until_serving(down));
    expect_one_order({0, 1, 2, 3});
  }
}

TEST_F(OneOrder, GoesOnAfterAllHaveLostPower) {
  network_.start_all();
  pay({0, 1, 2, 3}, 30);
  for (std::size_t node = 0; node < 4; ++node) {
    ASSERT_TRUE(read(node, books_[node]).ok());
    network_.lose_power(node);
  }
  network_.start_all();
  pay({0, 1, 2, 3}, 5);
  expect_one_order({0, 1, 2, 3});
}

TEST_F(OneOrder, GoesOnWithOtherVoters) {
  network_.start_all();
  pay({0, 1, 2, 3}, 5);
  ledger::Roster next = *network_.roster;
  next.members.push_back(test_member(4));
  network_.roster = network_.enact(next);
  network_.add_node();
  for (std::size_t node = 0; node < 4; ++node)
    ASSERT_TRUE(network_[node].set_roster(network_.roster, network_.now).ok());
  network_.start(4);
  ASSERT_TRUE(network_.run_until_serving(4));
  pay({1, 4}, 5);
  expect_one_order({0, 1, 2, 3, 4});
  network_.kill(0);
  pay({1, 4}, 5);
  expect_one_order({1, 2, 3, 4});
}

TEST_F(OneOrder, IsReadFromItsBeginningAfterManyPagesAndARestart) {
  network_.start_all();
  while (books_[0].cuts.size() < 2100) {
    pay({0}, 500);
    ASSERT_TRUE(read(0, books_[0]).ok());
  }
  network_.lose_power(1);
  network_.start(1);
  expect_one_order({0, 1});
}

TEST_F(OneOrder, FetchesAPageThatIsDamaged) {
  network_.start_all();
  while (books_[0].cuts.size() < 1100) {
    pay({0}, 500);
    ASSERT_TRUE(read(0, books_[0]).ok());
  }
  std::size_t pages = 0;
  for (const auto& [path, size] : network_.node(1).disk.files()) {
    if (path.ends_with(".cuts")) network_.node(1).disk.flip_bit(path, size / 2), ++pages;
  }
  ASSERT_GT(pages, 0);
  expect_one_order({0, 1});
}

TEST_F(OneOrder, GoesOnAtAWipedMemberAfterItsBeginningIsTrimmed) {
  network_.set_retention(20s);
  network_.start_all();
  const auto pay_and_read = [&](const Members& members, int rounds) {
    pay(members, rounds);
    expect_one_order(members);
  };
  while (network_.status(0).streams.at(1).floor.height == 0) pay_and_read({0, 1, 2, 3}, 10);
  network_.wipe(3);
  pay_and_read({0, 1, 2}, 10);
  network_.start(3);
  ASSERT_TRUE(network_.run_until_serving(3));
  pay_and_read({0, 1, 2, 3}, 10);
  EXPECT_THAT(network_.node(3).log, testing::HasSubstr("the order goes on from the voters' cut"));

  Book from_the_beginning;
  EXPECT_TRUE(network_.run_until([&] { return absl::IsOutOfRange(read(3, from_the_beginning)); }));
  network_.kill(0);
  pay_and_read({1, 2, 3}, 10);
}

TEST_F(OneOrder, TrimsTheStreamsOfVotersThatSaveNoBatches) {
  network_.set_retention(5s);
  network_.start_all();
  pay({0, 1}, 1);
  const ledger::Position after_its_batch = network_[2].delivery().position_before(member_at(1), 2).value();
  const auto are_trimmed_beyond = [&](std::uint64_t height) {
    return std::ranges::all_of(Members{1, 3}, [&](std::size_t idle) {
      const custody::StreamStatus stream = network_.status(2).streams.at(idle);
      return stream.floor.height > height && stream.retained.begin == stream.floor.offset;
    });
  };
  for (int rounds = 0; rounds < 100 && !are_trimmed_beyond(100); ++rounds) {
    pay({0}, 20);
    expect_one_order({0, 1, 2, 3});
  }
  ASSERT_TRUE(are_trimmed_beyond(100));

  network_.wipe(2);
  network_.lose_power(1);
  for (const std::size_t node : {1, 2}) network_.start(node);
  for (const std::size_t node : {1, 2}) ASSERT_TRUE(network_.run_until_serving(node));
  ASSERT_TRUE(network_.run_until([&] { return are_trimmed_beyond(100); }));
  EXPECT_EQ(network_[2].delivery().position_before(member_at(1), 2).value(), after_its_batch);
  pay({1, 3}, 2);
  expect_one_order({0, 1, 3});
}

class OrderAfterLostDisks : public OneOrder {
 protected:
  void SetUp() override {
    network_.set_retention(5s);
    network_.start_all();
    const auto has_trimmed = [&](std::size_t node) {
      return network_.status(node).streams.at(0).first_sequence > 1;
    };
    while (!std::ranges::all_of(Members{0, 1, 2, 3}, has_trimmed)) {
      pay({0}, 10);
      expect_one_order({0, 1, 2, 3});
    }
    for (const std::size_t node : {1, 2, 3}) network_.wipe(node);
    for (const std::size_t node : {1, 2, 3}) network_.start(node);
    for (const std::size_t node : {1, 2, 3}) ASSERT_TRUE(network_.run_until_serving(node));
    pay({0, 1}, 3);
    network_.run(20s);
  }
};
using KnownIssueOfLostCuts = OrderAfterLostDisks;

TEST_F(KnownIssueOfLostCuts, TheOrderGoesOnWhileOneMemberHasThem) {
  EXPECTED_TO_FAIL(EXPECT_EQ(network_.status(0).order.value().unordered_batches, 0));
}

TEST_F(OrderAfterLostDisks, IsResumedByTheGovernors) {
  ASSERT_THAT(network_.status(1).order.value().waiting, testing::HasSubstr("roster resume-order"));

  ledger::Roster next = *network_.roster;
  next.order_resumed = network_.status(0).order.value().resumption;
  network_.roster = network_.enact(next);
  ASSERT_TRUE(network_[0].set_roster(network_.roster, network_.now).ok());
  expect_one_order({0, 1, 2, 3});
  network_.lose_power(1);
  network_.start(1);
  pay({0, 2}, 3);
  expect_one_order({0, 1, 2, 3});
}

TEST_F(OneOrder, ReplacesNoCutThatTheGovernorsHaveGoneOnWithout) {
  network_.start_all();
  network_.passes = [](auto, auto, ByteView datagram) { return !carries<custody::Echo>(datagram); };
  pay({0}, 3);
  network_.run(20s);
  ledger::Roster next = *network_.roster;
  next.order_resumed = network_.status(0).order.value().resumption;
  network_.passes = [](auto...) { return true; };
  expect_one_order({0, 1});

  ASSERT_TRUE(network_[0].set_roster(network_.enact(next), network_.now).ok());
  network_.run(5s);
  EXPECT_THAT(network_.status(1).order.value().waiting, testing::HasSubstr("without this node's cut"));
  Book again;
  ASSERT_TRUE(read(1, again).ok());
  EXPECT_TRUE(again == books_[1]);
}

TEST_F(OneOrder, SaysWhyItStands) {
  network_.start_all();
  network_.passes = [](auto, auto, ByteView datagram) { return !carries<custody::Echo>(datagram); };
  const auto subscription = network_[1].subscribe_in_order({}, [] {});
  pay({0}, 3);
  network_.run(20s);
  const custody::OrderStatus stuck = network_.status(1).order.value();
  EXPECT_EQ(stuck.unordered_batches, 3);
  EXPECT_GT(stuck.behind, 15s);
  EXPECT_THAT(network_.status(1).detail, testing::HasSubstr("the order waits: the voters have not agreed"));
  EXPECT_EQ(subscription->read(1000).value().waiting, stuck.waiting);

  network_.passes = [](auto...) { return true; };
  expect_one_order({0, 1});
  EXPECT_EQ(subscription->read(1000).value().waiting, "");
  EXPECT_EQ(network_.status(1).order.value().behind, 0s);
}

TEST_F(OneOrder, HoldsBackTrimmingWhileItStands) {
  network_.set_retention(5s);
  network_.start_all();
  network_.passes = [](auto, auto, ByteView datagram) { return !carries<custody::Echo>(datagram); };
  pay({0, 1, 2, 3}, 20);
  network_.run(40s);
  for (std::size_t node = 0; node < 4; ++node) network_.lose_power(node);
  network_.passes = [](auto...) { return true; };
  network_.start_all();
  expect_one_order({0, 1, 2, 3});
}

TEST_F(OneOrder, RefusesAPositionOfAnotherHistory) {
  network_.start_all();
  pay({0}, 1);
  expect_one_order({0});
  books_[0].position.digest[0] ^= 1;
  EXPECT_TRUE(absl::IsFailedPrecondition(read(0, books_[0])));
}

TEST_F(OneOrder, WakesAReaderThatWaits) {
  network_.start_all();
  bool is_awake = false;
  const auto subscription = network_[1].subscribe_in_order({}, [&] { is_awake = true; });
  ASSERT_TRUE(subscription->read(1000).value().empty());
  pay({0}, 1);
  do {
    ASSERT_TRUE(network_.run_until([&] { return is_awake; }));
    is_awake = false;
  } while (subscription->read(1000).value().empty());
}

TEST(OrderOfANetworkThatRuns, DoesNotBeginAtBatchesThatAreTrimmed) {
  TestNetwork network{4};
  network.set_retention(5s);
  network.start_all();
  network.save(0, 1, "old");
  ASSERT_TRUE(network.run_until([&] { return network.status(1).streams.at(0).floor.height > 0; }));
  ledger::Roster late = *network.roster;
  late.order_from.emplace();
  network.enact(late);
  late.commit.reset();
  EXPECT_TRUE(
      absl::IsFailedPrecondition(network[1].set_roster(std::make_shared<ledger::Roster>(late), network.now)));
}

}  // namespace
}  // namespace tallyrun::engine
