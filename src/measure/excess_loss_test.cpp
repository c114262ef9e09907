#include "measure/excess_loss.h"

#include <gtest/gtest.h>

#include <deque>
#include <functional>

#include "base/random.h"
#include "measure/path_mtu.h"

namespace tallyrun::measure {
namespace {

// Bursts of full packets and a few small ones. A report is made every quarter of a second, and takes as long.
struct LossyPath {
  std::function<double(std::size_t bytes)> loss = [](std::size_t) { return 0; };
  PathMtu mtu;
  std::deque<std::pair<std::size_t, std::size_t>> reports{1};
  Random random{1};
  Instant now = Instant{} + 1h;
  std::size_t missed = 0;

  // The largest that arrived.
  std::size_t send(std::size_t bytes, std::size_t count) {
    std::size_t largest = 0;
    for (mtu.on_sent(bytes, count, now); count > 0; --count) {
      if (random.chance(loss(bytes))) {
        ++missed;
      } else {
        largest = bytes;
      }
    }
    return largest;
  }

  // For what part of the time the MTU was Ethernet's.
  double run(Duration span) {
    Duration at_ethernet{};
    for (const Instant end = now + span; now < end; reports.pop_front()) {
      std::size_t largest = send(100, 5);
      largest = std::max(largest, send(mtu.value(), 10 + random.below(100)));
      if (const std::optional<std::size_t> probe = mtu.probe_due(PathMtu::kEthernet, now)) {
        mtu.on_probe_sent(*probe, now);
        if (!random.chance(loss(*probe))) largest = *probe;
      }
      reports.emplace_back(largest, std::exchange(missed, 0));
      now += 250ms;
      if (mtu.value() == PathMtu::kEthernet) at_ethernet += 250ms;
      mtu.on_report(reports.front().first, now - 350ms, now);
      mtu.on_missed(reports.front().second, now - 350ms, now);
    }
    return ratio(at_ethernet, span);
  }
};

TEST(ExcessLoss, LeavesASizeOfWhichHalfIsLostAndComesBackWhenItPasses) {
  for (const auto& [narrow, found] : {std::pair{1420UL, 1400UL}, {1300, 1280}, {1250, 1200}}) {
    LossyPath path;
    path.run(1min);
    path.loss = [most = narrow](std::size_t bytes) { return bytes > most ? 0.5 : 0; };
    EXPECT_LT(path.run(20s), 0.2);
    EXPECT_EQ(path.mtu.value(), found);
    EXPECT_EQ(path.run(1h), 0);
    path.loss = [](std::size_t) { return 0; };
    path.run(11min);
    EXPECT_EQ(path.mtu.value(), 1500);
  }
}

TEST(ExcessLoss, MostlyAvoidsASizeThatOneLinkInEightLoses) {
  LossyPath path{[](std::size_t bytes) { return bytes > 1420 ? 0.135 : 0.01; }};
  EXPECT_LT(path.run(1h), 0.03);
}

TEST(ExcessLoss, IsNotMisledByLossOfAllSizesAlike) {
  for (const double share : {0.01, 0.03, 0.1, 0.3}) {
    LossyPath path{[share](std::size_t) { return share; }};
    EXPECT_GT(path.run(1h), 0.98) << share;
  }
}

}  // namespace
}  // namespace tallyrun::measure
