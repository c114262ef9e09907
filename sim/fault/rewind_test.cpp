// An origin's disk goes back in time while the only holder of its tail is away.
#include <gmock/gmock.h>

#include "sim/fault/test_world.h"

namespace tallyrun::sim::fault {
namespace {

using custody::State;
using testing::ElementsAre;

// Only the peer gets the origin's last batches. Then the origin loses the last `age` of its disks, and
// comes back while the peer is away for half a minute.
void rewind_out_of_sight(TestWorld& world, Duration age) {
  world.faults.rewind(kOrigin, Disks::kBoth, age, 100ms);
  world.run_for(age - 300ms);
  world.faults.partition({kOrigin, kPeer}, 300ms);
  world.save(kOrigin, 2);
  world.run_for(300ms);
  world.faults.partition({kPeer}, 30s);
  EXPECT_THAT(world.oracle.holders_of(*world.chronicle.stream(kOrigin).chain.back()), ElementsAre(kPeer));
  world.save(kOrigin, 2);
  world.run_for(25s);
}

TEST(Rewind, TheOracleMayLookAtTheHolderBetweenAnyTwoEvents) {
  fault::Setup setup = plain_setup(5);
  setup.paces[index_of(kPeer)] = {.disk = 1us, .processor = 1us};
  TestWorld world{setup};
  rewind_out_of_sight(world, 310ms);
  for (const Moment end = world.timeline.now() + 10s; world.timeline.step(end);)
    world.oracle.inspect(world.machine(kPeer));
  EXPECT_TRUE(world.has_met("repair: an orphan dropped"));
}

TEST(Rewind, OrphansThatWereDroppedSplitNoStreamThoughTheirBytesRemain) {
  TestWorld world{plain_setup(5)};
  rewind_out_of_sight(world, 310ms);
  world.run_for(20s);
  world.chronicle.stream(kOrigin).has_stray_seal = true;
  world.settle();
}

TEST(Rewind, GoesOnWithoutTheHolderWhoseBatchesAreSavedAgainOnceItIsBack) {
  for (const Duration age : {310ms, 8000ms}) {
    TestWorld world{plain_setup(5)};
    rewind_out_of_sight(world, age);
    EXPECT_EQ(world.status(kOrigin).state, State::kServing);
    world.run_for(20s);
    world.settle();
    const Stream& stream = world.chronicle.stream(kOrigin);
    EXPECT_TRUE(stream.has_branches());
    EXPECT_FALSE(stream.may_fork());
    for (const Entry& entry : stream.entries) {
      for (const ledger::Batch& batch : entry.block.batches)
        EXPECT_NE(stream.block_of(batch.producer, batch.producer_sequence), nullptr);
    }
  }
}

// Only the peer gets the origin's last batches. Then both lose their disks, and the stream goes on without
// them.
TEST(RestoredBackup, BringsALostCommitBackThatHaltsItsHolderAloneUntilItsReplicasAreWiped) {
  TestWorld world{plain_setup(3)};
  world.faults.partition({kOrigin, kPeer}, 2s);
  world.save(kOrigin, 2);
  world.run_for(1500ms);
  Disk& replicas = world.machine(kPeer).replicas();
  const Disk::Backup backup = replicas.backup();
  for (const MemberId member : {kOrigin, kPeer}) world.faults.wipe(member, Disks::kBoth, 1s);
  world.save(kOrigin, 8, 8s);
  world.run_for(8s);
  world.settle();
  ASSERT_TRUE(world.has_met("limit: saved batches lost with a disk"));

  world.faults.kill(kPeer, 100ms);
  world.faults.restore(kPeer, replicas, backup);
  world.run_for(6s);
  for (const MemberId member : world.members())
    EXPECT_EQ(world.status(member).streams.at(index_of(kOrigin)).forked, member == kPeer);
  world.faults.wipe(kPeer, Disks::kReplicas, 100ms);
  world.run_for(1s);
  world.save(kOrigin, 2);
  world.settle();
  EXPECT_TRUE(world.has_met("limit: a commit was void, beyond the bound"));
  EXPECT_EQ(world.status(kOrigin).state, State::kServing);
  for (const MemberId member : world.members()) {
    EXPECT_FALSE(world.status(member).streams.at(index_of(kOrigin)).forked);
    EXPECT_EQ(world.oracle.record(member).has_complained, member == kPeer);
    EXPECT_TRUE(world.machine(member).holds(*world.chronicle.stream(kOrigin).chain.back()));
  }
}

// Once it waited for ever, since the seal that stood against its last block was no proof of a fork any more.
TEST(RestoredBackup, ThatEndsInAReplacedBlockGivesWayToBlocksOfARetiredKey) {
  TestWorld world{plain_setup(3)};
  world.faults.partition({kOrigin}, 1s);
  world.save(kOrigin, 1);
  world.run_for(900ms);
  Machine& origin = world.machine(kOrigin);
  const Disk::Backup backup = origin.origin_log().backup();
  world.faults.wipe(kOrigin, Disks::kOriginLog, 1s);
  world.save(kOrigin, 8, 8s);
  world.run_for(8s);
  world.settle();
  world.registry.rotate_key(kOrigin);
  origin.engine().add_key(world.registry.keys_of(kOrigin).front(), origin.now());
  world.registry.retire_key(kOrigin);
  world.faults.spread_roster();
  world.run_for(5s);

  world.faults.kill(kOrigin, 100ms);
  world.faults.restore(kOrigin, origin.origin_log(), backup);
  world.run_for(1s);
  world.settle();
  EXPECT_EQ(world.status(kOrigin).state, State::kServing);
}

}  // namespace
}  // namespace tallyrun::sim::fault
