// The governors' commands, as far as they need no running node.
#include <gmock/gmock.h>

#include "ledger/hex.h"
#include "ledger/roster_file.h"
#include "node/proposal.h"
#include "node/roster_edits.h"
#include "node/text_file.h"
#include "tests/network.h"

namespace tallyrun::tests {
namespace {

namespace fs = std::filesystem;
using testing::AllOf;
using testing::ContainsRegex;
using testing::HasSubstr;
using testing::Not;

class Proposals : public testing::Test {
 protected:
  fs::path file(const std::string& name) const { return network_.directory() / name; }
  std::string run(const std::vector<std::string>& arguments, int exit_code = 0) {
    const Ran ran = network_.roster(arguments);
    EXPECT_EQ(ran.exit_code, exit_code) << ran.output;
    return ran.output;
  }
  std::string sign(std::size_t governor, int exit_code = 0) {
    return run({"sign", "--yes", "--key", network_.governor_key(governor)}, exit_code);
  }
  ledger::Roster proposal() const { return node::read_proposal(network_.proposal()).value(); }

  Network network_{5};
};

TEST_F(Proposals, OneThatIsLeftOverAbsorbsNoCommandUnasked) {
  run({"remove", "node1"});
  const ledger::Digest before = proposal().digest();
  EXPECT_THAT(run({"set", "node2", "--weight", "2"}, 1), HasSubstr("--amend"));
  EXPECT_EQ(proposal().digest(), before);
  EXPECT_THAT(run({"set", "node2", "--weight", "2", "--amend"}),
              AllOf(HasSubstr("node1 is removed"), HasSubstr("node2's weight")));
}

TEST_F(Proposals, RemoveOnlyOneMemberAlsoIfEditedByHand) {
  run({"remove", "node1"});
  EXPECT_THAT(run({"remove", "node2", "--amend"}, 1), HasSubstr("but no more"));

  ledger::Roster edited = proposal();
  ASSERT_EQ(node::remove_member(edited, "node3"), absl::OkStatus());
  ASSERT_EQ(node::write_text_file(network_.proposal(), ledger::to_toml(edited)), absl::OkStatus());
  EXPECT_THAT(sign(0, 1), HasSubstr("but no more"));

  // What an earlier release has signed stays in force, and the refusal has spent no signature.
  fs::remove(network_.proposal());
  run({"remove", "node1"});
  sign(0);
  fs::remove(network_.proposal());
  for (const std::size_t governor : {0, 1})
    edited.sign(ledger::read_key_file(network_.governor_key(governor)).value());
  ASSERT_EQ(node::write_text_file(network_.edited_roster(), ledger::to_toml(edited)), absl::OkStatus());
  run({"remove", "node2"});
}

TEST_F(Proposals, TheLostKeyOfAMemberThatJoinsAnewIsItsFormerSelfs) {
  ASSERT_EQ(network_.edit_roster({"remove", "node3"}).exit_code, 0);
  ASSERT_EQ(
      tallyrun({"member", "create", file("anew"), "--name", "node3", "--address", "127.0.0.1:1"}).exit_code,
      0);
  run({"add", file("anew") / "entry.toml"});
  EXPECT_THAT(run({"lost-key", "node3", "--amend"}), HasSubstr("node3#3 is declared"));
  run({"lost-key", "node3#3", "--amend"});
  sign(0);
}

TEST_F(Proposals, OneThatIsAmendedAfterASignatureVoidsWhatWasSigned) {
  run({"set", "node1", "--weight", "2"});
  sign(0);
  const ledger::Digest first = proposal().digest();
  run({"set", "node1", "--weight", "3", "--amend"});
  EXPECT_THAT(proposal().replaces, testing::ElementsAre(first));
  sign(0);
  EXPECT_THAT(sign(1), HasSubstr("ready"));
}

TEST_F(Proposals, AGovernorSignsAReplacementOnlyIfItVoidsAllThatTheGovernorSigned) {
  run({"remove", "node1"});
  sign(0);
  const std::string lost = ledger::to_hex(proposal().digest());
  fs::remove(network_.proposal());
  run({"remove", "node2"});
  sign(1);
  run({"replace", network_.proposal()});
  EXPECT_THAT(sign(0, 1), HasSubstr("roster replace --amend " + lost));
  run({"replace", "--amend", lost});
  sign(0);
}

TEST_F(Proposals, AnOutdatedOneIsNotSigned) {
  run({"remove", "node1"});
  fs::rename(network_.proposal(), file("old.toml"));
  ASSERT_EQ(network_.edit_roster({"set", "node2", "--weight", "2"}).exit_code, 0);
  fs::rename(file("old.toml"), network_.proposal());
  EXPECT_THAT(sign(2, 1), HasSubstr("outdated"));
  EXPECT_THAT(run({"review"}, 1), HasSubstr("outdated"));
  EXPECT_TRUE(proposal().signatures.empty());
}

TEST_F(Proposals, AreShownBeforeTheSignerIsAsked) {
  run({"remove", "node1"});
  const auto answer = [&](const std::string& word) {
    fs::remove(file("output"));
    node::Process{{"/bin/sh", "-c", R"(echo $0 | "$@")", word, TALLYRUN_PROGRAM, "roster", "sign",
                   "--proposal", network_.proposal(), "--key", network_.governor_key(0)},
                  file("output")}
        .wait();
    return node::read_text_file(file("output")).value();
  };
  EXPECT_THAT(answer("no"), ContainsRegex("node1 is removed.*Sign this.*nothing is signed"));
  EXPECT_TRUE(proposal().signatures.empty());
  EXPECT_FALSE(fs::exists(network_.governor_key(0).string() + ".signed"));
  EXPECT_THAT(answer("yes"), ContainsRegex("node1 is removed.*Sign this.*Signed by a"));
}

TEST_F(Proposals, AShorterRetentionDrawsAWarning) {
  EXPECT_THAT(run({"set-retention", "48 h"}), Not(HasSubstr("WARNING")));
  EXPECT_THAT(run({"set-retention", "0 ms", "--amend"}), ContainsRegex("WARNING: [^\n]*AT ONCE"));
  EXPECT_THAT(tallyrun({"init", file("other"), "--retention", "0 ms"}).output, HasSubstr("WARNING"));
}

TEST_F(Proposals, ChangeWhoVotesButLeaveFour) {
  EXPECT_THAT(run({"set", "node0", "--voter", "no"}), HasSubstr("node0 does not vote"));
  EXPECT_THAT(run({"set", "node1", "--voter", "no", "--amend"}, 1), HasSubstr("from 4 to 5 voters"));
  run({"remove", "node4", "--amend"});
  EXPECT_EQ(proposal().voters().size(), 4);
}

}  // namespace
}  // namespace tallyrun::tests
