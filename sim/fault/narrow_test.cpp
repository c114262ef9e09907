// Links so narrow that the multicast's own timeouts and chatter get in the way.
#include "sim/fault/test_world.h"

namespace tallyrun::sim::fault {
namespace {

// Once such a piece timed out at every relay in turn, for ever, and nothing else was sent.
TEST(NarrowLink, ADatagramSlowerThanTheRelaysTimeoutStillGetsThrough) {
  fault::Setup setup = plain_setup(3);
  setup.load.payload_bytes_max = 60'000;
  for (engine::Settings& settings : setup.settings) settings.multicast.datagram_bytes = 8949;
  setup.settings[0].multicast.uplink_hint = setup.sites[0].uplink = Rate::megabits(0.4);
  TestWorld world{setup};
  world.save(kOrigin, 30, 2s);
  world.settle();
}

// Once the heartbeats that it carried took all that the hub believed its uplink to be.
TEST(NarrowLink, AHubThatCarriesEveryHeartbeatStillServesRepairs) {
  fault::Setup setup = plain_setup(8);
  setup.settings[0].multicast.uplink_hint = Rate::megabits(0.1);
  setup.sites[0].uplink = Rate::megabits(0.4);
  TestWorld world{setup};
  for (const MemberId from : world.members()) {
    for (const MemberId to : world.members()) {
      if (from != kOrigin && to != kOrigin) world.network.cut(from, to);
    }
  }
  world.network.set_weather({.loss = 0.13});
  world.run_for(10s);
  world.save_everywhere(2);
  world.settle();
}

}  // namespace
}  // namespace tallyrun::sim::fault
