#include "base/toml_cost.h"

#include <gtest/gtest.h>

namespace tallyrun {
namespace {

std::string repeat(std::string_view text, std::size_t count) {
  std::string all;
  while (count-- > 0) all += text;
  return all;
}

bool passes(const std::string& text) { return check_toml_cost(text, "file").ok(); }

TEST(TomlCost, PassesTheDensestRosterAndLongLinesOfNamesOrNumbers) {
  const std::string key = repeat("0", 64), name = repeat(".", 64);
  EXPECT_TRUE(passes(repeat("[[member.producer]]\nid=0\nkey=\"" + key + "\"\n", 100'000)));
  EXPECT_TRUE(passes(repeat("name = \"" + name + "\"\n", 100'000)));
  EXPECT_TRUE(passes("readers = [" + repeat(R"("ledger.bank.example", )", 1000) + "]"));
  EXPECT_TRUE(passes("rtt_ms = [[" + repeat("0.5, ", 1000) + "]]"));
}

TEST(TomlCost, IsNotHiddenByQuotes) {
  const std::string zeros = repeat("0,", 200'000);
  for (const char* before :
       {"", R"("a",)", R"('"',)", R"("\"",)", R"("""a"b""",)", "\"\"\"\n\"\"\",", "# \"\n"})
    EXPECT_FALSE(passes("a = [" + (before + zeros) + "]")) << before;
  for (const char* part : {"a.", R"(",".)", "','."})
    EXPECT_FALSE(passes(repeat(part, 200) + "a = 1")) << part;
}

}  // namespace
}  // namespace tallyrun
