// Every member's host is stopped for 20 ms in every 100.
#include <gtest/gtest.h>

#include "sim/flow/play.h"
#include "sim/flow/score.h"
#include "sim/flow/test_scenarios.h"

namespace tallyrun::sim::flow {
namespace {

TEST(HostsThatAllStall, KeepTheirUplinksFull) {
  const scenario::Scenario network = seven_alike(Rate::megabytes(2), 5s);
  const double punctual = score(play(network, {}))["share_of_optimum"];
  EXPECT_GT(score(play(network, {.stalls = {20ms}}))["share_of_optimum"], 0.95 * punctual);
}

}  // namespace
}  // namespace tallyrun::sim::flow
