#include "node/config.h"

#include <gmock/gmock.h>

#include "base/read.h"
#include "node/budget.h"
#include "node/text_file.h"

namespace tallyrun::node {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::StartsWith;

const std::string kLeast = R"([member]
key = "member.key"
roster = "/etc/roster.toml"
[storage]
origin_log = "origin"
replicas = "replicas"
)";

std::string error_of(const std::string& text) {
  return std::string{parse_config(text, "/a/node.toml").status().message()};
}

TEST(Config, TheDocumentedExampleReadsAsWrittenAndSurvivesRewriting) {
  const std::string page = read_text_file("docs/configuration.md").value();
  const std::size_t begin = page.find("```toml") + 7;
  const Config config =
      parse_config(page.substr(begin, page.find("```", begin) - begin), "/a/node.toml").value();
  EXPECT_EQ(config.key, "/a/member.key");
  EXPECT_EQ(config.uplink, Rate::megabits(10'000));
  EXPECT_EQ(config.stream_rate_max, Rate::megabytes(150));
  EXPECT_EQ(config.memory_bytes, 3'000'000'000U);
  EXPECT_TRUE(parse_config(to_toml(config), "/b/node.toml").value() == config);
}

TEST(Config, AnErrorNamesTheFileTheLineAndTheRemedy) {
  const std::pair<std::string, std::string> mistakes[] = {
      {"[network]\nuplnk = \"1 Gbit/s\"", "the keys of [network] are listen, uplink"},
      {"[consumers]\nexempt = [\"ledger, audit\"]", R"(such as ["ledger", "audit"], or ["*"])"},
      {"[network]\nuplink = 1000", R"(such as "10 Gbit/s")"},
      {"[network]\nuplink = \"10 Gbps\"", R"(such as "10 Gbit/s")"},
      {"[network]\nuplink = \"nan Gbit/s\"", R"(such as "10 Gbit/s")"},
      {"[network]\nmtu = 100", "from 1280 to 65535"},
      {"[network]\nlisten = \"::1:7400\"", "[::]:7400"},
      {"[network]\nrelaying = yes", "correct the TOML syntax"},
      {"[resources]\nmemory = \"255 MB\"", R"(from "256 MB" up)"},
      {"[api]\nlisten = \"0.0.0.0:7401\"", "set tls_certificate"},
      {"\n[api]\ntls_key = \"api.key\"", R"("tls_certificate" is missing)"},
      {"\n[api]\nreaders = [\"ledger\"]", R"("tls_certificate" is missing)"},
      {"[api]\noperators = [\"\"]", "a list of"},
      {"\n[netwrk]", "the tables are [member], [network]"},
  };
  for (const auto& [text, remedy] : mistakes) {
    EXPECT_THAT(error_of(kLeast + text), AllOf(StartsWith("/a/node.toml:8: "), HasSubstr(remedy)));
  }
  EXPECT_THAT(error_of(""), StartsWith(R"(/a/node.toml:1: "key" is missing; add it under [member])"));
}

TEST(Budget, GrowsWithLinksThatWereNotDeclaredButOnlyWithinWhatIsSet) {
  const Rate fast = Rate::megabits(10'000);
  const Budget declared = budget_for({.uplink = fast, .downlink = fast}), grown = budget_for({}, fast, fast);
  EXPECT_EQ(grown.engine, declared.engine);
  EXPECT_EQ(grown.transport, declared.transport);
  EXPECT_EQ(budget_for({.memory_bytes = 300'000'000}, fast, fast).total_bytes, 300'000'000U);
  EXPECT_EQ(budget_for({.threads = 0}, fast, fast).transport.threads, 0U);
}

TEST(Budget, LetsAFastNodeKeepFreedMemoryOnlyIfItsLimitHasRoomForThat) {
  const Rate fast = Rate::megabits(10'000);
  EXPECT_TRUE(budget_for({}, fast, fast, Machine{}).keeps_freed_memory);
  const Budget least = budget_for({.memory_bytes = kMemoryBytesMin}, fast, fast, Machine{});
  EXPECT_GT(least.threads, 0U);
  EXPECT_FALSE(least.keeps_freed_memory);
}

TEST(Budget, TakesARostersMemoryFromTheQueuesOrAddsItToTheDefault) {
  const auto beside = [](const Config& config, std::size_t roster_bytes) {
    return budget_for(config, {}, {}, Machine{}, roster_bytes);
  };
  EXPECT_EQ(beside({.memory_bytes = 300'000'000}, 20'000'000).engine,
            beside({.memory_bytes = 280'000'000}, 0).engine);
  EXPECT_EQ(beside({}, 500'000'000).engine, beside({}, 0).engine);
  EXPECT_EQ(beside({}, 500'000'000).total_bytes, beside({}, 0).total_bytes + 500'000'000);
}

TEST(Budget, AsksForNoLargerSocketBuffersThanThePackageAllows) {
  const std::string most =
      std::to_string(budget_for({.uplink = Rate::megabits(1e6)}).transport.socket_buffer_bytes);
  EXPECT_THAT(read_file("packaging/sysctl.conf").value(),
              AllOf(HasSubstr("\nnet.core.rmem_max = " + most), HasSubstr("\nnet.core.wmem_max = " + most)));
}

TEST(Budget, FollowsTheLinksAndStaysWithinTheLimit) {
  EXPECT_EQ(budget_for({}).threads, 0U);
  EXPECT_EQ(budget_for({.downlink = Rate::megabits(200)}).total_bytes, 384'000'000U);
  const Budget large = budget_for({.uplink = Rate::megabits(10'000)}, Machine{});
  EXPECT_NEAR(large.total_bytes, 3.942e9, 1e3);
  EXPECT_EQ(large.threads, 4U);
  EXPECT_LT(large.engine.multicast_bytes + large.engine.custody_bytes + large.engine.cache_bytes +
                large.api_bytes + 2 * large.transport.queue_bytes,
            large.total_bytes);
}

}  // namespace
}  // namespace tallyrun::node
