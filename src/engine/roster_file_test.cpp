// A roster that comes in a node's file is judged like one that an operator applies.
#include <gmock/gmock.h>

#include "engine/test_network.h"
#include "ledger/roster_chain.h"

namespace tallyrun::engine {
namespace {

class ARosterFile : public testing::Test {
 protected:
  void SetUp() override {
    network.set_retention(5s);
    network.start_all();
    network.save(0, 1, "old");
    ASSERT_TRUE(network.run_until_trimmed(1, 0, 2));
  }

  // It would begin the order at batches that are trimmed.
  std::shared_ptr<const ledger::Roster> too_late() const {
    ledger::Roster next = ledger::child_of(network.roster);
    next.order_from.emplace();
    next.sign(test_key(0, kGovernorKey));
    return ledger::share(std::move(next));
  }

  TestNetwork network{4};
};

TEST_F(ARosterFile, ThatComesTooLateIsRefusedAtAStart) {
  network.kill(1);
  const auto first = std::exchange(network.roster, too_late());
  network.start(1);
  network.roster = first;
  network.save(0, 2, "new");

  EXPECT_TRUE(network.run_until_trimmed(1, 0, 3));
  EXPECT_FALSE(network[0].roster()->order_from);
  EXPECT_THAT(network.node(1).log, testing::HasSubstr("past the retention"));
}

TEST_F(ARosterFile, ThatIsRefusedIsAnErrorUnlikeOneThatLagsBehind) {
  EXPECT_TRUE(absl::IsFailedPrecondition(network[1].take_roster_file(too_late(), network.now)));

  const auto first = network.roster;
  network.set_retention(6s);
  ASSERT_EQ(network[1].take_roster_file(network.roster, network.now), absl::OkStatus());
  EXPECT_EQ(network[1].take_roster_file(first, network.now), absl::OkStatus());
}

TEST_F(ARosterFile, ThatComesTooLateIsRefusedOnAnEmptyDiskToo) {
  network.wipe(1);
  const auto first = std::exchange(network.roster, too_late());
  network.start(1);
  network.roster = first;
  network.run(30s);
  ASSERT_EQ(network.state(1), custody::State::kServing);
  EXPECT_FALSE(network[0].roster()->order_from);
  EXPECT_THAT(network.node(1).log, testing::HasSubstr("past the retention"));

  network.save(0, 2, "new");
  EXPECT_TRUE(network.run_until_trimmed(1, 0, 3));
  ledger::Roster next = ledger::child_of(first);
  next.retention = 6s;
  next.sign(test_key(0, kGovernorKey));
  ASSERT_EQ(network[1].set_roster(ledger::share(std::move(next)), network.now), absl::OkStatus());
  EXPECT_TRUE(network.run_until([&] { return network[0].roster()->retention == 6s; }));
}

TEST(ALateBeginning, IsTakenWhileAConsumerHoldsItsBatches) {
  TestNetwork network{4};
  network.set_retention(5s);
  network.start_all();
  ASSERT_TRUE(network.run_until([&] { return network.commit(1, "books", {}).ok(); }));
  network.save(0, 1, "old");
  network.run(30s);
  ledger::Roster next = ledger::child_of(network.roster);
  next.order_from.emplace();
  next.sign(test_key(0, kGovernorKey));
  ASSERT_EQ(network[1].set_roster(ledger::share(std::move(next)), network.now), absl::OkStatus());
  EXPECT_TRUE(network.run_until([&] { return network.status(0).order && network.status(0).order->cut > 0; }));
}

}  // namespace
}  // namespace tallyrun::engine
