#include <gtest/gtest.h>

#include "lab/judge/example_run.h"

namespace tallyrun::lab {
namespace {

// The retention is 10 s, and trimming may lag by 60. All batches are read in the first 12 s.
std::uint64_t untrimmed(double measure_s, std::uint64_t last_bytes, const std::string& events = "") {
  ExampleRun run{events};
  run.history.setup.measure_s = measure_s;
  run.history.sites[1].disk_bytes = {0, 900'000'000, last_bytes};
  return run.report().violations.by_kind["untrimmed"];
}

TEST(Trimming, MustHaveErasedWhatIsAMinutePastTheRetention) {
  EXPECT_EQ(untrimmed(100, 33'000'000), 1);
  EXPECT_EQ(untrimmed(100, 31'000'000), 0);
}

TEST(Trimming, MayKeepWhatWasReadSince) {
  EXPECT_EQ(untrimmed(69, 36'000'000), 0);
  EXPECT_EQ(untrimmed(69, 37'000'000), 1);
}

TEST(Trimming, IsNotDueInAShortRunNorSoonAfterAFault) {
  EXPECT_EQ(untrimmed(60, 900'000'000), 0);
  const std::string kill = R"({at_s = 1, do = "kill", sites = [2], for_s = 5})";
  EXPECT_EQ(untrimmed(75, 900'000'000, kill), 0);
  EXPECT_EQ(untrimmed(100, 900'000'000, kill), 1);
}

}  // namespace
}  // namespace tallyrun::lab
