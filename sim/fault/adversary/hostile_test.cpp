// A hostile member stops nobody, and is named for what it does.
#include "sim/fault/adversary/second_signature.h"
#include "sim/fault/test_world.h"

namespace tallyrun::sim::fault {
namespace {

using multicast::MemberStatus;

constexpr MemberId kCulprit{4};

// The culprit has most of the network's uplink, so that the others want it as their relay.
Setup setup_with_one_strong_member(std::size_t members = 5) {
  Setup setup = plain_setup(members);
  setup.load = {.payload_bytes_max = 60'000, .window = 16, .patience = 2s};
  for (std::size_t index = 0; index < members; ++index) {
    if (index == index_of(kCulprit)) continue;
    setup.settings[index].multicast.uplink_hint = setup.sites[index].uplink = Rate::megabits(4);
  }
  return setup;
}

// The members that an honest one charges with something.
template <typename Charge>
std::set<MemberId> accused_in(TestWorld& world, Charge charge) {
  std::set<MemberId> accused;
  for (const MemberId member : world.members()) {
    for (const MemberStatus& other : world.machine(member).status().multicast.members) {
      if (member != kCulprit && other.*charge) accused.insert(other.id);
    }
  }
  return accused;
}

void pass_load_despite(TestWorld& world, Vice vice) {
  world.saboteur.corrupt(kCulprit, vice, 1);
  world.save(kOrigin, 400, 5s);
  world.settle();
}

template <typename Charge>
std::set<MemberId> accused_of(Vice vice, Charge charge, const Setup& setup = setup_with_one_strong_member()) {
  TestWorld world{setup};
  pass_load_despite(world, vice);
  return accused_in(world, charge);
}

// A false relay is no proof, since the origin may have lied. A false repair is, so a member must need one.
TEST(HostileMember, IsNamedForAltering) {
  fault::Setup setup = setup_with_one_strong_member();
  setup.sites[index_of(kCulprit)].distance = 0s;
  TestWorld world{setup};
  world.faults.kill(kPeer, 5s);
  pass_load_despite(world, Vice::kAlters);
  EXPECT_EQ(accused_in(world, &MemberStatus::altered_chunks), std::set{kCulprit});
}

TEST(HostileMember, IsChargedWithWhatItAltersAsARelay) {
  TestWorld world{setup_with_one_strong_member()};
  pass_load_despite(world, Vice::kAlters);
  EXPECT_EQ(accused_in(world, &MemberStatus::false_chunks), std::set{kCulprit});
  EXPECT_TRUE(std::ranges::includes(std::set{kCulprit}, accused_in(world, &MemberStatus::altered_chunks)));
}

// Once it was asked first after every pause, so that a member that had fallen behind never caught up.
TEST(HostileMember, ThatAltersAndIsNearestCannotKeepAMemberBehind) {
  fault::Setup setup = setup_with_one_strong_member();
  setup.sites[index_of(kCulprit)].distance = 0s;
  TestWorld world{setup};
  world.network.set_weather({.loss = 0.15});
  world.saboteur.corrupt(kCulprit, Vice::kAlters, 1);
  world.faults.kill(kPeer, 5s);
  world.save(kOrigin, 100, 3s);
  world.run_for(6s);
  world.settle();
}

TEST(HostileMember, IsNamedForWithholding) {
  EXPECT_EQ(accused_of(Vice::kWithholds, &MemberStatus::withheld_chunks), std::set{kCulprit});
}

// More must complain than may be lying, although the first to get a chunk from the origin pass it on.
TEST(HostileMember, IsNamedForWithholdingAlsoAmongMany) {
  EXPECT_EQ(accused_of(Vice::kWithholds, &MemberStatus::withheld_chunks, setup_with_one_strong_member(22)),
            std::set{kCulprit});
}

TEST(HostileMember, IsNamedForFlooding) {
  EXPECT_EQ(accused_of(Vice::kFloods, &MemberStatus::excess_requests), std::set{kCulprit});
}

TEST(HostileMember, IsNamedForGarbage) {
  EXPECT_EQ(accused_of(Vice::kBabbles, &MemberStatus::malformed_datagrams), std::set{kCulprit});
}

TEST(HostileMember, IsNamedForOverstatingItsLinks) {
  fault::Setup setup = setup_with_one_strong_member();
  setup.settings[index_of(kCulprit)].multicast.uplink_hint = setup.sites[index_of(kCulprit)].uplink =
      Rate::megabits(1);
  EXPECT_EQ(accused_of(Vice::kBoasts, &MemberStatus::overstates_capacity, setup), std::set{kCulprit});
}

TEST(HostileMember, ThatSignsTwoHistoriesIsHaltedEverywhere) {
  TestWorld world{plain_setup(5)};
  world.saboteur.corrupt(kCulprit, Vice::kSignsTwoHistories, 1);
  world.save_everywhere(5);
  world.settle();
  EXPECT_TRUE(world.has_met("limit: a fork, reported by all"));
}

TEST(SecondSignature, IsValidAndAnother) {
  Dice dice{1};
  const ledger::SigningKey key{ledger::Seed{7}};
  const ledger::Signature second = sign_with_fresh_nonce(key, ledger::Digest{1}, dice);
  EXPECT_TRUE(ledger::verify(key.public_key(), ledger::Digest{1}, second));
  EXPECT_NE(second, key.sign(ledger::Digest{1}));
}

// Once every refusal was sent, and ahead of all data. The flooder's own requests are lost in its flood, so it
// takes a third member to show that the stream gets out.
TEST(HostileMember, CannotFillANarrowUplinkWithRefusals) {
  fault::Setup setup = plain_setup(3);
  setup.settings[0].multicast.uplink_hint = setup.sites[0].uplink = Rate::megabits(0.2);
  TestWorld world{setup};
  world.saboteur.corrupt(kPeer, Vice::kFloods, 10);
  world.save(kOrigin, 100, 5s);
  world.expect_soon("progress", [&] { return lack_of_progress_without(world, kPeer); });
}

// Once a request for up to a megabyte was read whole, whatever the limit.
TEST(HostileMember, CannotFillASmallMemoryByAskingForMuchAtOnce) {
  fault::Setup setup = setup_with_one_strong_member();
  setup.load.payload_bytes_max = 8000;
  for (engine::Settings& settings : setup.settings) {
    settings.custody.payload_bytes_max = setup.load.payload_bytes_max;
    settings.multicast.block_bytes_max = settings.custody.block_bytes_max();
    settings.multicast.memory_bytes = 200'000;
  }
  TestWorld world{setup};
  world.save(kOrigin, 400, 3s);
  world.settle();
  world.saboteur.corrupt(kCulprit, Vice::kFloods, 1);
  world.run_for(3s);
}

}  // namespace
}  // namespace tallyrun::sim::fault
