// Who can change a roster, and what happens when two rosters disagree.
#include <csignal>

#include "ledger/roster_file.h"
#include "node/proposal.h"
#include "node/text_file.h"
#include "tests/under_load.h"

namespace tallyrun::tests {
namespace {

namespace fs = std::filesystem;
using testing::AllOf;
using testing::ContainsRegex;
using testing::HasSubstr;

#define ASSERT_RAN(command)                    \
  do {                                         \
    const Ran ran = command;                   \
    ASSERT_EQ(ran.exit_code, 0) << ran.output; \
  } while (false)

class Governance : public UnderLoad {
 protected:
  fs::path file(const std::string& name) const { return network_.directory() / name; }
  std::string make_key(const fs::path& path) { return tallyrun({"keygen", path}).output.substr(0, 64); }
  Ran sign(std::size_t governor) {
    return network_.roster({"sign", "--yes", "--key", network_.governor_key(governor)});
  }
  Ran at(std::size_t member, const std::string& command) {
    return network_.roster({command, "--node", network_.member(member).config.api_listen});
  }
  // As a dishonest governor would, without the command's checks.
  std::string force(ledger::Roster roster, std::initializer_list<std::size_t> governors) {
    for (const std::size_t governor : governors)
      roster.sign(*ledger::read_key_file(network_.governor_key(governor)));
    return ledger::to_toml(roster);
  }
  bool all_have(std::uint64_t version) {
    return eventually([&] {
      for (std::size_t member = 0; member < network_.size(); ++member) {
        const v1::NodeStatus status = network_.api(member).status().value_or(v1::NodeStatus{});
        if (status.roster_version() != version || status.roster_conflict()) return false;
      }
      return true;
    });
  }
  void expect_all_logged(const std::string& pattern) {
    for (std::size_t member = 0; member < network_.size(); ++member) {
      EXPECT_TRUE(eventually([&] { return testing::Value(network_.log(member), ContainsRegex(pattern)); }))
          << member;
    }
  }
};

TEST_F(Governance, GovernorsSignApartAndEveryNodeLogsTheChange) {
  ASSERT_RAN(network_.roster({"set", "node1", "--weight", "2"}));
  fs::copy_file(network_.proposal(), file("copy.toml"));
  ASSERT_RAN(sign(0));
  EXPECT_THAT(at(0, "apply").output, HasSubstr("1 more governor"));
  EXPECT_FALSE(network_.api(0).apply_roster(*node::read_text_file(network_.proposal())).ok());

  ASSERT_RAN(tallyrun(
      {"roster", "sign", "--yes", "--proposal", file("copy.toml"), "--key", network_.governor_key(2)}));
  ASSERT_RAN(network_.roster({"merge", file("copy.toml")}));
  ASSERT_RAN(at(0, "apply"));
  ASSERT_TRUE(all_have(2));
  expect_all_logged("event=roster_changed[^\n]*signed by a, c: node1's weight changes from 1 to 2");
  EXPECT_THAT(network_.roster({"log"}).output, HasSubstr("node1's weight changes from 1 to 2"));
}

TEST_F(Governance, NobodyIsImpersonatedAndALostKeyTakesTheRecoveryQuorum) {
  ASSERT_RAN(network_.roster({"set", "node3", "--key", make_key(file("new.key"))}));
  EXPECT_THAT(sign(0).output, HasSubstr("that member must sign first"));
  const absl::Status forced =
      network_.api(0).apply_roster(force(*node::read_proposal(network_.proposal()), {0, 1, 2})).status();
  EXPECT_THAT(std::string{forced.message()}, HasSubstr("signature of member node3"));

  network_.stop(3, SIGKILL);
  fs::rename(file("new.key"), network_.member(3).config.key);
  EXPECT_THAT(network_.roster({"lost-key", "node3", "--amend"}).output, HasSubstr("RECOVERY QUORUM of 3"));
  ASSERT_RAN(sign(0));
  ASSERT_RAN(sign(1));
  EXPECT_FALSE(network_.api(0).apply_roster(*node::read_text_file(network_.proposal())).ok());
  ASSERT_RAN(sign(2));
  ASSERT_RAN(at(0, "apply"));
  network_.configure(3, [&](node::Config& config) { config.roster = network_.edited_roster(); });
  network_.start(3);
  expect_all_logged("event=roster_changed[^\n]*node3 is declared to have LOST ITS KEY");
  ASSERT_TRUE(load_->flows());
}

TEST_F(Governance, AStaleEditUndoesNoRevocationAndItsGovernorsAreToldWhy) {
  const std::string second = make_key(file("second.key"));
  ASSERT_RAN(network_.edit_roster({"add-producer", "node2", "second", "--key", second}));
  ASSERT_TRUE(network_.publish_roster(0));
  fs::copy_file(network_.edited_roster(), file("stale.toml"));
  const auto stale = [&](std::vector<std::string> arguments) {
    arguments.insert(arguments.begin(), "roster");
    arguments.insert(arguments.end(), {"--roster", file("stale.toml"), "--proposal", file("other.toml")});
    return tallyrun(arguments);
  };

  // An honest governor signs one successor of a roster.
  network_.stop(3, SIGKILL);
  ASSERT_RAN(network_.edit_roster({"revoke-producer", "node2", "second"}));
  ASSERT_TRUE(network_.publish_roster(0));
  ASSERT_RAN(stale({"set", "node1", "--weight", "2"}));
  EXPECT_THAT(stale({"sign", "--yes", "--key", network_.governor_key(1)}).output,
              HasSubstr("another successor"));

  // A dishonest one signs two, and the node that was away starts from the other.
  ASSERT_TRUE(
      node::write_text_file(file("stale.toml"), force(*node::read_proposal(file("other.toml")), {1, 2}))
          .ok());
  network_.configure(3, [&](node::Config& config) { config.roster = file("stale.toml"); });
  network_.start(3);
  ASSERT_TRUE(all_have(3));
  for (const std::size_t member : {2, 3}) {
    const absl::Status lost =
        network_.api(member).apply_roster(*node::read_text_file(file("stale.toml"))).status();
    EXPECT_THAT(lost.ToString(), ContainsRegex("ABORTED.*can never take effect.*'second' is revoked"));
  }
  ASSERT_TRUE(load_->flows());
  const auto revoked = client::Producer::open(network_.api(2), *ledger::read_key_file(file("second.key")));
  EXPECT_TRUE(!revoked.ok() || absl::IsPermissionDenied((*revoked)->save("too late").status()));

  // Its file still holds the roster that lost.
  network_.stop(3, SIGKILL);
  network_.start(3);
  ASSERT_TRUE(all_have(3));
  ASSERT_TRUE(load_->flows());
  ASSERT_RAN(stale({"fetch", "--node", network_.member(3).config.api_listen}));
  EXPECT_THAT(stale({"log"}).output, AllOf(HasSubstr("is revoked"), testing::Not(HasSubstr("weight"))));
}

TEST_F(Governance, TwoGovernorsOfThreeWhoSignedDifferentProposalsAgreeOnOne) {
  ASSERT_RAN(network_.roster({"set", "node1", "--weight", "2"}));
  ASSERT_RAN(sign(0));
  fs::rename(network_.proposal(), file("stuck.toml"));
  ASSERT_RAN(network_.roster({"set", "node1", "--weight", "3"}));
  ASSERT_RAN(sign(1));
  const Ran refused = sign(0);
  EXPECT_NE(refused.exit_code, 0);
  EXPECT_THAT(refused.output, HasSubstr("roster replace"));

  EXPECT_THAT(network_.roster({"replace", "--amend", file("stuck.toml")}).output,
              ContainsRegex("DROPPED from [^\n]*stuck.toml: node1's weight changes from 1 to 2"));
  for (const std::size_t governor : {0, 1}) ASSERT_RAN(sign(governor));
  ASSERT_RAN(at(0, "apply"));
  ASSERT_TRUE(all_have(3));
  expect_all_logged("node1's weight changes from 1 to 3; it voids proposal");
  EXPECT_TRUE(absl::IsFailedPrecondition(
      network_.api(0).apply_roster(force(*node::read_proposal(file("stuck.toml")), {2})).status()));
}

TEST_F(Governance, AReplacedRemovalRemovesNobodyThoughAMemberThatWasAwayStartsFromIt) {
  ASSERT_RAN(network_.roster({"remove", "node1"}));
  ASSERT_RAN(sign(0));
  const std::string revived = force(*node::read_proposal(network_.proposal()), {1});
  network_.stop(3, SIGKILL);
  EXPECT_THAT(network_.roster({"replace", network_.proposal()}).output, HasSubstr("node1 is removed"));
  for (const std::size_t governor : {0, 1, 2}) ASSERT_RAN(sign(governor));
  ASSERT_RAN(at(0, "apply"));
  EXPECT_TRUE(absl::IsFailedPrecondition(network_.api(0).apply_roster(revived).status()));

  ASSERT_TRUE(node::write_text_file(file("revived.toml"), revived).ok());
  network_.configure(3, [&](node::Config& config) { config.roster = file("revived.toml"); });
  network_.start(3);
  ASSERT_TRUE(all_have(3));
  EXPECT_EQ(network_.api(3).status()->members_size(), 4);
  ASSERT_TRUE(load_->flows());
}

TEST_F(Governance, AForgottenProposalThatIsCompletedLaterRemovesNobody) {
  ASSERT_RAN(network_.roster({"remove", "node1"}));
  ASSERT_RAN(sign(2));
  const std::string revived = force(*node::read_proposal(network_.proposal()), {1});
  fs::remove(network_.proposal());
  ASSERT_RAN(network_.edit_roster({"set", "node1", "--weight", "2"}));
  ASSERT_TRUE(network_.publish_roster(0));
  ASSERT_TRUE(absl::IsAborted(network_.api(0).apply_roster(revived).status()));
  ASSERT_TRUE(all_have(2));
  EXPECT_EQ(network_.api(0).status()->members_size(), 4);
}

TEST(GovernorsFloor, LetsAStreamGoOnWhenEveryCopyOfItIsLost) {
  Network network{3};
  const auto submit = [&](const std::string& text) {
    return tallyrun({"submit", "--config", network.member(0).config_file, "--wait", "majority", text});
  };
  const std::vector<std::string> floor{"floor", "node0", "--at-end", "--node",
                                       network.member(1).config.api_listen};
  ASSERT_TRUE(network.start_all());
  EXPECT_THAT(network.roster(floor).output, HasSubstr("holds nothing"));
  network.stop(2, SIGKILL);
  ASSERT_RAN(submit("lost"));
  ASSERT_TRUE(eventually([&] { return network.roster(floor).exit_code == 0; }));
  EXPECT_THAT(network.enact_proposal().output, HasSubstr("1 more governor"));
  EXPECT_THAT(network.roster({"sign", "--yes", "--key", network.governor_key(2)}).output,
              AllOf(HasSubstr("node0's stream gets a floor after batch 1 "), HasSubstr("WARNING")));
  ASSERT_RAN(network.roster({"apply", "--node", network.member(1).config.api_listen}));

  for (const std::size_t member : {0, 1}) network.stop(member, SIGKILL);
  for (const std::size_t member : {0, 1})
    fs::remove_all(network.member(member).config.origin_log.parent_path());
  network.configure(2, [&](node::Config& config) { config.roster = network.edited_roster(); });
  ASSERT_TRUE(network.start_all());
  EXPECT_THAT(submit("kept").output, HasSubstr("saved as batch 2 of node0"));
  for (const std::size_t member : {0, 1, 2}) {
    EXPECT_THAT(network.log(member), HasSubstr("node0's stream gets a floor"));
    const Ran read = tallyrun({"tail", "--config", network.member(member).config_file, "--from", "oldest",
                               "--raw", "--count", "1"});
    EXPECT_EQ(read.output, "kept\n");
    EXPECT_EQ(read.exit_code, 0);
  }
}

TEST_F(Governance, VerifyAndDoctorFollowTheRosterInForce) {
  const std::string config = network_.member(1).config_file;
  ASSERT_RAN(tallyrun({"member", "rotate-key", "--config", config, "--proposal", network_.proposal()}));
  ASSERT_RAN(network_.enact_proposal());
  ASSERT_TRUE(network_.publish_roster(0));
  ASSERT_TRUE(load_->flows());

  for (const std::size_t member : {0, 1}) {
    const Ran doctor = tallyrun({"doctor", "--config", network_.member(member).config_file});
    EXPECT_EQ(doctor.exit_code, 0) << doctor.output;
    EXPECT_THAT(doctor.output, AllOf(HasSubstr("version 2 is in force"), HasSubstr("roster fetch")));

    network_.stop(member, SIGKILL);
    for (const fs::path& store :
         {network_.member(member).config.origin_log, network_.member(member).config.replicas})
      ASSERT_RAN(tallyrun({"verify", store}));
    network_.start(member);
    ASSERT_TRUE(load_->flows());
  }
}

}  // namespace
}  // namespace tallyrun::tests
