// The commands that name a block of node3's stream in the roster.
#include <gmock/gmock.h>

#include <csignal>

#include "ledger/roster_file.h"
#include "ledger/test_votes.h"
#include "node/proposal.h"
#include "store/archive.h"
#include "tests/network.h"

namespace tallyrun::tests {
namespace {

using testing::HasSubstr;

class Naming : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(network_.start_all()); }

  void submit(const std::string& level, const std::string& payload) {
    const Ran ran =
        tallyrun({"submit", "--config", network_.member(3).config_file, "--wait", level, payload});
    ASSERT_EQ(ran.exit_code, 0) << ran.output;
  }
  void change(const std::vector<std::string>& words, std::size_t through = 0) {
    ASSERT_EQ(network_.edit_roster(words).exit_code, 0);
    ASSERT_TRUE(network_.publish_roster(through));
  }
  void change_as_committed(const std::vector<std::string>& words, std::size_t through = 0) {
    ASSERT_EQ(network_.edit_roster(words).exit_code, 0);
    network_.commit_roster();
    ASSERT_TRUE(network_.publish_roster(through));
  }
  // Until it is done or says that, since a node that is catching up refuses for that reason.
  Ran insist(std::size_t node, std::vector<std::string> words, const std::string& refusal = "\a") {
    words.insert(words.end(), {"--node", network_.member(node).config.api_listen});
    Ran ran;
    EXPECT_TRUE(eventually([&] {
      ran = network_.roster(words);
      return ran.exit_code == 0 || ran.output.find(refusal) != std::string::npos;
    })) << ran.output;
    return ran;
  }
  void expect_refused(std::size_t node, const std::vector<std::string>& words, const std::string& refusal) {
    const Ran ran = insist(node, words, refusal);
    EXPECT_NE(ran.exit_code, 0) << ran.output;
  }
  // node0 refuses the last block of node1's copy, and node2 is down, so the voters cannot end the stream.
  void expel_while_node1_has_more() {
    submit("all", "one");
    network_.stop(3, SIGKILL);
    network_.stop(1, SIGTERM);
    add_block_without_batches(1, /*is_valid=*/false);
    network_.start(1);
    ASSERT_TRUE(network_.becomes_ready(1));
    network_.stop(2, SIGTERM);
    change_as_committed({"remove", "node3"});
  }
  // To the copy of a node that is stopped. Returns the tip before it.
  ledger::Tip add_block_without_batches(std::size_t member, bool is_valid = true) {
    const node::Config& config = network_.member(member).config;
    const ledger::NetworkId id = ledger::read_roster_file(config.roster)->network;
    auto archive = store::Archive::open(store::posix_file_system(), {.owner = {id, member_at(member)},
                                                                     .origin_directory = config.origin_log,
                                                                     .replica_directory = config.replicas})
                       .value();
    const ledger::Tip read = archive->extent(MemberId{3}).end;
    const ledger::BlockHeader last = archive->read_block(MemberId{3}, read.height)->header;
    const ledger::SigningKey key =
        ledger::read_key_file(network_.directory() / "node3" / "member.key").value();
    EXPECT_EQ(archive->append(ledger::seal_block({id, MemberId{3}, last.incarnation}, read, {}, key,
                                                 is_valid ? last.terms : ledger::Terms{})),
              absl::OkStatus());
    EXPECT_EQ(archive->sync(store::Store::kReplicas), absl::OkStatus());
    return read;
  }
  void propose_end(const ledger::Tip& end) {
    ASSERT_EQ(network_.roster({"propose"}).exit_code, 0);
    ledger::Roster draft = node::read_proposal(network_.proposal()).value();
    draft.former_members.at(0).end = {end};
    ASSERT_EQ(node::write_proposal(network_.proposal(), draft), absl::OkStatus());
  }
  ledger::Member proposed() const {
    return *node::read_proposal(network_.proposal()).value().find_present_or_former(MemberId{3});
  }

  Network network_{4};
};

TEST_F(Naming, DoesNotEndAStreamBeforeABlockThatIsRefusedAtThatNode) {
  expel_while_node1_has_more();
  expect_refused(0, {"close", "node3"}, "hold more of the stream: node1");
  std::filesystem::remove(network_.proposal());
  EXPECT_THAT(insist(0, {"close", "node3", "--shorten"}).output, HasSubstr("node1. That is left out"));
}

TEST_F(Naming, EndsAStreamInTheVotersPlaceOnlyWithTheRecoveryQuorum) {
  expel_while_node1_has_more();
  EXPECT_THAT(insist(0, {"close", "node3", "--shorten"}).output, HasSubstr("the voters have not ended"));
  EXPECT_THAT(network_.enact_proposal().output, HasSubstr("1 more governor"));
  ASSERT_EQ(network_.roster({"sign", "--yes", "--key", network_.governor_key(2)}).exit_code, 0);
  ASSERT_EQ(insist(0, {"apply"}).exit_code, 0);
  network_.start(2);
  ASSERT_TRUE(network_.becomes_ready(2));
  EXPECT_THAT(tallyrun({"tail", "--config", network_.member(2).config_file, "--origin", "node3"}).output,
              testing::AllOf(HasSubstr("one"), HasSubstr("ended before batch 2")));
}

TEST_F(Naming, HasNoStreamErasedUnaskedOfWhichASilentMemberMayHoldMore) {
  for (const std::size_t member : {2, 3}) network_.stop(member, SIGKILL);
  change_as_committed({"remove", "node3"});
  expect_refused(0, {"close", "node3", "--trim"}, "does not hear node2, and --trim");
  std::filesystem::remove(network_.proposal());
  insist(0, {"close", "node3", "--trim", "--shorten"});
}

TEST_F(Naming, HasNoStreamErasedUnaskedOfWhichAMemberLacksAPart) {
  expel_while_node1_has_more();
  // The silence of node2 is refused too, so the exit code alone would pass a mere warning of this loss.
  const Ran refused = insist(1, {"close", "node3", "--trim"}, "would never get it: node0");
  EXPECT_NE(refused.exit_code, 0);
  const auto warns = testing::ContainsRegex("WARNING[^\n]*would never get it: node0");
  EXPECT_THAT(refused.output, testing::Not(warns));
  EXPECT_THAT(insist(1, {"close", "node3", "--trim", "--shorten"}).output, warns);
}

// The roster's end lies further on, and a member is silent.
TEST_F(Naming, ListsEveryLossThatOneFlagAccepts) {
  for (const std::size_t member : {2, 3}) network_.stop(member, SIGKILL);
  change_as_committed({"remove", "node3"});
  propose_end({100, 1, 2, {1}, ledger::mark_of({1})});
  const auto both = testing::AllOf(HasSubstr("erase for good"), HasSubstr("closed at a later point"));
  const Ran refused = insist(0, {"close", "node3", "--amend", "--trim"}, "erase for good");
  EXPECT_NE(refused.exit_code, 0);
  EXPECT_THAT(refused.output, both);
  EXPECT_THAT(insist(0, {"close", "node3", "--amend", "--trim", "--shorten"}).output, both);
}

TEST_F(Naming, DoesNotMoveANamedBlockToAnotherHistory) {
  submit("all", "one");
  submit("all", "two");
  network_.stop(3, SIGKILL);
  change({"remove", "node3"});
  propose_end({100, 1, 2, {1}, ledger::mark_of({1})});
  expect_refused(0, {"close", "node3", "--amend"}, "it is of another history");
  insist(0, {"close", "node3", "--amend", "--shorten"});
}

// Its members have the same names and numbers, and its roster has the same version.
TEST_F(Naming, TakesNoBlockFromANodeOfAnotherNetwork) {
  Network other{4};
  other.start(0);
  change({"revoke-producer", "node3", "producer"});
  for (std::vector<std::string> words :
       {std::vector<std::string>{"close", "node3"}, {"release", "node3"}, {"retire-keys", "node3"}}) {
    ASSERT_TRUE(eventually([&] { return other.api(0).status().ok(); }));
    words.insert(words.end(), {"--node", other.member(0).config.api_listen});
    EXPECT_THAT(network_.roster(words).output, HasSubstr("belongs to another network")) << words[0];
  }
}

// Under the roster that the node follows, node3 is still a member, and goes on saving.
TEST_F(Naming, DoesNotEndAStreamAtANodeThatFollowsARival) {
  ASSERT_EQ(network_.roster({"remove", "node3"}).exit_code, 0);
  ledger::Roster rival = node::read_proposal(network_.proposal()).value();
  std::filesystem::remove(network_.proposal());
  change({"set", "node0", "--weight", "2"});
  for (const std::size_t governor : {0, 1})
    rival.sign(ledger::read_key_file(network_.governor_key(governor)).value());
  ASSERT_EQ(node::write_proposal(network_.edited_roster(), rival), absl::OkStatus());

  expect_refused(0, {"close", "node3"}, "follows a rival");
}

// The copy of node0 gets a block that the others' copies contradict.
TEST_F(Naming, PutsNoFloorOnAHistoryThatTheOthersDoNotHave) {
  submit("all", "one");
  network_.stop(0, SIGTERM);
  submit("majority", "two");
  network_.stop(3, SIGKILL);
  add_block_without_batches(0);
  network_.start(0);
  ASSERT_TRUE(eventually([&] {
    const absl::StatusOr<v1::NodeStatus> status = network_.api(1).status();
    return status.ok() && status->members(3).forked();
  }));

  expect_refused(1, {"floor", "node3"}, "has forked");
  std::filesystem::remove(network_.proposal());
  EXPECT_THAT(insist(1, {"floor", "node3", "--shorten"}).output, HasSubstr("WARNING"));
}

TEST_F(Naming, PutsNoFloorUnaskedAtAnEndThatOnlyTheOriginHas) {
  network_.stop(0, SIGTERM);
  submit("majority", "one");
  for (const std::size_t member : {1, 2}) network_.stop(member, SIGKILL);
  ASSERT_TRUE(eventually([&] { return !network_.api(3).status()->ready(); }));

  expect_refused(3, {"floor", "node3"}, "tallyrun resubmit");
  std::filesystem::remove(network_.proposal());
  insist(3, {"floor", "node3", "--shorten"});
}

TEST_F(Naming, NamesTheLastBlockWithBatchesIfAHostileOriginHasSignedOneWithout) {
  submit("all", "one");
  network_.stop(3, SIGKILL);
  network_.stop(0, SIGTERM);
  const ledger::Tip read = add_block_without_batches(0);
  network_.start(0);
  ASSERT_TRUE(network_.becomes_ready(0));
  change({"remove", "node3"});

  insist(0, {"close", "node3"});
  EXPECT_EQ(proposed().end->tip.height, read.height + 1);
  EXPECT_EQ(proposed().end->position(), ledger::Position::at(read));
}

TEST_F(Naming, TakesNoBlockBesideAConflictUnlessTheGovernorsInsist) {
  ASSERT_EQ(network_.roster({"set", "node0", "--weight", "2"}).exit_code, 0);
  ledger::Roster rival = node::read_proposal(network_.proposal()).value();
  std::filesystem::remove(network_.proposal());
  ASSERT_EQ(network_.roster({"revoke-producer", "node3", "producer"}).exit_code, 0);
  change({"remove", "node3", "--amend"});
  for (const std::size_t governor : {0, 1})
    rival.sign(ledger::read_key_file(network_.governor_key(governor)).value());
  rival.commit = endorse(*rival.parent.roster, rival.digest(), [&](const ledger::Member& liar) {
    return ledger::read_key_file(network_.member(index_of(liar.id)).config.key).value();
  });
  ASSERT_FALSE(network_.api(0).apply_roster(ledger::to_toml(rival)).ok());
  ASSERT_TRUE(eventually([&] { return network_.api(0).status()->roster_conflict(); }));

  expect_refused(0, {"close", "node3", "--trim"}, "a rival roster");
  EXPECT_THAT(insist(0, {"close", "node3", "--shorten"}).output, HasSubstr("a rival roster"));
}

}  // namespace
}  // namespace tallyrun::tests
