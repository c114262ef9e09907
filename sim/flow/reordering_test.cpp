#include <gtest/gtest.h>

#include "sim/flow/play.h"
#include "sim/flow/score.h"
#include "sim/flow/test_scenarios.h"

namespace tallyrun::sim::flow {
namespace {

TEST(PathsThatReorderAtOneMember, CostFewSecondCopies) {
  scenario::Scenario network = seven_alike(Rate::megabytes(1), 10s);
  network.events = {{.action = scenario::Action::kSetPath, .begin = 10s, .end = 20s, .sites = {0}}};
  network.events[0].from = {1, 2, 3, 4, 5, 6};
  network.events[0].jitter = 20ms;
  EXPECT_LT(score(play(network, {}))["uplink_percent"]["duplicates"], 2);
}

}  // namespace
}  // namespace tallyrun::sim::flow
