// A member that has lost its replicas fetches them again, with little of a link or of memory.
#include "sim/fault/test_world.h"

namespace tallyrun::sim::fault {
namespace {

constexpr std::size_t kBatches = 40, kBatchBytes = 25'000;

double seconds_to_fetch_again(const Setup& setup) {
  TestWorld world{setup};
  for (std::size_t batch = 0; batch < kBatches; ++batch) {
    world.producers.front().produce_one(kBatchBytes);
    world.settle();
  }
  const Offset end = world.status(kOrigin).streams[index_of(kOrigin)].retained.end;
  world.network.set_weather(setup.weather);
  world.faults.wipe(kPeer, Disks::kReplicas, 1s);
  world.run_for(1100ms);
  const Moment began = world.timeline.now();
  world.expect_soon("progress", [&] {
    return world.status(kPeer).streams[index_of(kOrigin)].retained.end >= end ? "" : "it lacks a part";
  });
  return to_seconds(world.timeline.now() - began);
}

// A probe behind one answer has waited for longer than any queue that a wide link is allowed.
TEST(ANarrowDownlink, IsNotTakenForFullBecauseItsDatagramsTakeLong) {
  const Rate link = Rate::megabits(1);
  fault::Setup setup = plain_setup(2);
  setup.load.payload_bytes_max = kBatchBytes;
  setup.weather.loss = 0.075;
  setup.sites[index_of(kPeer)].downlink = setup.settings[index_of(kPeer)].multicast.downlink_hint = link;
  EXPECT_LT(seconds_to_fetch_again(setup), 2.5 * to_seconds(link.time_for(kBatches * kBatchBytes)));
}

// Of requests that come all at once, it has room to answer two.
TEST(AHolderWithLittleMemory, IsAskedNoFasterThanItCanAnswer) {
  fault::Setup setup = plain_setup(2);
  setup.load.payload_bytes_max = kBatchBytes;
  for (std::size_t index = 0; index < setup.sites.size(); ++index) {
    multicast::Settings& settings = setup.settings[index].multicast;
    settings.memory_bytes = 86'000;
    setup.settings[index].custody.payload_bytes_max = kBatchBytes;
    settings.block_bytes_max = setup.settings[index].custody.block_bytes_max();
    setup.sites[index].distance = 50ms;
    setup.sites[index].uplink = setup.sites[index].downlink = settings.uplink_hint = settings.downlink_hint =
        Rate::megabits(100);
  }
  EXPECT_LT(seconds_to_fetch_again(setup), 20);  // two datagrams in each round trip would take 70
}

// The links of seed 29055101, without its liar. Each member saves batches for the three others.
TEST(NarrowLossyLinks, CarryAThirdOfWhatGetsThrough) {
  constexpr std::size_t kMembers = 4, kBatchesOfAProducer = 4;
  const Rate link = Rate::megabits(0.5);
  fault::Setup setup = plain_setup(kMembers);
  setup.load.payload_bytes_max = kBatchBytes;
  setup.weather.loss = 0.19;
  for (std::size_t index = 0; index < setup.sites.size(); ++index) {
    multicast::Settings& settings = setup.settings[index].multicast;
    setup.sites[index].uplink = setup.sites[index].downlink = settings.uplink_hint = settings.downlink_hint =
        link;
  }
  TestWorld world{setup};
  world.network.set_weather(setup.weather);
  const Moment began = world.timeline.now();
  for (Producer& producer : world.producers) {
    for (std::size_t batch = 0; batch < kBatchesOfAProducer; ++batch) producer.produce_one(kBatchBytes);
  }
  world.settle();
  constexpr double kBytesOnALink =
      (kMembers - 1) * Registry::kProducersOfMember * kBatchesOfAProducer * kBatchBytes;
  const double room = (1 - setup.weather.loss) * link.bytes_in(world.timeline.now() - began);
  EXPECT_GT(kBytesOnALink / room, 1.0 / 3);  // by the timing, it is 0.37 to 0.70
}

}  // namespace
}  // namespace tallyrun::sim::fault
