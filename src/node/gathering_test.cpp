#include "node/gathering.h"

#include <gtest/gtest.h>

namespace tallyrun::node {
namespace {

constexpr Duration kTurn = 1ms;

// How long datagrams are left to gather after a while, when one comes every `spacing`.
Duration settled_span(Duration spacing, Duration longest) {
  Gathering gathering;
  Instant read_at{};
  for (int turn = 0; turn < 50; ++turn) {
    const Instant now = std::max(read_at + spacing, gathering.until());
    gathering.on_read((now - read_at) / spacing, 0, {kTurn, longest}, now);
    read_at = now;
  }
  return gathering.until() > read_at ? gathering.until() - read_at : 0s;
}

TEST(Gathering, ATrickleWaitsAsLongAsTheEngineAllows) {
  EXPECT_EQ(settled_span(8ms, 75ms), 75ms);
  EXPECT_EQ(settled_span(500us, 0s), kTurn);
}

TEST(Gathering, HeavyTrafficDoesNotPileUpInTheSocket) {
  EXPECT_EQ(settled_span(10us, 75ms), kTurn);
  EXPECT_LT(settled_span(200us, 75ms), 10ms);
}

TEST(Gathering, ALoneDatagramIsHandledAtOnce) { EXPECT_EQ(settled_span(1s, 75ms), 0s); }

}  // namespace
}  // namespace tallyrun::node
