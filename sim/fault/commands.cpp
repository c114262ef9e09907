#include "sim/fault/commands.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <thread>

#include "sim/fault/campaign.h"
#include "sim/fault/story.h"

namespace tallyrun::sim::fault {
namespace {

struct Options {
  std::string seeds, profile;
  Campaign campaign{.processes = std::max(1U, std::thread::hardware_concurrency())};
  int detail = 0;
  bool coverage = false, is_ordered = false;
};

bool parse_seeds(std::string_view text, Campaign& campaign) {
  const std::vector<std::string> ends = absl::StrSplit(std::string{text}, "..");
  return ends.size() <= 2 && absl::SimpleAtoi(ends.front(), &campaign.first_seed) &&
         absl::SimpleAtoi(ends.back(), &campaign.last_seed) && campaign.first_seed <= campaign.last_seed &&
         campaign.last_seed < UINT64_MAX;
}

int run(Options options) {
  if (!parse_seeds(options.seeds, options.campaign)) {
    fmt::print(stderr, "--seeds {}: give one seed, or a range such as 1..2000\n", options.seeds);
    return 2;
  }
  const auto detail = static_cast<Detail>(std::min(options.detail, static_cast<int>(Detail::kDatagrams)));
  if (detail != Detail::kSilent) options.campaign.processes = 1;
  const auto* named = std::ranges::find(kProfiles, options.profile, &Profile::name);
  const Profile* forced = named == kProfiles.end() ? nullptr : named;
  if (forced == nullptr && !options.is_ordered) options.campaign.known = known_failures();
  const Summary summary = conduct(options.campaign, [=](std::uint64_t seed) {
    return simulate(seed, detail, forced, options.is_ordered);
  });

  if (options.coverage) {
    for (const auto& [what, seeds] : summary.seeds_reaching) fmt::print("{:8}  {}\n", seeds, what);
  }
  if (!summary.failures.empty() && detail == Detail::kSilent) {
    fmt::print("To see what happened: tallyrun-sim --seeds {}{}{}{} --trace\n",
               summary.failures.begin()->first, forced != nullptr ? " --profile " : "", options.profile,
               options.is_ordered ? " --ordered" : "");
  }
  const auto seeds = static_cast<double>(summary.passed + summary.failed_as_known + summary.failures.size());
  const auto percent = [&](std::string_view what) {
    const auto found = summary.seeds_reaching.find(std::string{what});
    return found == summary.seeds_reaching.end() ? 0 : 100 * static_cast<double>(found->second) / seeds;
  };
  fmt::print("{:.1f}% of the seeds met a stated limit, and {:.1f}% were partly unjudged\n", percent(kLimit),
             percent(kUnjudged));
  if (summary.failed_as_known > 0)
    fmt::print("{} failed for open bugs, as listed\n", summary.failed_as_known);
  fmt::print("{:.3f} s of processor time a seed\n{} passed, {} failed\n",
             to_seconds(summary.processor_time) / seeds, summary.passed, summary.failures.size());
  return summary.failures.empty() ? 0 : 1;
}

}  // namespace

void add_options(CLI::App& app, int& exit_code) {
  const auto options = std::make_shared<Options>();
  app.add_option("--seeds", options->seeds, "Check every promise under the faults that these seeds draw")
      ->type_name("A..B");
  std::vector<std::string> profiles;
  for (const Profile& profile : kProfiles) profiles.emplace_back(profile.name);
  app.add_option("--profile", options->profile,
                 "Draw every seed from this profile, instead of from all by lot")
      ->check(CLI::IsMember(profiles));
  app.add_flag("--ordered", options->is_ordered, "Play the one order in every seed");
  app.add_option("-j,--jobs", options->campaign.processes, "Seeds to run at a time")
      ->check(CLI::PositiveNumber);
  app.add_option("--stop-after", options->campaign.failures_max, "Begin no more seeds after so many failures")
      ->check(CLI::PositiveNumber);
  app.add_flag("-t,--trace", options->detail,
               "Tell of faults and logs; twice, of batches; thrice, of datagrams");
  app.add_flag("--coverage", options->coverage, "Say how many seeds met each fault, answer and limit");
  app.callback([&app, &exit_code, options] {
    if (!options->seeds.empty()) {
      exit_code = run(*options);
    } else if (app.get_subcommands().empty()) {
      throw CLI::CallForHelp{};
    }
  });
}

}  // namespace tallyrun::sim::fault
