// Links so narrow that the multicast's own timeouts and chatter get in the way.
#include "sim/fault/test_world.h"

namespace tallyrun::sim::fault {
namespace {

// Once such a piece timed out at every relay in turn, for ever, and nothing else was sent.
TEST(NarrowLink, ADatagramSlowerThanTheRelaysTimeoutStillGetsThrough) {
  fault::Setup setup = plain_setup(3);
  setup.load.payload_bytes_max = 60'000;
  for (engine::Settings& settings : setup.settings) settings.multicast.datagram_bytes = 8949;
  for (std::size_t index = 0; index < setup.founders; ++index) {
    Site& site = setup.sites[index];
    site = {.uplink = Rate::megabits(2), .downlink = Rate::megabits(index == 0 ? 4 : 0.7), .buffer = 300ms};
    setup.settings[index].multicast.uplink_hint = site.uplink;
    setup.settings[index].multicast.downlink_hint = site.downlink;
  }
  TestWorld world{setup};
  world.save(kOrigin, 30, 2s);
  world.settle();
}

// Once the heartbeats that it carried took all that the hub believed its uplink to be.
TEST(NarrowLink, AHubThatCarriesEveryHeartbeatStillServesRepairs) {
  fault::Setup setup = plain_setup(10);
  setup.settings[0].multicast.uplink_hint = setup.sites[0].uplink = Rate::megabits(0.3);
  TestWorld world{setup};
  for (const MemberId from : world.members()) {
    for (const MemberId to : world.members()) {
      if (from != kOrigin && to != kOrigin) world.network.cut(from, to);
    }
  }
  world.run_for(10s);
  world.save_everywhere(2);
  world.settle();
}

}  // namespace
}  // namespace tallyrun::sim::fault
