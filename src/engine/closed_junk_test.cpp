// m4 ends its stream with another block for each member. The governors remove it, and order that erased.
#include "engine/test_hostile_origin.h"

namespace tallyrun::engine {
namespace {

class ClosedJunk : public HostileOrigin {
 protected:
  void close_at(const History& history, bool trimmed, std::optional<ledger::Digest> last_read = {}) {
    network.kill(4);
    ledger::Roster next = *network.roster;
    next.former_members.push_back(next.members.back());
    next.members.pop_back();
    next.former_members[0].end = {history.tip, trimmed, last_read};
    if (trimmed) next.retention = 1s;
    ASSERT_TRUE(network[0].set_roster(network.enact(next), network.now).ok());
  }
};

TEST_F(ClosedJunk, IsErasedWhicheverLastBlockANodeHoldsOnceAllConsumersHavePassed) {
  begin(1h);
  commit(3, 1);
  const History common = extend({}, {"junk"}), named = extend(common, {"to m0"});
  hand(kHonest, common);
  ASSERT_TRUE(network.run_until_committed(kHonest, 4, {"junk"}));
  hand({0}, named);
  hand({1}, extend(common, {"to m1"}));
  hand({2}, extend(common, {std::string(1000, 'x')}));
  hand({3}, extend(common, {"-"}));
  expect_fork_reported();

  close_at(named, /*trimmed=*/true);
  network.run(90s);
  for (const std::size_t member : kHonest) EXPECT_EQ(stream_at(member).first_sequence, 1) << member;
  commit(3, 3);
  for (const std::size_t member : kHonest) EXPECT_TRUE(network.run_until_trimmed(member, 4, 3)) << member;
}

TEST_F(ClosedJunk, WaitsForTheConsumersAlsoOfANodeThatLacksItsEnd) {
  begin(1h);
  commit(3, 1);
  const History held = extend({}, {"junk"});
  hand(kHonest, held);
  close_at(extend(held, {"to nobody"}), /*trimmed=*/true);
  network.run(30s);
  EXPECT_EQ(network.read(3, 4).value_or(Payloads{}), Payloads{"junk"});
  ASSERT_EQ(network.commit(3, "ledger", {{{kLiar, {2}}}}), absl::OkStatus());
  EXPECT_TRUE(network.run_until_trimmed(3, 4, 3));
}

TEST_F(ClosedJunk, ThatEndsInABlockWithoutBatchesIsNotCalledAnotherHistory) {
  begin(1h);
  const History read = extend({}, {"junk"}), whole = extend(read, {""});
  hand(kHonest, whole);
  close_at(whole, /*trimmed=*/false, read.tip.hash);
  network.run(5s);
  ledger::Position end = ledger::Position::at(read.tip);
  EXPECT_THAT(network.read_all(1).faults, testing::IsEmpty());
  EXPECT_TRUE(absl::IsNotFound(network.read(1, 4, end).status()));
  end.hash.back() ^= 1;
  EXPECT_TRUE(absl::IsFailedPrecondition(network.read(1, 4, end).status()));
}

TEST_F(ClosedJunk, ThatEndsInABlockWithoutBatchesIsNotCalledAnotherHistoryWhereNoCopyShowsThat) {
  begin(1h);
  const History read = extend({}, {"junk"}), whole = extend(read, {""});
  hand(kHonest, whole);
  close_at(whole, /*trimmed=*/true, read.tip.hash);
  ASSERT_TRUE(network.run_until_trimmed(1, 4, 2));
  ledger::Position end = ledger::Position::at(read.tip);
  EXPECT_TRUE(absl::IsNotFound(network.read(1, 4, end).status()));
  EXPECT_EQ(network[1].delivery().position_before(kLiar, end.next).value(), end);
  end.hash.back() ^= 1;
  EXPECT_TRUE(absl::IsFailedPrecondition(network.read(1, 4, end).status()));
}

}  // namespace
}  // namespace tallyrun::engine
