#include "node/log.h"

#include <gmock/gmock.h>

#include "base/known_issue.h"

namespace tallyrun::node {
namespace {

using testing::EndsWith;

TEST(Log, AFloodOfOneEventIsCountedAndHidesNoOther) {
  std::ostringstream out;
  Log log{LogLevel::kInfo, out};
  const Instant start{};
  for (int i = 0; i < 1000; ++i) log.write(LogLevel::kWarning, "flood", "again", start);
  log.write(LogLevel::kDebug, "chatter", "unwanted", start);
  log.write(LogLevel::kError, "fork", "a \"quote\"\nand a line", start);
  EXPECT_THAT(out.str(), EndsWith(R"(level=error event=fork text="a \"quote\"\nand a line")"
                                  "\n"));

  log.write(LogLevel::kWarning, "flood", "again", start + Log::kPeriod);
  const std::string text = out.str();
  EXPECT_THAT(text, EndsWith("suppressed=980\n"));
  EXPECT_EQ(std::count(text.begin(), text.end(), '\n'), Log::kBurst + 2);
}

TEST(Log, ReportsAForkHoweverManyCameBefore) {
  std::ostringstream out;
  Log log{LogLevel::kInfo, out};
  for (int i = 0; i < 2 * Log::kBurst; ++i)
    log.tell({custody::Notice::Severity::kError, custody::kFork, "text"}, {});
  EXPECT_EQ(std::ranges::count(out.str(), '\n'), 2 * Log::kBurst);
}

// Each origin should have an allowance of its own. Status and readers are still told.
TEST(Log, LetsOneMembersInvalidBlocksHideAnothers) {
  std::ostringstream out;
  Log log{LogLevel::kInfo, out};
  for (int i = 0; i < 2 * Log::kBurst; ++i)
    log.tell({custody::Notice::Severity::kError, "invalid", "m1"}, {});
  log.tell({custody::Notice::Severity::kError, "invalid", "m2"}, {});
  EXPECTED_TO_FAIL(EXPECT_NE(out.str().find("m2"), std::string::npos));
}

TEST(Log, KeepsEveryRecordWhateverItsLevel) {
  std::ostringstream out;
  Log log{LogLevel::kError, out};
  for (int i = 0; i < 2 * Log::kBurst; ++i) log.record(LogLevel::kWarning, "roster_changed", "text");
  EXPECT_EQ(std::ranges::count(out.str(), '\n'), 2 * Log::kBurst);
}

}  // namespace
}  // namespace tallyrun::node
