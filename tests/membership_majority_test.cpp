// Members are added and removed one at a time, by a quorum of the voters.
#include <gmock/gmock.h>

#include "tests/network.h"

namespace tallyrun::tests {
namespace {

using testing::HasSubstr;

Ran apply_at(const Network& network, std::size_t node) {
  return network.roster({"apply", "--node", network.member(node).config.api_listen});
}

Ran enact_at(const Network& network, std::size_t node, const std::vector<std::string>& change) {
  if (Ran proposed = network.roster(change); proposed.exit_code != 0) return proposed;
  EXPECT_EQ(
      network.roster({"sign", "--yes", "--key", network.governor_key(0), network.governor_key(1)}).exit_code,
      0);
  return apply_at(network, node);
}

TEST(HalfANetwork, RemovesAMemberOfTheOtherHalfOnlyAsALastResort) {
  Network network{4};
  for (const std::size_t member : {0, 1}) network.start(member);
  ASSERT_TRUE(eventually([&] { return network.api(0).status().ok(); }));
  EXPECT_THAT(enact_at(network, 0, {"remove", "node3"}).output, HasSubstr("have not committed"));
  EXPECT_EQ(network.api(0).status()->roster_version(), 1);

  EXPECT_THAT(enact_at(network, 0, {"last-resort", "node2", "--amend"}).output, HasSubstr("1 more governor"));
  ASSERT_EQ(network.roster({"sign", "--yes", "--key", network.governor_key(2)}).exit_code, 0);
  EXPECT_THAT(apply_at(network, 0).output, HasSubstr("Apply it at each voter's node"));
  ASSERT_TRUE(eventually([&] { return network.api(1).status().ok(); }));
  ASSERT_EQ(apply_at(network, 1).exit_code, 0);
  EXPECT_EQ(network.api(0).status()->members_size(), 2);
  EXPECT_TRUE(eventually([&] { return network.api(0).status()->ready(); }));
}

TEST(HalfANetwork, DoesNotCountThoseThatItHeardAMomentAgo) {
  Network network{4};
  ASSERT_TRUE(network.start_all());
  for (const std::size_t member : {2, 3}) network.stop(member, SIGKILL);
  EXPECT_THAT(enact_at(network, 0, {"remove", "node3"}).output, HasSubstr("have not committed"));
}

TEST(Newcomers, ThatHaveNotStartedCannotOutnumberTheOthers) {
  Network network{2};
  ASSERT_TRUE(network.start_all());
  std::vector<std::string> entries;
  for (const std::string number : {"2", "3", "4"}) {
    const std::filesystem::path home = network.directory() / ("node" + number);
    ASSERT_EQ(
        tallyrun({"member", "create", home, "--name", "node" + number, "--address", "127.0.0.1:" + number})
            .exit_code,
        0);
    entries.push_back(home / "entry.toml");
  }
  EXPECT_THAT(enact_at(network, 0, {"add", entries[0], entries[1]}).output, HasSubstr("but no more"));
  EXPECT_EQ(enact_at(network, 0, {"add", entries[0]}).exit_code, 0);
  EXPECT_EQ(enact_at(network, 0, {"add", entries[1]}).exit_code, 0);
  EXPECT_THAT(enact_at(network, 0, {"add", entries[2]}).output, HasSubstr("have not committed"));
}

}  // namespace
}  // namespace tallyrun::tests
