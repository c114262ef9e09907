#include "measure/path_mtu.h"

#include <gtest/gtest.h>

namespace tallyrun::measure {
namespace {

// A path over which full packets flow, and a report comes back every quarter of a second.
struct Route {
  std::size_t carries = 0, ceiling = 0;
  PathMtu mtu;
  Instant now = Instant{} + 1h;
  int probes = 0;

  void run(Duration span) {
    for (const Instant end = now + span; now < end;) {
      std::size_t largest = 100;
      if (const std::optional<std::size_t> probe = mtu.probe_due(ceiling, now)) {
        mtu.on_probe_sent(*probe, now);
        ++probes;
        if (*probe <= carries) largest = *probe;
      }
      mtu.on_sent(mtu.value(), 1, now);
      if (mtu.value() <= carries) largest = std::max(largest, mtu.value());
      now += 250ms;
      mtu.on_report(largest, now - 100ms, now);
    }
  }
};

TEST(PathMtu, TakesOneProbeOnAPlainPath) {
  Route route{.carries = 1500, .ceiling = 1500};
  route.run(250ms);
  EXPECT_EQ(route.mtu.value(), 1500);
  route.run(1h);
  EXPECT_EQ(route.probes, 1);
}

TEST(PathMtu, TriesEthernetBeforeJumboFrames) {
  Route route{.carries = 1500, .ceiling = 9000};
  route.run(250ms);
  EXPECT_EQ(route.mtu.value(), 1500);
}

TEST(PathMtu, FindsTheLargestUsualSizeThatPasses) {
  const std::pair<std::size_t, std::size_t> cases[] = {{9216, 9000}, {8500, 8500}, {1500, 1500},
                                                       {1420, 1400}, {1280, 1280}, {1240, 1200}};
  for (const auto& [carries, found] : cases) {
    Route route{.carries = carries, .ceiling = 9000};
    route.run(5s);
    EXPECT_EQ(route.mtu.value(), found);
  }
}

TEST(PathMtu, LeavesABlackHoleAtTheFirstReportAndComesBackWhenItCloses) {
  Route route{.carries = 9000, .ceiling = 9000};
  route.run(1s);
  route.carries = 1400;
  route.run(250ms);
  EXPECT_EQ(route.mtu.value(), PathMtu::kBase);
  route.run(2s);
  EXPECT_EQ(route.mtu.value(), 1400);
  route.carries = 9000;
  route.run(11s);
  EXPECT_EQ(route.mtu.value(), 9000);
}

TEST(PathMtu, IsNotMisledByTwoLostProbes) {
  Route route{.carries = 1200, .ceiling = 1500};
  route.run(500ms);
  route.carries = 1500;
  route.run(250ms);
  EXPECT_EQ(route.mtu.value(), 1500);
}

TEST(PathMtu, ProbesATunnelEverMoreRarely) {
  Route route{.carries = 1400, .ceiling = 1500};
  route.run(1h);
  EXPECT_LT(route.probes, 40);
}

TEST(PathMtu, WaitsForAReportThatCanKnowOfThePacket) {
  Route route{.carries = 1500, .ceiling = 1500};
  route.run(1s);
  route.mtu.on_sent(1500, 1, route.now);
  route.mtu.on_report(100, route.now - 1ms, route.now + 100ms);
  EXPECT_EQ(route.mtu.value(), 1500);
}

}  // namespace
}  // namespace tallyrun::measure
