#include <fmt/core.h>
#include <gmock/gmock.h>

#include <csignal>
#include <deque>
#include <fstream>

#include "net/free_ports.h"
#include "node/text_file.h"
#include "tests/load.h"

namespace tallyrun::tests {
namespace {

using testing::AllOf;
using testing::ContainsRegex;
using testing::HasSubstr;

TEST(Joining, MembersFoundANetworkWithoutSharingSecrets) {
  const node::TemporaryDirectory scratch;
  const std::filesystem::path root = scratch.path();
  const std::vector<std::uint16_t> ports = net::find_free_ports(4).value();
  const std::string names[] = {"east", "west"};
  for (int i = 0; i < 2; ++i) {
    ASSERT_EQ(
        tallyrun({"member", "create", root / names[i], "--name", names[i], "--address",
                  fmt::format("localhost:{}", ports[i]), "--api", fmt::format("127.0.0.1:{}", ports[2 + i])})
            .exit_code,
        0);
  }
  ASSERT_EQ(tallyrun({"keygen", root / "operator.key"}).exit_code, 0);
  ASSERT_EQ(tallyrun({"roster", "create", root / "east/entry.toml", root / "west/entry.toml", "--roster",
                      root / "roster.toml", "--operator-key", root / "operator.key"})
                .exit_code,
            0);

  std::deque<node::Process> nodes;
  for (const std::string& name : names) {
    std::filesystem::copy_file(root / "roster.toml", root / name / "roster.toml");
    nodes.emplace_back(
        std::vector<std::string>{TALLYRUN_PROGRAM, "node", "--config", root / name / "node.toml"},
        root / "log");
  }
  const client::Node east = client::Node::at({fmt::format("127.0.0.1:{}", ports[2])}, 60s).value();
  ASSERT_TRUE(eventually([&] { return east.status().value_or(v1::NodeStatus{}).ready(); }));
  const auto receipt =
      client::Producer::open(east, *ledger::read_key_file(root / "east/producer.key")).value()->save("hello");
  EXPECT_EQ(east.await(receipt.value(), v1::LEVEL_DELIVERED_TO_ALL), absl::OkStatus());
}

TEST(Joining, ATamperedRosterIsRefusedUntilTheOperatorSignsItKnowingly) {
  Network network{2};
  ASSERT_TRUE(network.start_all());
  std::string text = node::read_text_file(network.edited_roster()).value();
  text.replace(text.find("node1"), 5, "other");
  text.replace(text.find("version = 1"), 11, "version = 2");
  std::ofstream{network.edited_roster()} << text;

  EXPECT_THAT(std::string{network.api(0).apply_roster(text).status().message()}, HasSubstr("signature"));
  EXPECT_THAT(network.edit_roster({"set", "node0", "--weight", "2"}).output, HasSubstr("signature"));
  EXPECT_THAT(tallyrun({"roster", "sign", "--roster", network.edited_roster(), "--operator-key",
                        network.member(0).config.key})
                  .output,
              HasSubstr("is not the operator key"));
  EXPECT_EQ(network.edit_roster({"sign"}).exit_code, 0);
  EXPECT_TRUE(network.publish_roster(0));
}

TEST(Joining, AMemberCannotSlipAWeightIntoItsEntry) {
  Network network{1};
  const std::filesystem::path home = network.directory() / "greedy";
  ASSERT_EQ(tallyrun({"member", "create", home, "--name", "greedy", "--address", "127.0.0.1:1"}).exit_code,
            0);
  std::string text = node::read_text_file(home / "entry.toml").value();
  std::ofstream{home / "entry.toml"} << text.insert(text.find("key = "), "weight = 1000\n");
  EXPECT_THAT(network.edit_roster({"add", home / "entry.toml"}).output, HasSubstr("claims a weight"));
}

TEST(Doctor, PassesAHealthyNetworkAndNamesAPeerThatIsDown) {
  Network network{3};
  ASSERT_TRUE(network.start_all());
  Load load{network};
  const std::vector<std::string> doctor{"doctor", "--config", network.member(0).config_file};
  const Ran healthy = tallyrun(doctor);
  EXPECT_EQ(healthy.exit_code, 0) << healthy.output;
  EXPECT_THAT(healthy.output, ContainsRegex("ok +node2 at [^\n]*MTU 1500"));
  ASSERT_TRUE(load.flows());
  load.finish_and_check();

  network.stop(2, SIGKILL);
  const Ran ailing = tallyrun(doctor);
  EXPECT_EQ(ailing.exit_code, 1);
  EXPECT_THAT(ailing.output,
              AllOf(ContainsRegex("ok +node1"), ContainsRegex("failed +node2 at [^\n]*start that node")));
}

}  // namespace
}  // namespace tallyrun::tests
