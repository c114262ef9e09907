#include "lab/wan/network.h"

#include <gtest/gtest.h>
#include <netinet/ip.h>

#include <cstring>
#include <set>

namespace tallyrun::lab::wan {
namespace {

constexpr std::size_t kPayload = 1472;  // Makes an IP packet of 1,500 bytes, which takes 1 ms at 12 Mbit/s.
const Rate kPacketAMillisecond = Rate::megabits(12);
const Instant kStart = Instant{} + 1h;

Packet datagrams(std::size_t count, std::uint32_t to, std::size_t last_shorter_by = 0) {
  const OffloadHeader offload{.kind = count > 1 ? OffloadHeader::kUdp : OffloadHeader::kNone,
                              .segment_size = kPayload};
  const iphdr ip{.ihl = 5, .version = 4, .daddr = htonl(0x0a3c0001 + to)};
  Bytes frame(sizeof offload + sizeof ip + 8 + count * kPayload - last_shorter_by);
  std::memcpy(frame.data(), &offload, sizeof offload);
  std::memcpy(frame.data() + sizeof offload, &ip, sizeof ip);
  return *Packet::parse(Slice::adopt(std::move(frame)));
}

Topology three_sites(Rate uplink, Rate downlink) {
  return {.sites = std::vector<Access>(3, {uplink, downlink}),
          .one_way_delay = [](auto, auto) { return 100ms; }};
}

// Sends, and then tells when each segment arrives, in milliseconds from the start.
class Trial {
 public:
  explicit Trial(const Topology& topology) : network{topology} {}

  void send(std::size_t count, std::size_t from = 0, std::size_t to = 1, Duration at = 0s) {
    network.send(from, datagrams(count, to), kStart + at, kStart + at, flights);
  }

  std::vector<double> arrivals() {
    Timetable core;
    for (Flight& flight : std::exchange(flights, {})) core.add(std::move(flight));
    std::vector<double> times;
    while (std::optional<Flight> flight = core.take_due(kNever)) {
      if (network.receive(*flight))
        times.insert(times.end(), flight->packet.segments(), ratio(flight->due - kStart, 1ms));
    }
    return times;
  }

  Network network;
  std::vector<Flight> flights;
};

TEST(Network, APacketTakesBothLinksAndTheDelay) {
  Trial trial{three_sites(kPacketAMillisecond, kPacketAMillisecond / 2)};
  trial.send(1);
  EXPECT_NEAR(trial.arrivals().at(0), 1 + 100 + 2, 0.001);
}

TEST(Network, NoMoreSegmentsArriveTogetherThanACardWouldCoalesce) {
  Topology topology = three_sites(Rate::megabits(10000), Rate::megabits(10000));
  topology.coalesced_max = 4;
  Trial trial{topology};
  trial.send(10);
  std::vector<std::size_t> sizes;
  for (const Flight& flight : trial.flights) sizes.push_back(flight.packet.segments());
  EXPECT_EQ(sizes, (std::vector<std::size_t>{4, 4, 2}));
}

TEST(Network, OffloadedSegmentsArriveAsSinglePacketsWould) {
  for (const double uplink : {2, 20, 200, 1000, 10000}) {
    for (const double downlink : {2, 200, 10000}) {
      const Topology topology = three_sites(Rate::megabits(uplink), Rate::megabits(downlink));
      Trial offloaded{topology}, single{topology};
      offloaded.send(44);
      for (int count = 0; count < 44; ++count) single.send(1);

      const std::vector<double> expected = single.arrivals(), actual = offloaded.arrivals();
      ASSERT_EQ(actual.size(), expected.size());
      for (std::size_t index = 0; index < actual.size(); ++index)
        EXPECT_NEAR(actual[index], expected[index], 0.5);
      EXPECT_EQ(offloaded.network.uplink(0).counters().bytes, single.network.uplink(0).counters().bytes);
    }
  }
}

TEST(Network, AFastLinkKeepsAnOffloadedPacketWhole) {
  Trial trial{three_sites(Rate::megabits(10000), Rate::megabits(10000))};
  trial.send(44);
  EXPECT_EQ(trial.flights.size(), 1U);
}

TEST(Network, AFullQueueDropsOnlyTheSegmentsThatDoNotFit) {
  Topology topology = three_sites(kPacketAMillisecond * 1000, kUnlimited);
  topology.buffer = 60500ns;
  Trial trial{topology};
  trial.send(44);
  trial.send(44);
  trial.send(44);
  EXPECT_EQ(trial.arrivals().size(), 61U);
  EXPECT_EQ(trial.network.uplink(0).counters().dropped, 3 * 44 - 61U);
}

TEST(Network, SendersShareADownlink) {
  Trial trial{three_sites(kUnlimited, kPacketAMillisecond)};
  trial.send(20, 0, 2);
  trial.send(20, 1, 2);
  EXPECT_NEAR(trial.arrivals().back(), 140, 0.01);
}

// The second sender's host is late, so its flights come here only after later ones of the first.
std::size_t arrivals_beside_a_late_host(Duration between_packets) {
  Trial trial{three_sites(kUnlimited, kPacketAMillisecond)};
  std::size_t arrived = 0;
  for (const std::size_t from : {0, 1}) {
    for (Duration at = 0s; at < 2s; at += between_packets) trial.send(1, from, 2, at);
    arrived += trial.arrivals().size();
  }
  return arrived;
}

TEST(Network, ADownlinkWithRoomDropsNothingThatTheRealNetworkHeldUp) {
  EXPECT_EQ(arrivals_beside_a_late_host(4ms), 1000U);
}

TEST(Network, AFullDownlinkStillDropsWhatTheRealNetworkHeldUp) {
  EXPECT_LT(arrivals_beside_a_late_host(1ms), 2200U);
}

TEST(Network, SegmentsAreLostOneByOne) {
  Topology topology = three_sites(kUnlimited, kUnlimited);
  topology.loss = 0.01;
  Trial trial{topology};
  std::size_t arrived = 0, untouched = 0;
  for (int round = 0; round < 5000; ++round) {
    trial.send(40);
    const std::size_t count = trial.arrivals().size();
    arrived += count;
    untouched += count == 40;
  }
  EXPECT_NEAR(arrived / 200000.0, 0.99, 0.001);
  EXPECT_NEAR(untouched / 5000.0, 0.669, 0.03);  // 0.99 to the 40th.
}

TEST(Network, SegmentsAreJitteredOneByOne) {
  Topology topology = three_sites(kUnlimited, kUnlimited);
  topology.jitter = 2ms;
  Trial trial{topology};
  trial.send(40);
  const std::vector<double> times = trial.arrivals();
  EXPECT_EQ(std::set<double>(times.begin(), times.end()).size(), 40U);
  EXPECT_NEAR(times.front(), 100.2, 0.2);
  EXPECT_NEAR(times.back(), 101.8, 0.2);
}

TEST(Network, LossesComeInRunsOnEachPathWhateverElseItsSenderSends) {
  Topology topology = three_sites(kUnlimited, kUnlimited);
  topology.loss = 0.05;
  topology.loss_burst = 4;
  Trial trial{topology};
  double lost = 0, runs = 0;
  bool before = false;
  for (int packet = 0; packet < 100'000; ++packet) {
    trial.send(1, 0, 1);
    const bool gone = trial.flights.empty();
    lost += gone;
    runs += !std::exchange(before, gone) && gone;
    trial.send(3, 0, 2);
    trial.flights.clear();
  }
  EXPECT_NEAR(lost / 100'000, 0.05, 0.006);
  EXPECT_NEAR(lost / runs, 4, 0.3);
}

TEST(Network, JitterInOrderHoldsAPacketBehindThoseBeforeIt) {
  for (const bool in_order : {false, true}) {
    Topology topology = three_sites(kUnlimited, kUnlimited);
    topology.jitter = 20ms;
    topology.jitter_in_order = in_order;
    Trial trial{topology};
    trial.send(40);
    EXPECT_EQ(std::ranges::is_sorted(trial.flights, {}, &Flight::due), in_order);
  }
}

TEST(Network, SegmentsAboveASitesMtuUseTheUplinkAndVanish) {
  Topology topology = three_sites(kUnlimited, kUnlimited);
  topology.sites[1].mtu = 1400;
  Trial trial{topology};
  trial.network.send(0, datagrams(5, 1, /*last_shorter_by=*/100), kStart, kStart, trial.flights);
  trial.network.send(1, datagrams(1, 2, /*last_shorter_by=*/99), kStart, kStart, trial.flights);
  EXPECT_EQ(trial.arrivals().size(), 1U);
  EXPECT_EQ(trial.network.uplink(0).counters().packets, 5U);
  trial.send(5, 0, 2);
  EXPECT_EQ(trial.arrivals().size(), 5U);
}

TEST(Network, PacketsInTheCoreKeepTheirDelayWhenThePathChanges) {
  Trial trial{three_sites(kUnlimited, kUnlimited)};
  trial.send(1);
  trial.network.path(0, 1).delay = 130ms;
  trial.send(1);
  EXPECT_EQ(trial.arrivals(), (std::vector<double>{100, 130}));
}

TEST(Network, ALimitedPathQueuesTwoPacketsHoweverSlowItIs) {
  Trial trial{three_sites(kUnlimited, kUnlimited)};
  trial.network.limit_path(0, 1, kPacketAMillisecond / 1000);
  for (const Duration at : {0ms, 1ms, 2ms, 3ms, 4ms}) trial.send(1, 0, 1, at);
  EXPECT_EQ(trial.arrivals().size(), 3U);
}

TEST(Network, ACutIsOneWayAndTakesThePacketsInTheCore) {
  Trial trial{three_sites(kUnlimited, kUnlimited)};
  trial.send(1, 0, 1);
  trial.network.path(0, 1).cut = true;
  trial.send(2, 0, 1);
  trial.send(4, 1, 0);
  trial.send(8, 0, 2);
  EXPECT_EQ(trial.arrivals().size(), 4 + 8U);
}

TEST(Network, ALimitSlowsOnlyItsPath) {
  Trial trial{three_sites(kUnlimited, kUnlimited)};
  trial.network.limit_path(0, 1, kPacketAMillisecond);
  trial.send(30, 0, 1);
  EXPECT_NEAR(trial.arrivals().back(), 130, 0.01);
  trial.send(30, 0, 2);
  EXPECT_NEAR(trial.arrivals().back(), 100, 0.01);
}

TEST(Network, ALinkWorksAgainAfterARateOfZero) {
  Trial trial{three_sites(Rate{}, kUnlimited)};
  trial.send(1);
  trial.network.uplink(0).set_rate(kPacketAMillisecond);
  trial.send(1);
  EXPECT_EQ(trial.arrivals().size(), 1U);
}

TEST(Network, ALateReadLeavesNoQueueBehind) {
  Trial trial{three_sites(kPacketAMillisecond, kUnlimited)};
  trial.network.send(0, datagrams(20, 1), kStart, kStart + 20ms, trial.flights);
  trial.send(1, 0, 1, 20ms);
  const std::vector<double> times = trial.arrivals();
  EXPECT_NEAR(times.front(), 120, 0.01);
  EXPECT_NEAR(times.back(), 121, 0.01);
}

}  // namespace
}  // namespace tallyrun::lab::wan
