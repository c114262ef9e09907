#include <gtest/gtest.h>

#include "sim/flow/play.h"
#include "sim/flow/score.h"
#include "sim/flow/test_scenarios.h"

namespace tallyrun::sim::flow {
namespace {

TEST(HostsThatStall, KeepTheirUplinksFull) {
  const scenario::Scenario network = seven_alike(Rate::megabytes(2), 5s);
  const double undisturbed = score(play(network, {}))["share_of_optimum"];
  EXPECT_GT(score(play(network, {.stalls = {20ms}}))["share_of_optimum"], 0.95 * undisturbed);
}

}  // namespace
}  // namespace tallyrun::sim::flow
