// m1 goes down with batches of m0 that are not committed, and returns when that stream is trimmed or closed.
#include <gmock/gmock.h>

#include "custody/delivering/inventory.h"
#include "custody/keeping/records.h"
#include "engine/test_damage.h"
#include "engine/test_network.h"

namespace tallyrun::engine {
namespace {

class AStrandedTail : public testing::Test {
 protected:
  static constexpr std::size_t kMissed = 5;

  void SetUp() override {
    network.set_retention(5s);
    network.start_all();
    network.save(0, 1, "first");
    ASSERT_TRUE(network.run_until_committed({0, 1, 2, 3, 4}, 0, {"first"}));
    ASSERT_EQ(network.commit(1, "ledger", after_first), absl::OkStatus());
    network.run(2s);
    network.isolate({0, 1});
    network.save(0, 2, "a");
    network.save(0, 3, "b");
    ASSERT_TRUE(network.run_until_held(1, 0, 4));
    network.run(200ms);
    network.kill(1);
    network.heal();
  }

  void lose_the_origins_disk() {
    network.wipe(0);
    network.start(0);
    ASSERT_TRUE(network.run_until_serving(0));
    ASSERT_EQ(tip().next_sequence, 2);
  }
  void enact(const std::function<void(ledger::Roster&)>& change) {
    ledger::Roster next = *network[2].roster();
    change(next);
    ASSERT_EQ(network[2].set_roster(network.enact(next), network.now), absl::OkStatus());
  }
  void trim_without_the_holder() {
    for (std::size_t count = 0; count < kMissed; ++count) network.save(0, 100 + count, "missed");
    enact([](ledger::Roster& roster) { roster.members[1].suspended = true; });
    for (const std::size_t member : {0, 2, 3, 4})
      ASSERT_TRUE(network.run_until_trimmed(member, 0, tip().next_sequence));
    network.run(10s);
    // Or they would still remember the last tips, and vote for them.
    for (const std::size_t member : {0, 2, 3, 4}) {
      network.stop(member);
      lose_record(network.node(member).disk, custody::AbsencesRecord::kName);
      network.start(member);
      ASSERT_TRUE(network.run_until_serving(member));
    }
    enact([](ledger::Roster& roster) {
      roster.members[1].suspended = false;
      roster.retention = 24h;
    });
  }
  ledger::Tip tip() { return network.status(0).streams.at(0).tip; }

  TestNetwork network{5};
  const ledger::Cursor after_first{{{member_at(0), {2}}}};
};

TEST_F(AStrandedTail, BelowTheFloorIsNotKeptForAConsumerThatCanNeverReadIt) {
  trim_without_the_holder();
  network.start(1);
  EXPECT_TRUE(network.run_until_trimmed(1, 0, kMissed + 4));
  network.run(10s);
  EXPECT_EQ(network.status(0).counters.orphans_set_aside, 0) << "the stream went on in the same epoch";
}

TEST_F(AStrandedTail, EndsTheWaitOfALedgerThatReadsCuts) {
  trim_without_the_holder();
  network.start(1);
  ASSERT_EQ(network[1].enrol("cuts", {{{member_at(0), {1}}}}, custody::Scope::kNamedStreams, network.now),
            absl::OkStatus());
  quorum::Tips agreed{{member_at(0), tip()}};
  const custody::CutRange range{.network = network.roster->network, .tips = agreed};
  // As ReadCut does it.
  absl::Status answer;
  EXPECT_TRUE(network.run_until([&] {
    answer = network[1].inventory()->await(agreed);
    if (answer.ok()) answer = network[1].inventory()->read(range).status();
    return agreed.empty() || !absl::IsUnavailable(answer);
  }));
  EXPECT_TRUE(absl::IsOutOfRange(answer)) << answer;
  EXPECT_EQ(network.status(1).streams.at(0).first_sequence, 1);

  ASSERT_EQ(network.commit(1, "cuts", {{{member_at(0), ledger::Position::at(tip())}}}), absl::OkStatus());
  EXPECT_TRUE(network.run_until_trimmed(1, 0, tip().next_sequence));
}

TEST_F(AStrandedTail, IsKeptForAConsumerThatWasOnceAheadOfItsNode) {
  network.start(1);
  ASSERT_TRUE(network.run_until_serving(1));
  const auto at = [](ledger::Sequence next) { return ledger::Cursor{{{member_at(0), {next}}}}; };
  ASSERT_EQ(network[1].enrol("early", at(5), custody::Scope::kNamedStreams, network.now), absl::OkStatus());
  network.save(0, 4, "c");
  network.save(0, 5, "unread");
  const Payloads held{"first", "a", "b", "c", "unread"};
  ASSERT_TRUE(network.run_until_committed({1}, 0, held));
  ASSERT_EQ(network.commit(1, "ledger", at(6)), absl::OkStatus());
  network.isolate({1});
  trim_without_the_holder();
  network.heal();
  network.run(60s);
  EXPECT_EQ(network[1].delivery().fetch(member_at(0), 5).status(), absl::OkStatus());

  EXPECT_TRUE(absl::IsOutOfRange(network.commit(1, "early", at(6)))) << "stored, but the rest is trimmed";
  EXPECT_TRUE(network.run_until_trimmed(1, 0, kMissed + 6));
}

TEST_F(AStrandedTail, OfOrphansGivesNoPositionThatCanBeCommitted) {
  const ledger::Position after_orphans = ledger::Position::at(tip());
  lose_the_origins_disk();
  network.save(0, 100, "x");
  network.save(0, 101, "y");
  ASSERT_TRUE(network.run_until_committed({2}, 0, {"first", "x", "y"}));
  ASSERT_EQ(tip().next_sequence, after_orphans.next);
  EXPECT_TRUE(absl::IsFailedPrecondition(network.commit(2, "ledger", {{{member_at(0), after_orphans}}})));
  EXPECT_EQ(network.commit(2, "ledger", {{{member_at(0), ledger::Position::at(tip())}}}), absl::OkStatus());
}

TEST_F(AStrandedTail, OfOrphansBelowTheFloorIsHandedBack) {
  lose_the_origins_disk();
  trim_without_the_holder();
  network.start(1);
  ASSERT_TRUE(network.run_until_trimmed(1, 0, kMissed + 2));
  EXPECT_TRUE(network.run_until_read({1, 2}, 0, {"a", "b"}, {kMissed + 2}));
}

TEST_F(AStrandedTail, OfOrphansInAClosedStreamIsNoFault) {
  lose_the_origins_disk();
  network.save(0, 100, "younger");
  ASSERT_TRUE(network.run_until_committed({2, 3, 4}, 0, {"first", "younger"}));
  enact([](ledger::Roster& roster) {
    roster.former_members.push_back(roster.members.front());
    roster.members.erase(roster.members.begin());
  });
  enact([&](ledger::Roster& roster) { roster.former_members.front().end = ledger::StreamEnd{tip()}; });
  network.kill(0);
  network.start(1);
  const auto ledger = network[1].delivery().subscribe({.cursor = after_first, .committed = true}, [] {});
  bool has_told_a_fault = false;
  EXPECT_TRUE(network.run_until([&] {
    has_told_a_fault |= !ledger->read(SIZE_MAX).value().faults.empty();
    return network.read_committed(1, 0) == Payloads{"first", "younger"};
  }));
  EXPECT_FALSE(has_told_a_fault);
  EXPECT_THAT(network.node(1).log, testing::Not(testing::HasSubstr("--shorten")));
}

}  // namespace
}  // namespace tallyrun::engine
