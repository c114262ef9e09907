// Blocks that are about as large as all the memory. The oracle checks the limit throughout.
#include "sim/fault/test_world.h"

namespace tallyrun::sim::fault {
namespace {

TEST(SmallMemory, IsKeptToWhileAHugeBlockLeavesAndOthersArrive) {
  constexpr std::size_t kPayloadBytes = 200'000;
  fault::Setup setup = plain_setup(3);
  for (engine::Settings& settings : setup.settings) {
    settings.custody.payload_bytes_max = kPayloadBytes;
    settings.multicast.block_bytes_max = settings.custody.block_bytes_max();
    settings.multicast.memory_bytes = kPayloadBytes * 3 / 4;
  }
  TestWorld world{setup};
  for (int round = 0; round < 5; ++round) {
    for (Producer& producer : world.producers) producer.produce_one(kPayloadBytes);
  }
  for (int step = 0; step < 2000; ++step) world.run_for(5ms);
  world.settle();
}

}  // namespace
}  // namespace tallyrun::sim::fault
