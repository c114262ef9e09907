// Stories that seeds once told about trimming and damage.
#include "sim/fault/operator.h"
#include "sim/fault/test_world.h"

namespace tallyrun::sim::fault {
namespace {

constexpr MemberId kThird{2};

Setup setup_that_trims(std::size_t members) {
  Setup setup = plain_setup(members);
  setup.retention = 1s;
  return setup;
}

void trim_all(TestWorld& world) {
  world.expect_soon("trimming", [&] { return lack_of_trimming(world); });
}

// Once the peer fetched the checkpoint, did not tell the wiped origin of it, and then jumped to it. By its
// height it held the origin's new blocks, which it had never seen.
TEST(Floor, ThatIsOnItsWayWhenItsOriginIsWipedIsNotTakenForTheNewHistory) {
  for (Duration delay = 150ms; delay < 1500ms; delay += 50ms) {
    TestWorld world{setup_that_trims(2)};
    trim_all(world);
    world.faults.wipe(kPeer, Disks::kReplicas, 100ms);
    world.run_for(delay);
    world.faults.wipe(kOrigin, Disks::kBoth, 10ms);
    world.save(kOrigin, 10, 2s);
    world.settle();
  }
}

// Once each voter stayed at its own floor for want of the newcomer's watermark, so no two named one tip.
TEST(Floor, ThatVotersSignAtDifferentHeightsLetsANewcomerBegin) {
  for (Duration delay = 3s; delay < 6s; delay += 250ms) {
    TestWorld world{setup_that_trims(2)};
    world.save_everywhere(40, 8s);
    world.run_for(delay);
    world.registry.admit(kThird);
    world.oracle.record(kThird).joined_at = world.timeline.now();
    world.open(kThird);
    world.faults.spread_roster();
    world.settle();
  }
}

// Once the floors that proved where an origin's log begins were stored only with the replicas.
TEST(Floor, OfAnOriginIsProvenThoughAllHaveLostTheirReplicas) {
  TestWorld world{setup_that_trims(2)};
  trim_all(world);
  world.run_for(3s);
  for (const MemberId member : world.members()) world.faults.wipe(member, Disks::kReplicas, 100ms);
  world.run_for(1s);
  world.save_everywhere(3);
  world.settle();
}

// Once it took a floor before it had stored the other's list, which alone would let that one begin again.
TEST(Floor, IsProvenThoughItsHolderLosesPowerAsItTrimsAndTheOtherIsWiped) {
  TestWorld world{setup_that_trims(2)};
  trim_all(world);
  for (int rounds = 0; rounds < 8 && !world.trace.failed(); ++rounds) {
    const ledger::Tip before = stream_in(world.status(kOrigin), kOrigin).floor;
    world.save(kOrigin, 10, 3s);
    for (int ticks = 0; ticks < 3000 && stream_in(world.status(kOrigin), kOrigin).floor == before; ++ticks)
      world.run_for(10ms);
    world.faults.cut_power(kOrigin, 100ms);
    world.faults.wipe(kPeer, Disks::kBoth, 1s);
    world.run_for(2s);
    world.settle();
  }
}

// Once it waited for their announcements, and they for its.
TEST(Watermarks, AreSignedByANewcomerWhoseEldersWereReinstatedMeanwhile) {
  TestWorld world{setup_that_trims(3)};
  constexpr MemberId kNewcomer{3};
  world.registry.admit(kNewcomer);
  world.oracle.record(kNewcomer).joined_at = world.timeline.now();
  for (const bool suspended : {true, false}) {
    for (const MemberId member : {kOrigin, kPeer, kThird}) world.registry.suspend(member, suspended);
  }
  world.faults.spread_roster();
  world.run_for(3s);
  world.open(kNewcomer);
  world.save_everywhere(3);
  world.settle();
  trim_all(world);
}

TEST(DamageAcrossAnEnd, LeavesNoLackOfProgress) {
  TestWorld world{plain_setup(4)};
  const ledger::Tip end = world.chronicle.stream(kOrigin).end()->tip;
  for (const MemberId member : {kThird, MemberId{3}}) world.faults.kill(member, 2s);
  world.save(kOrigin, 1);
  world.run_for(1s);
  ASSERT_GT(stream_in(world.status(kPeer), kOrigin).tip.height, end.height);
  world.faults.kill_for_good(kOrigin);
  world.lose_segments(kPeer, Disks::kReplicas);
  world.run_for(3s);
  world.registry.dismiss(kOrigin, ledger::StreamEnd{end});
  world.faults.spread_roster();
  world.subscribers.emplace_back(world, world.machine(kPeer), Subscriber::Kind::kAuditor);
  world.run_for(60s);
  ASSERT_EQ(lack_of_progress(world, kOrigin), "");
  EXPECT_EQ(lack_of_progress(world), "");
}

// Once members that had all lost their disks took a liar's word that its new blocks were trimmed.
TEST(Floor, OfALiarMovesNobodyAfterEveryDiskIsLost) {
  TestWorld world{plain_setup(4)};
  for (const MemberId member : world.members()) world.faults.wipe(member, Disks::kBoth, 100ms);
  for (const Vice vice : {Vice::kForgesFloors, Vice::kNeverSettles}) world.saboteur.corrupt(kPeer, vice, 1);
  world.save(kPeer, 10, 10s);
  for (int tries = 0; tries < 15; ++tries) {  // each is refused until all have answered
    world.run_for(200ms);
    for (const MemberId member : world.members()) world.faults.declare_current(member);
  }
  world.saboteur.corrupt(kPeer, Vice::kKeepsBlocksBack, 1);
  world.faults.kill(kOrigin, 20s);
  world.run_for(25s);
  world.settle();
  EXPECT_EQ(world.chronicle.stream(kPeer).first_untrimmed(), ledger::kFirstSequence);
}

// Once it waited for the origin, since one member's word that the blocks were trimmed was not enough.
TEST(Floor, FromOneMemberEndsTheWaitForTrimmedBlocksWhileTheirOriginIsAway) {
  TestWorld world{setup_that_trims(3)};
  trim_all(world);
  world.machine(kOrigin).hold();
  world.faults.wipe(kPeer, Disks::kReplicas, 100ms);
  world.run_for(1s);
  world.expect_soon("a jump", [&] {
    return stream_in(world.status(kPeer), kOrigin).first_sequence > ledger::kFirstSequence ? "" : "it waits";
  });
}

TEST(Damage, OfWhichOnlyAnAbsentMemberHasACopyIsMendedOnceThatIsBack) {
  TestWorld world{plain_setup(3)};
  world.run_for(2s);
  world.machine(kOrigin).hold();
  for (const MemberId member : {kPeer, kThird}) world.lose_segments(member, Disks::kReplicas);
  world.run_for(20s);
  ASSERT_GT(stream_in(world.status(kPeer), kOrigin).damaged_bytes, 0);
  world.machine(kOrigin).release();
  world.expect_soon("mending", [&] { return lack_of_whole_stream(world, kOrigin); });
}

// Once it adopted none of them, since it could not compare the holder's answer with its own damaged log.
TEST(Damage, AtTheEndOfItsLogDoesNotKeepAnOriginsOtherBlocksFromSpreading) {
  TestWorld world{plain_setup(3)};
  world.faults.partition({kOrigin}, 2s);
  world.save(kOrigin, 5);
  world.run_for(1500ms);
  world.lose_segments(kOrigin, Disks::kOriginLog);
  world.faults.wipe(kThird, Disks::kBoth, 1s);
  world.run_for(2s);
  const ledger::Tip held = stream_in(world.status(kPeer), kOrigin).tip;
  world.expect_soon("evening out", [&] {
    return stream_in(world.status(kThird), kOrigin).tip == held ? "" : "it is behind";
  });
  EXPECT_EQ(world.status(kOrigin).state, custody::State::kStarting);
}

// Of the three that held it, one has left and one has lost its disks.
bool needs_the_governors(MemberId wiped) {
  TestWorld world{setup_that_trims(3)};
  trim_all(world);
  world.faults.kill_for_good(kPeer);
  world.faults.wipe(wiped, Disks::kBoth, 3s);
  world.registry.dismiss(kPeer);
  world.registry.take_last_resort();
  world.faults.spread_roster();
  world.faults.later(3100ms, [&] { world.faults.spread_roster(); });
  world.subscribers.emplace_back(world, world.machine(wiped), Subscriber::Kind::kOwnCursor);
  world.run_for(30s);
  Operator governors{world, world.faults};
  const bool have_acted = governors.give_up_holes();
  world.save_everywhere(3);
  world.expect_soon("progress", [&] {
    governors.attend(false);
    return lack_of_whole_stream(world, kPeer) + lack_of_whole_stream(world, wiped);
  });
  return have_acted;
}

// The one that is left hands the other its own floors back.
TEST(Floor, OutlastsARemovalAndALostDiskAmongThree) {
  EXPECT_FALSE(needs_the_governors(kOrigin));
  EXPECT_FALSE(needs_the_governors(kThird));
}

}  // namespace
// Once the members that had jumped to it counted as holding the batches below it.
TEST(Floor, OfTheGovernorsMakesNoLostBatchHeld) {
  TestWorld world{plain_setup(3)};
  world.faults.partition({kOrigin}, 3s);
  world.save(kOrigin, 3);
  world.run_for(500ms);
  Machine& origin = world.machine(kOrigin);
  std::optional<absl::Status> answer;
  origin.engine().await(
      world.chronicle.stream(kOrigin).end()->block.receipt(0), custody::Level::kHeldByMajority,
      origin.now() + 60s, [&](const absl::Status& status) { answer = status; }, origin.now());
  const ledger::Checkpoint end = origin.engine().checkpoint(kOrigin, true).value();
  world.saboteur.corrupt(kOrigin, Vice::kKeepsBlocksBack, 1);
  world.oracle.on_decreed(*world.chronicle.find_block(end.tip));
  world.registry.decree(end);
  world.registry.set_retention(world.setup.retention = 1s);
  world.faults.spread_roster();
  world.run_for(30s);
  ASSERT_EQ(stream_in(world.status(kPeer), kOrigin).tip, end.tip);
  EXPECT_TRUE(absl::IsOutOfRange(answer.value_or(absl::OkStatus())));
}

}  // namespace tallyrun::sim::fault
