#include <fmt/core.h>
#include <gmock/gmock.h>

#include <csignal>
#include <deque>
#include <fstream>

#include "ledger/hex.h"
#include "net/free_ports.h"
#include "node/proposal.h"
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
  const auto named_key = [&](const std::string& name) {
    return name + "=" + tallyrun({"keygen", root / name}).output.substr(0, 64);
  };
  for (int i = 0; i < 2; ++i) {
    ASSERT_EQ(tallyrun({"member", "create", root / names[i], "--name", names[i], "--producer",
                        named_key(names[i] + "-desk"), "--address", fmt::format("localhost:{}", ports[i]),
                        "--api", fmt::format("127.0.0.1:{}", ports[2 + i])})
                  .exit_code,
              0);
  }
  const auto roster = [&](std::vector<std::string> arguments) {
    arguments.insert(arguments.begin(), "roster");
    arguments.insert(arguments.end(),
                     {"--roster", root / "roster.toml", "--proposal", root / "proposal.toml"});
    return tallyrun(arguments).exit_code;
  };
  const auto governor = [&](const std::string& name) { return "--governor=" + named_key(name); };
  ASSERT_EQ(roster({"create", root / "east/entry.toml", root / "west/entry.toml", governor("ada"),
                    governor("ben"), governor("cy")}),
            0);
  ASSERT_EQ(roster({"sign", "--yes", "--key", root / "ada"}), 0);
  ASSERT_NE(roster({"apply"}), 0);
  ASSERT_EQ(roster({"sign", "--yes", "--key", root / "cy"}), 0);
  ASSERT_EQ(roster({"apply"}), 0);

  std::deque<node::Process> nodes;
  for (const std::string& name : names) {
    std::filesystem::copy_file(root / "roster.toml", root / name / "roster.toml");
    ASSERT_EQ(tallyrun({"member", "format", "--config", root / name / "node.toml"}).exit_code, 0);
    nodes.emplace_back(
        std::vector<std::string>{TALLYRUN_PROGRAM, "node", "--config", root / name / "node.toml"},
        root / "log");
  }
  const client::Node east = client::Node::at({fmt::format("127.0.0.1:{}", ports[2])}, 60s).value();
  ASSERT_TRUE(eventually([&] { return east.status().value_or(v1::NodeStatus{}).ready(); }));
  const auto receipt =
      client::Producer::open(east, *ledger::read_key_file(root / "east-desk")).value()->save("hello");
  EXPECT_EQ(east.await(receipt.value(), v1::LEVEL_DELIVERED_TO_ALL), absl::OkStatus());
}

TEST(Joining, ATamperedRosterIsRefusedUntilTheGovernorsSignItKnowingly) {
  Network network{2};
  ASSERT_TRUE(network.start_all());
  const auto tamper = [](const std::filesystem::path& file) {
    std::string text = node::read_text_file(file).value();
    std::ofstream{file} << text.insert(text.find("address = "), "weight = 9\n");
    return text;
  };
  ASSERT_EQ(network.roster({"propose"}).exit_code, 0);
  ASSERT_EQ(network.roster({"sign", "--yes", "--key", network.governor_key(2)}).exit_code, 0);
  const std::string digest = ledger::to_hex(node::read_proposal(network.proposal())->digest());
  EXPECT_THAT(std::string{network.api(0).apply_roster(tamper(network.proposal())).status().message()},
              HasSubstr("signature"));
  EXPECT_THAT(network.roster({"review"}).output,
              AllOf(HasSubstr("node0's weight changes from 1 to 9"), HasSubstr("2 more governors")));
  EXPECT_NE(network.roster({"sign", "--key", network.governor_key(0), "--digest", digest}).exit_code, 0);
  EXPECT_THAT(network.roster({"sign", "--yes", "--key", network.member(0).producer_key}).output,
              HasSubstr("neither a governor's key"));
  EXPECT_EQ(network.enact_proposal().exit_code, 0);
  EXPECT_TRUE(network.publish_roster(0));

  std::string text = node::read_text_file(network.edited_roster()).value();
  std::ofstream{network.edited_roster()} << text.replace(text.find("weight = 9"), 10, "weight = 8");
  EXPECT_THAT(network.edit_roster({"set", "node1", "--weight", "2"}).output, HasSubstr("signature"));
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

TEST(Joining, LeavesNoKeyButTheNodesWithTheNodeAndTheDoctorFindsAnyOther) {
  Network network{1};
  const std::filesystem::path home = network.directory() / "east";
  ASSERT_EQ(tallyrun({"member", "create", home, "--name", "east", "--address", "127.0.0.1:1"}).exit_code, 0);
  for (const std::filesystem::path& directory : {home, network.directory() / "node0"}) {
    for (const auto& file : std::filesystem::recursive_directory_iterator{directory})
      EXPECT_EQ(ledger::read_key_file(file).ok(), file.path().filename() == "member.key") << file;
  }

  const std::vector<std::string> doctor{"doctor", "--config", network.member(0).config_file};
  EXPECT_THAT(tallyrun(doctor).output, testing::Not(HasSubstr("thief")));
  std::filesystem::copy_file(network.member(0).producer_key, network.directory() / "node0/one");
  std::filesystem::copy_file(network.governor_key(0), network.directory() / "node0/two");
  EXPECT_THAT(tallyrun(doctor).output,
              AllOf(HasSubstr("one is a producer's key"), HasSubstr("two is a governor's key")));
}

TEST(Doctor, PassesAHealthyNetworkAndNamesAPeerThatIsDown) {
  Network network{3};
  ASSERT_TRUE(network.start_all());
  Load load{network};
  const std::vector<std::string> doctor{"doctor", "--config", network.member(0).config_file};
  const Ran healthy = tallyrun(doctor);
  EXPECT_EQ(healthy.exit_code, 0) << healthy.output;
  EXPECT_THAT(healthy.output, ContainsRegex("ok +node2 at [^\n]*MTU [1-9][0-9]{3}"));
  ASSERT_TRUE(load.flows());
  load.finish_and_check();

  network.stop(2, SIGKILL);
  const Ran ailing = tallyrun(doctor);
  EXPECT_EQ(ailing.exit_code, 1);
  EXPECT_THAT(ailing.output,
              AllOf(ContainsRegex("ok +node1"), ContainsRegex("failed +node2 at [^\n]*start that node")));
}

TEST(Doctor, WarnsOfAPortThatIsNotTheRosters) {
  Network network{1};
  const std::vector<std::string> doctor{"doctor", "--config", network.member(0).config_file};
  EXPECT_THAT(tallyrun(doctor).output, testing::Not(HasSubstr("peers send to")));
  network.configure(0, [](node::Config& config) { config.listen = "127.0.0.1:1"; });
  EXPECT_THAT(tallyrun(doctor).output, HasSubstr("the node listens on port 1;"));
}

TEST(Doctor, FindsStoresThatAreSwapped) {
  Network network{1};
  network.configure(0, [](node::Config& config) { std::swap(config.origin_log, config.replicas); });
  const Ran ran = tallyrun({"doctor", "--config", network.member(0).config_file});
  EXPECT_EQ(ran.exit_code, 1);
  EXPECT_THAT(ran.output, HasSubstr("give each its own directory"));
}

}  // namespace
}  // namespace tallyrun::tests
