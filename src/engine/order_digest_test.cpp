// A cut's digest stands for the batches of all cuts so far.
#include "engine/test_order.h"

namespace tallyrun::engine {
namespace {

// The other network has the same members and as many batches, as after all were restored from backups.
class TwoHistories : public OneOrder {
 protected:
  void found_at(ledger::FeatureLevel level) {
    may_have_empty_cuts_ = true;
    ledger::Roster first = *network_.roster;
    first.feature_level = level;
    for (TestNetwork* network : {&network_, &other_}) {
      network->found(first);
      network->start_all();
    }
  }
  void raise_the_level() {
    for (TestNetwork* network : {&network_, &other_}) {
      ledger::Roster next = *network->roster;
      next.feature_level = ledger::kLevelOfMarkedCuts;
      network->roster = network->enact(next);
      ASSERT_EQ((*network)[0].set_roster(network->roster, network->now), absl::OkStatus());
      network->run(20s);
    }
  }
  // What the other network says to the position of a ledger that has read another payment.
  absl::Status part_ways() {
    pay({0}, 1);
    expect_one_order({0, 1, 2, 3});
    const custody::OrderPosition position = books_[0].position;
    other_.save(0, 1, "another payment");
    EXPECT_TRUE(other_.run_until([&] { return other_.status(0).order.value().cut == position.cut; }));
    EXPECT_EQ(other_[0].cursor_after_cut(position.cut), network_[0].cursor_after_cut(position.cut));
    return other_[0].subscribe_in_order(position, [] {})->read(1).status();
  }

  TestNetwork other_{4};
};

TEST_F(TwoHistories, HaveOtherDigests) {
  found_at(ledger::kFeatureLevel);
  EXPECT_TRUE(absl::IsFailedPrecondition(part_ways()));
}

TEST_F(TwoHistories, HaveOtherDigestsOnceTheLevelHasRisen) {
  found_at(ledger::kLevelOfOrder);
  raise_the_level();
  EXPECT_TRUE(absl::IsFailedPrecondition(part_ways()));
}

// A node with little memory reads the counts and marks of older blocks from its disk.
TEST_F(OneOrder, HasTheSameDigestsAtANodeThatHadNoRoomForItsBacklog) {
  network_.start_all();
  pay({0, 1, 2, 3}, 3);
  expect_one_order({0, 1, 2, 3});
  network_.kill(3);
  pay({0, 1, 2}, 150);
  network_.settings.custody.memory_bytes = 32 << 10;
  network_.start(3);
  expect_one_order({0, 1, 2, 3});
  EXPECT_THAT(network_.node(3).log, testing::Not(testing::HasSubstr("the voters' cut")));
}

using RisingLevel = OneOrder;

TEST_F(RisingLevel, ChangesTheDigestsAtOneCutWheneverANodeLearnsOfIt) {
  may_have_empty_cuts_ = true;
  ledger::Roster first = *network_.roster;
  first.feature_level = ledger::kLevelOfOrder;
  network_.found(first);
  network_.start_all();
  pay({0, 1, 2, 3}, 20);
  expect_one_order({0, 1, 2, 3});
  network_.kill(3);
  pay({0, 1, 2}, 100);
  ledger::Roster next = *network_.roster;
  next.feature_level = ledger::kLevelOfMarkedCuts;
  put_in_force(next);
  pay({0, 1, 2}, 100);
  network_.start(3);  // it works out the cuts from before the roster only now
  network_.run(20s);
  expect_one_order({0, 1, 2, 3});
}

}  // namespace
}  // namespace tallyrun::engine
