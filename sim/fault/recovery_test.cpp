#include "sim/fault/test_world.h"

namespace tallyrun::sim::fault {
namespace {

// The origin saves much that nobody else gets, and then loses it.
void lose_the_only_copy(TestWorld& world) {
  world.faults.partition({kOrigin}, 2s);
  world.save(kOrigin, 40);
  world.run_for(1500ms);
  world.lose_segments(kOrigin, Disks::kOriginLog);
}

TEST(Recovery, WhatOneMemberGotOfADeadOriginAllGet) {
  TestWorld world{plain_setup(5)};
  world.faults.partition({kOrigin, kPeer}, 1s);
  world.save(kOrigin, 5);
  world.run_for(900ms);
  world.faults.kill_for_good(kOrigin);
  ASSERT_EQ(world.oracle.holders_of(*world.chronicle.stream(kOrigin).chain.back()).size(), 1);
  world.settle();
  EXPECT_EQ(world.oracle.holders_of(*world.chronicle.stream(kOrigin).chain.back()).size(), 4);
}

TEST(Recovery, TwoMembersWipedAfterTrimmingSaveNothingTwice) {
  fault::Setup setup = plain_setup(3);
  setup.retention = 1s;
  TestWorld world{setup};
  world.expect_soon("trimming", [&] { return lack_of_trimming(world); });
  for (const MemberId member : {kOrigin, kPeer}) world.faults.wipe(member, Disks::kBoth, 100ms);
  for (Producer& producer : world.producers) producer.repeat_all();
  world.save_everywhere(3);
  world.settle();
  EXPECT_TRUE(world.has_met("repair: a jump to a checkpoint"));
  EXPECT_TRUE(world.has_met("answer: already_saved"));
}

// Once it was none until the next rise of the starter's counter, which never came.
TEST(Recovery, AMemberThatHasJustRecoveredIsAWitnessAtOnce) {
  for (Duration age = 2s; age < 3s; age += 200ms) {
    TestWorld world{plain_setup(3)};
    world.faults.rewind(kPeer, Disks::kBoth, age, 100ms);
    world.run_for(age + 200ms);
    world.expect_soon("recovery",
                      [&] { return world.status(kPeer).state == custody::State::kServing ? "" : "not yet"; });
    world.machine(MemberId{2}).hold();
    world.faults.kill(kOrigin, 100ms);
    world.run_for(200ms);
    world.settle();
  }
}

// Once the multicast went on gathering such a stream, into blocks that nobody took off its hands.
TEST(Recovery, TheStreamOfADismissedMemberTakesNoMemory) {
  TestWorld world{plain_setup(4)};
  world.faults.partition({kPeer}, 2s);
  world.save(kOrigin, 50);
  world.run_for(1s);
  world.faults.kill_for_good(kOrigin);
  world.registry.dismiss(kOrigin);
  world.faults.spread_roster();
  world.faults.kill(kPeer, 2s);
  world.run_for(3s);
  world.faults.wipe(kPeer, Disks::kReplicas, 100ms);
  world.run_for(10s);
  world.settle();
  EXPECT_EQ(world.machine(kPeer).status().multicast.memory_bytes, 0);
}

// A node asks for its own stream first. Once it did so for ever, on a narrow link to the exclusion of all
// else.
TEST(Recovery, AnOriginThatCannotMendItsLogStillGetsOtherStreams) {
  fault::Setup setup = plain_setup(2);
  setup.load = {.payload_bytes_max = 40'000, .window = 32, .patience = 2s};
  setup.settings[0].multicast.downlink_hint = setup.sites[0].downlink = Rate::megabits(0.5);
  TestWorld world{setup};
  world.save(kPeer, 40, 2s);
  lose_the_only_copy(world);
  world.run_for(30s);
  const custody::Status status = world.status(kOrigin);
  EXPECT_GT(status.streams.at(index_of(kOrigin)).damaged_bytes, 0);
  EXPECT_EQ(status.streams.at(index_of(kPeer)).retained.end,
            world.chronicle.stream(kPeer).chain.back()->tip.offset);
}

// Once each attempt was given a lease, and then began again.
TEST(Recovery, ABlockThatTakesLongToFetchIsMended) {
  fault::Setup setup = plain_setup(2);
  setup.settings[0].multicast.uplink_hint = setup.sites[0].uplink = Rate::megabits(0.3);
  TestWorld world{setup};
  world.producers.front().produce_one(400'000);
  world.settle();
  world.run_for(2s);
  world.lose_segments(kPeer, Disks::kReplicas, 100ms);
  world.run_for(1s);
  ASSERT_GT(world.status(kPeer).streams.at(index_of(kOrigin)).damaged_bytes, 400'000);
  world.settle();
}

TEST(Recovery, AnOriginThatCannotMendItsLogSaysSoAndGoesOnFromAnEmptyOne) {
  TestWorld world{plain_setup(3)};
  lose_the_only_copy(world);
  world.run_for(20s);
  EXPECT_NE(world.status(kOrigin).state, custody::State::kServing);
  EXPECT_TRUE(world.oracle.record(kOrigin).has_complained);

  world.faults.wipe(kOrigin, Disks::kOriginLog, 100ms);
  world.save(kOrigin, 1);
  world.settle();
  EXPECT_EQ(world.status(kOrigin).state, custody::State::kServing);
}

}  // namespace
}  // namespace tallyrun::sim::fault
