#include <gmock/gmock.h>

#include "sim/flow/port.h"
#include "sim/flow/seals.h"

namespace tallyrun::sim::flow {
namespace {

using testing::ElementsAre;

// Two sites 20 ms apart. A packet takes 1 ms on the uplink and 0.5 ms on the downlink.
class TwoSites : public testing::Test {
 protected:
  void send(std::uint32_t count) {
    const Slice datagram = Slice::adopt(Bytes(1000 - kPacketOverhead));
    for (std::uint32_t counter = 0; counter < count; ++counter) {
      sender_.send(1, {.counter = counter, .datagram = datagram}, 0s);
    }
    for (; core_.window_end() <= 100ms; core_.next_window()) receiver_.begin_window(0);
  }
  std::vector<Duration> arrivals() {
    std::vector<Duration> times;
    while (const auto packet = receiver_.receive(100ms))
      times.push_back(std::chrono::round<std::chrono::microseconds>(packet->at));
    return times;
  }

  const scenario::Site site_{.uplink = Rate::megabytes(1), .downlink = Rate::megabytes(2)};
  scenario::Scenario scenario_{.network = {.buffer = 2500us, .round_trips = {{40ms}}},
                               .sites = {site_, site_}};
  Core core_{2, 1, 10ms};
  Port sender_{scenario_, 0, core_, 1};
  Port receiver_{scenario_, 1, core_, 2};
};

TEST_F(TwoSites, PacketsQueueOnTheUplinkAndItsTailIsDropped) {
  send(5);
  EXPECT_THAT(arrivals(), ElementsAre(21500us, 22500us, 23500us));
  EXPECT_EQ(sender_.tally(0s)[kDroppedAtUplink], 2000);
}

TEST(Policer, DropsWhatABufferWouldAndDelaysNothing) {
  Link policer{2500us, /*polices=*/true};
  policer.set_rate(Rate::megabytes(1), 0s);
  for (int packet = 0; packet < 3; ++packet) EXPECT_EQ(policer.pass(1000, 0s), 0s);
  EXPECT_EQ(policer.pass(1000, 0s), std::nullopt);
  EXPECT_EQ(policer.pass(1000, 1ms), 1ms);
}

TEST_F(TwoSites, ANarrowDownlinkDropsWhatItCannotQueue) {
  scenario_.sites[1].downlink = Rate::megabytes(0.1);
  receiver_.follow_scenario(0s);
  send(3);
  EXPECT_THAT(arrivals(), ElementsAre(31ms));
}

TEST_F(TwoSites, NothingCrossesACut) {
  scenario_.events = {{.action = scenario::Action::kCut, .end = 1s, .sites = {1}, .from = {0}}};
  sender_.follow_scenario(0s);
  send(3);
  EXPECT_THAT(arrivals(), ElementsAre());
}

TEST_F(TwoSites, APacketAboveASitesMtuUsesTheUplinkAndVanishes) {
  scenario_.sites[1].mtu = 999;
  sender_.follow_scenario(0s);
  send(2);
  EXPECT_THAT(arrivals(), ElementsAre());
  EXPECT_EQ(sender_.tally(0s)[kUplinkBytes], 2000);
}

TEST_F(TwoSites, AChangedPathIsLongerAndQueuesTwoPacketsHoweverSlowItIs) {
  scenario_.network.mtu = 1000;
  scenario_.sites[0].uplink = Rate::megabytes(10);
  scenario_.events = {{.action = scenario::Action::kSetPath,
                       .end = 1s,
                       .sites = {1},
                       .from = {0},
                       .extra_round_trip = 20ms,
                       .path_rate = Rate::megabytes(0.1)}};
  sender_.follow_scenario(0s);
  send(5);
  EXPECT_THAT(arrivals(), ElementsAre(40600us, 50600us, 60600us));
}

TEST_F(TwoSites, JitterReordersPacketsUnlessItIsInOrder) {
  scenario_.network.jitter = 50ms;
  for (const bool in_order : {false, true}) {
    scenario_.network.jitter_in_order = in_order;
    scenario_.network.buffer = 1s;
    Core core{2, 1, 10ms};
    Port sender{scenario_, 0, core, 1}, receiver{scenario_, 1, core, 2};
    for (std::uint32_t counter = 0; counter < 100; ++counter) sender.send(1, {.counter = counter}, 0s);
    for (; core.window_end() <= 100ms; core.next_window()) receiver.begin_window(0);
    std::vector<std::uint32_t> counters;
    while (const auto packet = receiver.receive(100ms)) counters.push_back(packet->counter);
    EXPECT_EQ(counters.size(), 100);
    EXPECT_EQ(std::ranges::is_sorted(counters), in_order);
  }
}

TEST_F(TwoSites, AnUnreadSocketKeepsTheOldestPacketsThatFit) {
  send(3);
  receiver_.leave_unread(2500, 50ms);
  EXPECT_THAT(arrivals(), ElementsAre(21500us, 22500us));
}

TEST_F(TwoSites, SealsNeedAHandshakeCountGapsAndDoNotSurviveARestart) {
  Seals sender{scenario_, 0};
  Seals receiver{scenario_, 1};
  EXPECT_FALSE(sender.seal(1, {}, 0s));
  std::vector<Packet> packets;
  for (int count = 0; count < 5; ++count) packets.push_back(sender.seal(1, {}, 120ms).value());

  EXPECT_EQ(receiver.open(packets[0], 140ms), 0);
  EXPECT_EQ(receiver.open(packets[3], 140ms), 2);
  EXPECT_EQ(receiver.open(packets[1], 140ms), -1);
  receiver.restart(150ms);
  EXPECT_EQ(receiver.open(packets[4], 160ms), std::nullopt);
}

}  // namespace
}  // namespace tallyrun::sim::flow
