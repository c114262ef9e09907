#include <gmock/gmock.h>
#include <unistd.h>

#include "lab/history/file.h"
#include "lab/history/merge.h"
#include "lab/judge/example_run.h"

namespace tallyrun::lab {
namespace {

History part_of(History history, std::size_t site) {
  history.start_unix_s = 1e9;
  for (std::size_t other = 0; other < history.sites.size(); ++other) {
    if (other != site) history.sites[other] = {.recorded = false};
  }
  return history;
}

TEST(History, GivesTheSameReportAfterBeingSavedAndRefusesToBeCutShort) {
  ExampleRun run{R"({at_s = 2, for_s = 1, do = "kill", sites = [2]})"};
  run.history.sites[1].failures.push_back({3s, "died"});
  const std::filesystem::path file = testing::TempDir() + "history-" + std::to_string(::getpid());
  ASSERT_TRUE(write_history(file, run.history).ok());
  EXPECT_EQ(to_json(*judge(*read_history(file))), to_json(run.report()));

  std::filesystem::resize_file(file, std::filesystem::file_size(file) - 1);
  EXPECT_FALSE(read_history(file).ok());
  std::filesystem::remove(file);
}

TEST(History, IsJoinedOnlyFromOnePartForEachSiteOfOneRun) {
  const ExampleRun run;
  std::vector parts{part_of(run.history, 0), part_of(run.history, 1)};
  EXPECT_FALSE(merge(parts, "").ok());
  parts.push_back(part_of(run.history, 2));
  EXPECT_EQ(to_json(*judge(*merge(parts, ""))), to_json(run.report()));

  parts.push_back(parts.back());
  EXPECT_FALSE(merge(parts, "").ok());
  parts.pop_back();
  parts.back().start_unix_s += 1;
  EXPECT_FALSE(merge(parts, "").ok());
}

TEST(History, AcceptsNoExcusesForARunThatTheLabPlayedItself) {
  EXPECT_FALSE(merge({ExampleRun{}.history}, "[[events]]\nat_s = 1\ndo = 'wipe'\nsites = [0]").ok());
}

}  // namespace
}  // namespace tallyrun::lab
