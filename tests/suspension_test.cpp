#include <gmock/gmock.h>

#include <csignal>

#include "tests/network.h"

namespace tallyrun::tests {
namespace {

using testing::HasSubstr;

TEST(Suspension, LetsTheOthersTrimAndTellsTheMembersReadersOnItsReturn) {
  Network network{3};
  ASSERT_TRUE(network.start_all());
  const auto change = [&](const std::vector<std::string>& arguments) {
    const Ran ran = network.edit_roster(arguments);
    EXPECT_EQ(ran.exit_code, 0) << ran.output;
    return network.publish_roster(0);
  };
  const auto at = [&](std::size_t member, std::vector<std::string> arguments) {
    arguments.insert(arguments.end(), {"--config", network.member(member).config_file});
    return tallyrun(arguments);
  };
  const auto has_trimmed = [&](std::size_t member) {
    return eventually([&] { return network.api(member).status().value().members(0).first_sequence() == 2; });
  };
  EXPECT_THAT(network.roster({"reinstate", "node2"}).output, HasSubstr("node2 is not suspended"));
  ASSERT_TRUE(change({"set-retention", "1 s"}));
  network.stop(2, SIGKILL);
  ASSERT_EQ(at(0, {"submit", "missed"}).exit_code, 0);
  ASSERT_TRUE(change({"suspend", "node2"}));
  EXPECT_THAT(at(1, {"status"}).output, HasSubstr("nothing is kept for: node2"));
  ASSERT_TRUE(has_trimmed(0) && has_trimmed(1));

  ASSERT_TRUE(change({"reinstate", "node2"}));
  network.start(2);
  ASSERT_TRUE(network.becomes_ready(2));
  EXPECT_TRUE(has_trimmed(2));
  EXPECT_TRUE(absl::IsOutOfRange(network.api(2).fetch(MemberId{0}, 1).status()));
  EXPECT_EQ(at(2, {"submit", "--wait", "all", "back"}).exit_code, 0);
}

}  // namespace
}  // namespace tallyrun::tests
