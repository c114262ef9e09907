#include "multicast/repair/laggards.h"

#include "multicast/test_context.h"

namespace tallyrun::multicast {
namespace {

// Ten members, of which seven are a quorum. This one is a thousand units behind the others.
class Laggard : public testing::Test {
 protected:
  Laggard() {
    for (std::size_t index = 1; index < 10; ++index) context.meet(member_at(index), kStart);
    context.report = {.uplink = Rate::megabytes(9) / context.efficiency(), .intake = kUnlimited};
    for (std::size_t index = 1; index < 10; ++index) {
      of(index) = context.report;
      of(index).progress = 1000;
    }
  }
  Report& of(std::size_t index) { return context.peer(member_at(index)).report; }
  Lag lag() const { return lag_of(context, kStart); }
  void offer(Rate each) {
    context.report.demand = each;
    for (std::size_t index = 1; index < 10; ++index) of(index).demand = each;
  }

  TestContext context{10, kAnn};
};

TEST_F(Laggard, IsAsFarBehindAsAWholeQuorumIsAhead) {
  of(1).progress = of(2).progress = of(3).progress = UINT64_MAX;
  EXPECT_EQ(lag().bytes, 1000 * Report::kProgressBytes);
  of(4).progress = of(5).progress = 0;
  EXPECT_EQ(lag().bytes, 1000 * Report::kProgressBytes);
  of(6).progress = 0;
  EXPECT_EQ(lag().bytes, 0U);
}

TEST_F(Laggard, HurriesOnlyIfOneMoreFailureWouldStopTheCommits) {
  of(1).muted = true;
  EXPECT_EQ(lag().part, 1.0 / 16);
  context.peer(member_at(2)).reported = kStart - 3 * context.timing.heartbeat;
  EXPECT_EQ(lag().part, 0.5);
}

TEST_F(Laggard, SharesWithTheOtherLaggardsWhatTheUplinksCanSpare) {
  offer(Rate::megabytes(0.5));
  const Rate live = Rate::megabytes(5), spare = lag().supply - live;
  EXPECT_NEAR(spare / Rate::megabytes(90), 0.43, 0.001);
  of(1).muted = true;
  EXPECT_NEAR((lag().supply - live) / spare, 0.5, 0.001);
}

TEST_F(Laggard, GetsASixteenthOfUplinksThatAreFull) {
  offer(Rate::megabytes(5));
  EXPECT_NEAR((lag().supply - Rate::megabytes(10)) / Rate::megabytes(90), 1.0 / 16, 0.001);
}

}  // namespace
}  // namespace tallyrun::multicast
