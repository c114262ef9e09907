#include "sim/fault/story.h"

#include <gtest/gtest.h>

#include <csignal>

#include "sim/fault/campaign.h"

namespace tallyrun::sim::fault {
namespace {

// Addresses and what the allocator has in store differ the second time, so nothing may depend on them.
TEST(Story, TheSameSeedGivesTheSameRun) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    const Verdict first = simulate(seed);
    const Verdict other = simulate(seed + 1000);
    const Verdict second = simulate(seed);
    EXPECT_EQ(first.fingerprint, second.fingerprint) << "seed " << seed;
    EXPECT_EQ(first.tally, second.tally) << "seed " << seed;
    EXPECT_NE(first.fingerprint, other.fingerprint);
  }
}

TEST(Story, TracingChangesNothing) {
  testing::internal::CaptureStdout();
  const Verdict traced = simulate(3, Detail::kDatagrams);
  EXPECT_NE(testing::internal::GetCapturedStdout(), "");
  EXPECT_EQ(traced.fingerprint, simulate(3).fingerprint);
}

TEST(Campaign, NamesTheSeedsThatFailOrCrashAndGoesOn) {
  const Summary summary = conduct({.first_seed = 1, .last_seed = 9, .processes = 3}, [](std::uint64_t seed) {
    if (seed == 2) std::raise(SIGKILL);
    return Verdict{.failure = seed == 7 ? "a promise" : "", .tally = {{"rain", seed}}};
  });
  EXPECT_EQ(summary.passed, 7);
  EXPECT_EQ(summary.failures,
            (std::map<std::uint64_t, std::string>{{2, "no crash: Killed"}, {7, "a promise"}}));
  EXPECT_EQ(summary.seeds_reaching.at("rain"), 8);
}

}  // namespace
}  // namespace tallyrun::sim::fault
