#include "node/log.h"

#include <gmock/gmock.h>

#include "base/read.h"
#include "node/log_writer.h"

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

TEST(Log, DoesNotLetOneMembersInvalidBlocksHideAnothers) {
  std::ostringstream out;
  Log log{LogLevel::kInfo, out};
  for (int i = 0; i < 2 * Log::kBurst; ++i)
    log.tell({custody::Notice::Severity::kError, "invalid", "m1", MemberId{1}}, {});
  log.tell({custody::Notice::Severity::kError, "invalid", "m2", MemberId{2}}, {});
  EXPECT_NE(out.str().find("m2"), std::string::npos);
  EXPECT_EQ(std::ranges::count(out.str(), '\n'), Log::kBurst + 1);
}

TEST(Log, DropsWholeLinesWhileNobodyReadsAndThenSaysHowMany) {
  std::array<int, 2> ends;
  ASSERT_EQ(pipe(ends.data()), 0);
  LogWriter writer{ends[1]};
  std::ostream out{&writer};
  Log log{LogLevel::kInfo, out};
  constexpr int kLines = 3000;
  for (int i = 0; i < kLines; ++i) log.record(LogLevel::kError, "filler", std::string(1000, 'x'));

  std::string text;
  while (text.size() < LogWriter::kWaitingBytesMax / 2) ASSERT_TRUE(read_more(ends[0], "pipe", text).ok());
  log.record(LogLevel::kInfo, "last", "end");
  while (!text.ends_with("\"end\"\n")) ASSERT_TRUE(read_more(ends[0], "pipe", text).ok());

  int accounted = 0;
  std::istringstream lines{text};
  for (std::string line; std::getline(lines, line);) {
    EXPECT_THAT(line, testing::StartsWith("time="));
    accounted += line.ends_with('"') ? 1 : std::stoi(line.substr(line.rfind('=') + 1));
  }
  EXPECT_EQ(accounted, kLines + 1);
  EXPECT_THAT(text, testing::HasSubstr("event=log_dropped"));
}

TEST(Log, KeepsEveryRecordWhateverItsLevel) {
  std::ostringstream out;
  Log log{LogLevel::kError, out};
  for (int i = 0; i < 2 * Log::kBurst; ++i) log.record(LogLevel::kWarning, "roster_changed", "text");
  EXPECT_EQ(std::ranges::count(out.str(), '\n'), 2 * Log::kBurst);
}

}  // namespace
}  // namespace tallyrun::node
