// One huge batch is saved, and then its origin and its relays keep failing. Batch, links and memory are an
// eighth of those with which a batch of 16 MiB once held up its stream for 146 s.
#include "sim/fault/test_world.h"

namespace tallyrun::sim::fault {
namespace {

constexpr std::size_t kHugeBytes = 2 << 20;
constexpr std::size_t kMembers = 8;
const Rate kLink = Rate::megabits(5);

Setup setup_with_memory(std::size_t multicast_bytes) {
  Setup setup = plain_setup(kMembers);
  setup.load = {.payload_bytes_max = 100'000, .window = 8, .patience = 10s};
  for (std::size_t index = 0; index < kMembers; ++index) {
    engine::Settings& settings = setup.settings[index];
    settings.custody.payload_bytes_max = kHugeBytes;
    settings.multicast.block_bytes_max = settings.custody.block_bytes_max();
    settings.multicast.memory_bytes = multicast_bytes;
    settings.multicast.uplink_hint = setup.sites[index].uplink = kLink;
    settings.multicast.downlink_hint = setup.sites[index].downlink = kLink;
  }
  return setup;
}

void strike(TestWorld& world, Dice& dice) {
  const MemberId victim = dice.chance(0.4) ? kOrigin : member_at(dice.below(kMembers));
  const MemberId companion = member_at(dice.below(kMembers));
  const Duration length = dice.spread(100ms, 8s);
  switch (dice.below(4)) {
    case 0:
      return world.faults.kill(victim, length);
    case 1:
      return world.faults.pause(victim, length);
    case 2:
      return world.faults.partition({victim, companion}, length);
    default:
      for (const MemberId other : world.members()) {
        if (other != victim && other != companion) world.faults.cut(victim, other, length);
      }
  }
}

bool all_have_it(TestWorld& world) {
  const std::vector<MemberId> members = world.members();
  return std::all_of(members.begin(), members.end(), [&](MemberId member) {
    return world.status(member).streams[index_of(kOrigin)].retained.end > kHugeBytes;
  });
}

class HugeBatch : public testing::TestWithParam<std::uint64_t> {};

// Odd storms have the least memory that a node may have. In two of each four, the others fill the network.
INSTANTIATE_TEST_SUITE_P(Storms, HugeBatch, testing::Values(0, 1, 2, 6, 11, 15));

TEST_P(HugeBatch, SpreadsSoonAfterTheLastFault) {
  Dice dice{Dice{GetParam()}.next()};
  TestWorld world{setup_with_memory(GetParam() % 2 == 0 ? 10'000'000 : 3'400'000)};
  world.producers.front().produce_one(kHugeBytes);
  if (GetParam() % 4 >= 2) {
    for (std::size_t index = 1; index < kMembers; ++index) world.save(member_at(index), 300, 60s);
  }
  for (std::size_t strikes = dice.between(1, 12); strikes > 0; --strikes) {
    world.run_for(dice.spread(100ms, 4s));
    strike(world, dice);
  }
  while (!world.faults.are_over()) world.run_for(100ms);

  const Moment healed_at = world.timeline.now();
  world.expect_soon("progress", [&] { return all_have_it(world) ? "" : "a member lacks the huge batch"; });
  const Duration at_its_fair_share = kLink.time_for(kMembers * kHugeBytes);
  EXPECT_LT(to_seconds(world.timeline.now() - healed_at), 2 * to_seconds(at_its_fair_share));
}

// The origin saves the batch while it is cut off, and restarts twice. The others then keep the network full.
double seconds_to_spread_after_two_restarts(bool saves_between_them) {
  TestWorld world{setup_with_memory(10'000'000)};
  world.faults.partition({kOrigin}, 1s);
  world.producers.front().produce_one(kHugeBytes);
  world.run_for(900ms);
  world.faults.kill(kOrigin, 200ms);
  world.run_for(210ms);
  if (saves_between_them) world.producers.front().produce_one(100);
  world.expect_soon("progress", [&] {
    return world.status(kOrigin).state == custody::State::kServing ? "" : "the origin does not serve";
  });
  world.run_for(900ms);
  world.faults.kill(kOrigin, 200ms);
  world.run_for(210ms);

  for (std::size_t index = 1; index < kMembers; ++index) world.save(member_at(index), 1500, 200s);
  const Moment healed_at = world.timeline.now();
  world.expect_soon("progress", [&] { return all_have_it(world) ? "" : "a member lacks the huge batch"; });
  return to_seconds(world.timeline.now() - healed_at);
}

// With a block between the restarts, the members must ask the origin where the huge batch's incarnation
// ends.
TEST(AHugeBatch, IsNotGatheredAgainForTheAnswerToOneQuestion) {
  const double without_question = seconds_to_spread_after_two_restarts(false);
  const double with_question = seconds_to_spread_after_two_restarts(true);
  EXPECT_LT(with_question, 1.25 * without_question);
}

}  // namespace
}  // namespace tallyrun::sim::fault
