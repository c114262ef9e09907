#include <gmock/gmock.h>

#include "engine/test_network.h"
#include "multicast/wire/frames.h"
#include "multicast/wire/report.h"

namespace tallyrun::engine {
namespace {

using testing::HasSubstr;

// Heartbeats in m4's name, to all others.
void report_intake(TestNetwork& network, Rate intake, Duration span) {
  const Rate link = network.settings.multicast.uplink_hint;
  for (const Instant end = network.now + span; network.now < end; network.run(250ms)) {
    const multicast::Heartbeat heartbeat{
        .serial = static_cast<std::uint64_t>(network.now.time_since_epoch().count()),
        .report = {.uplink = link, .downlink = link, .output = link, .intake = intake}};
    Bytes datagram;
    Writer out{datagram};
    multicast::write_frame(out, multicast::ControlMessage{.body = encode(heartbeat)});
    for (std::size_t index = 0; index < 4; ++index)
      network[index].on_datagram({member_at(4), datagram, network.now}, network.now);
  }
}

TEST(AMemberThatTakesInNothing, IsAbsentInTheLogAndHoldsUpNobody) {
  TestNetwork network{5};
  network.start_all();
  network.kill(4);
  report_intake(network, Rate{}, 3s);
  EXPECT_THAT(network.node(0).log, HasSubstr("the origins no longer wait for: m4"));

  const Payloads payloads(20, std::string(100'000, 'x'));
  for (std::size_t number = 1; const std::string& payload : payloads)
    network.offer(0, network.batch(0, number++, payload), 10s);
  report_intake(network, Rate{}, 10s);
  EXPECT_EQ(network.read(1, 0).value().size(), payloads.size());

  report_intake(network, network.settings.multicast.downlink_hint, 3s);
  EXPECT_THAT(network.node(0).log, HasSubstr("above the receiver floor again: m4"));
}

TEST(ACrowdOfTinyBatches, IsCheckedApartFromOtherWorkAndDelivered) {
  TestNetwork network{3};
  network.start_all();
  network.offer(0, network.batch(0, 1, "x"), 10s);
  network.run(2s);
  EXPECT_EQ(network.node(1).bulk_jobs, 0);

  for (std::size_t number = 2; number <= 600; ++number) network.offer(0, network.batch(0, number, "x"), 10s);
  network.run(10s);
  EXPECT_GT(network.node(1).bulk_jobs, 0);
  EXPECT_EQ(network.read(1, 0).value().size(), 600);
}

}  // namespace
}  // namespace tallyrun::engine
