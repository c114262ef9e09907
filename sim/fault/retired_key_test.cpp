// A liar has the key that an honest origin has retired, and serves another history under it.
#include "sim/fault/test_world.h"

namespace tallyrun::sim::fault {
namespace {

// With small blocks, so that a trace takes many steps.
Setup four_members() {
  Setup setup = plain_setup(4);
  for (engine::Settings& settings : setup.settings) {
    settings.custody.payload_bytes_max = setup.load.payload_bytes_max;
    settings.multicast.block_bytes_max = settings.custody.block_bytes_max();
    settings.multicast.memory_bytes = 64 << 10;
  }
  return setup;
}

// One honest copy is left, which is too few to vouch, so only the way back from the named block proves it.
TEST(RetiredKey, GivesItsThiefNoWayToKeepTheTrueHistoryFromThoseWhoHaveLostIt) {
  TestWorld world{four_members()};
  world.save(kOrigin, 150, 10s);
  world.run_for(10s);
  world.faults.rotate_key(kOrigin);
  world.settle();
  world.faults.retire_key(kOrigin);
  world.settle();
  world.saboteur.corrupt(kPeer, Vice::kUsesRetiredKeys, 1);
  world.faults.wipe(kOrigin, Disks::kOriginLog, 100ms);
  world.faults.wipe(member_at(2), Disks::kReplicas, 100ms);
  world.run_for(1s);
  world.settle();
  EXPECT_EQ(world.status(kOrigin).state, custody::State::kServing);
}

}  // namespace
}  // namespace tallyrun::sim::fault
