#include "sim/fault/story.h"

#include <gtest/gtest.h>

#include <csignal>
#include <ctime>

#include "sim/fault/campaign.h"
#include "sim/fault/world.h"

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

TEST(Campaign, WantsAListedSeedToFailForItsOwnReason) {
  const std::vector<KnownFailure> known{
      {1, "B1", "a promise: m1"}, {2, "B2", "another"}, {3, "B3", "a promise"}};
  const Summary summary = conduct({.first_seed = 1, .last_seed = 4, .known = known}, [](std::uint64_t seed) {
    return Verdict{.failure = seed == 3 ? "" : "a promise: m1 waits"};
  });
  EXPECT_EQ(summary.failed_as_known, 1);
  EXPECT_EQ(summary.failures,
            (std::map<std::uint64_t, std::string>{
                {2, "known_failures.cpp: it is listed for B2, but breaks a promise: m1 waits"},
                {3, "known_failures.cpp: it is listed for B3, but passes"},
                {4, "a promise: m1 waits"}}));
}

// The first seed takes ten times as long as one event may.
TEST(Campaign, EndsALoopWithinAnEventButNoRunThatIsMerelySlow) {
  const Campaign campaign{.first_seed = 1, .last_seed = 2, .event_time_max = 100ms};
  const Summary summary = conduct(campaign, [](std::uint64_t seed) {
    Timeline timeline;
    while (seed == 2 || std::clock() < CLOCKS_PER_SEC) {
      if (seed == 1) timeline.after(0s, [] {});
      timeline.step(0s);
    }
    return Verdict{};
  });
  EXPECT_EQ(summary.failures,
            (std::map<std::uint64_t, std::string>{{2, "no spinning: an event never ends"}}));
}

TEST(World, FailsARunWhoseEventsNeverEnd) {
  Dice dice{1};
  World world{draw_setup(kProfiles.front(), dice), dice, Detail::kSilent};
  world.events_max = 1000;
  const std::function<void()> again = [&] { world.timeline.after(0s, again); };
  again();
  world.run_for(1s);
  EXPECT_TRUE(world.trace.verdict().failure.starts_with("a run ends"));
}

TEST(Story, PlaysTheOneOrder) {
  std::size_t with_cuts = 0;
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    const Verdict verdict = simulate(seed, Detail::kSilent, nullptr, /*is_ordered=*/true);
    EXPECT_EQ(verdict.failure, "") << "seed " << seed;
    with_cuts += verdict.tally.count("order: a cut");
  }
  EXPECT_GT(with_cuts, 4);  // in some, the governors never begin it
}

}  // namespace
}  // namespace tallyrun::sim::fault
