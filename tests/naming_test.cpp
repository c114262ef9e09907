// The commands that name a block of node3's stream in the roster.
#include <gmock/gmock.h>

#include <csignal>
#include <fstream>
#include <sstream>

#include "ledger/roster_file.h"
#include "node/proposal.h"
#include "node/roster_edits.h"
#include "rpc/convert.h"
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
  void restart_with_edited_roster(std::size_t member) {
    network_.configure(member, [&](node::Config& config) { config.roster = network_.edited_roster(); });
    network_.start(member);
  }
  // Of those in reach only node1 has that batch of node3, and its word alone does not get it past the
  // revocation.
  void bar_a_batch_at_node0() {
    network_.stop(0, SIGTERM);
    submit("majority", "confirmed");
    network_.stop(3, SIGKILL);
    change({"revoke-producer", "node3", "producer"}, 1);
    change({"remove", "node3"}, 1);
    network_.stop(2, SIGKILL);
    restart_with_edited_roster(0);
  }
  // To the copy of a node that is stopped. Returns the tip before it.
  ledger::Tip add_block_without_batches(std::size_t member) {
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
    EXPECT_EQ(
        archive->append(ledger::seal_block({id, MemberId{3}, last.incarnation}, read, {}, key, last.terms)),
        absl::OkStatus());
    EXPECT_EQ(archive->sync(store::Store::kReplicas), absl::OkStatus());
    return read;
  }
  void damage_origin_log(std::size_t member, std::string_view payload) {
    for (const auto& entry :
         std::filesystem::recursive_directory_iterator{network_.member(member).config.origin_log}) {
      if (!entry.is_regular_file()) continue;
      std::fstream file{entry.path(), std::ios::in | std::ios::out | std::ios::binary};
      const std::size_t at = (std::ostringstream{} << file.rdbuf()).view().find(payload);
      if (at != std::string_view::npos) file.seekp(static_cast<std::streamoff>(at)).put('?');
    }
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

TEST_F(Naming, DoesNotEndAStreamBeforeABatchThatIsBarredAtThatNode) {
  bar_a_batch_at_node0();
  expect_refused(0, {"close", "node3"}, "hold more of the stream: node1");
  std::filesystem::remove(network_.proposal());
  EXPECT_THAT(insist(0, {"close", "node3", "--shorten"}).output, HasSubstr("node1. That is left out"));
  insist(1, {"close", "node3", "--amend"});
  EXPECT_EQ(proposed().end->tip.next_sequence, 2);
}

TEST_F(Naming, HasNoStreamErasedUnaskedOfWhichASilentMemberMayHoldMore) {
  for (const std::size_t member : {2, 3}) network_.stop(member, SIGKILL);
  change({"remove", "node3"});
  expect_refused(0, {"close", "node3", "--trim"}, "does not hear node2, and --trim");
  std::filesystem::remove(network_.proposal());
  insist(0, {"close", "node3", "--trim", "--shorten"});
}

TEST_F(Naming, HasNoStreamErasedUnaskedOfWhichAMemberLacksAPart) {
  bar_a_batch_at_node0();
  expect_refused(1, {"close", "node3", "--trim"}, "would never get it: node0");
}

// The roster's end lies further on, and a member is silent.
TEST_F(Naming, ListsEveryLossThatOneFlagAccepts) {
  for (const std::size_t member : {2, 3}) network_.stop(member, SIGKILL);
  change({"remove", "node3"});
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
  change({"revoke-producer", "node3", "producer"});
  change({"remove", "node3"});
  const ledger::Tip elsewhere{100, 1, 2, {1}, ledger::mark_of({1})};
  for (std::vector<std::string> words : {std::vector<std::string>{"close", "node3", "--amend"},
                                         {"ratify", "node3", "producer", "--amend"},
                                         {"retire-keys", "node3", "--amend"}}) {
    SCOPED_TRACE(words[0]);
    std::filesystem::remove(network_.proposal());
    ASSERT_EQ(network_.roster({"propose"}).exit_code, 0);
    ledger::Roster draft = node::read_proposal(network_.proposal()).value();
    ledger::Member& member = draft.former_members.at(0);
    if (words[0] == "close") member.end = {elsewhere};
    member.producers.at(0).ratified = elsewhere;
    member.retired_keys = {{ledger::SigningKey{ledger::Seed{1}}.public_key(), elsewhere}};
    ASSERT_EQ(node::write_proposal(network_.proposal(), draft), absl::OkStatus());

    expect_refused(0, words, "it is of another history");
    words.emplace_back("--shorten");
    insist(0, words);
  }
}

// Its members have the same names and numbers, and its roster has the same version.
TEST_F(Naming, TakesNoBlockFromANodeOfAnotherNetwork) {
  Network other{4};
  other.start(0);
  change({"revoke-producer", "node3", "producer"});
  for (std::vector<std::string> words : {std::vector<std::string>{"ratify", "node3", "producer"},
                                         {"close", "node3"},
                                         {"release", "node3"},
                                         {"retire-keys", "node3"}}) {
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
TEST_F(Naming, MovesNoRetirementOnToAHistoryThatTheOthersDoNotHave) {
  submit("all", "one");
  network_.stop(0, SIGTERM);
  submit("majority", "two");
  network_.stop(3, SIGKILL);
  add_block_without_batches(0);
  ASSERT_EQ(network_.roster({"propose"}).exit_code, 0);
  ledger::Roster draft = node::read_proposal(network_.proposal()).value();
  draft.members[3].retired_keys = {{ledger::SigningKey{ledger::Seed{1}}.public_key()}};
  ASSERT_EQ(node::write_proposal(network_.proposal(), draft), absl::OkStatus());
  network_.start(0);

  expect_refused(0, {"retire-keys", "node3", "--amend"}, "another history");
  ASSERT_TRUE(eventually([&] { return network_.api(0).status()->members(3).forked(); }));
  expect_refused(0, {"ratify", "node3", "producer", "--amend"}, "has forked");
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

TEST_F(Naming, RatifiesNothingUnaskedAtANodeThatHearsNoMajority) {
  submit("all", "one");
  change({"revoke-producer", "node3", "producer"});
  for (const std::size_t member : {2, 3}) network_.stop(member, SIGKILL);
  expect_refused(0, {"ratify", "node3", "producer"}, "wait for a majority");
  std::filesystem::remove(network_.proposal());
  insist(0, {"ratify", "node3", "producer", "--shorten"});
}

// The end is proposed after the second of three batches. All members have the one that is damaged at node3,
// but none would send it to a member that is removed.
class DamagedOwnCopy : public Naming {
 protected:
  void expel_with_damage_in(std::string_view payload) {
    submit("all", "the early batch");
    submit("all", "the batch at the end");
    const ledger::Tip early = rpc::from_message(network_.api(3).status()->members(3).tip()).value();
    submit("all", "last");
    network_.stop(3, SIGTERM);
    damage_origin_log(3, payload);
    change({"remove", "node3"});
    propose_end(early);
    restart_with_edited_roster(3);
    ASSERT_TRUE(eventually([&] {
      const absl::StatusOr<v1::NodeStatus> status = network_.api(3).status();
      return status.ok() && status->former_members(0).damaged_bytes() > 0;
    }));
  }
};

TEST_F(DamagedOwnCopy, MovesAnEndOnIfTheGovernorsInsist) {
  ASSERT_NO_FATAL_FAILURE(expel_with_damage_in("the early batch"));
  expect_refused(3, {"close", "node3", "--amend"}, "is damaged");
  insist(3, {"close", "node3", "--amend", "--shorten"}, "may have less");
  EXPECT_EQ(proposed().end->tip.next_sequence, 4);
}

TEST_F(DamagedOwnCopy, MovesAnEndOnFromTheVeryBlockThatIsDamagedButNotFromAnotherHistory) {
  ASSERT_NO_FATAL_FAILURE(expel_with_damage_in("the batch at the end"));
  ledger::Tip elsewhere = proposed().end->tip;
  insist(3, {"close", "node3", "--amend", "--shorten"}, "does not go on from batch 2");
  EXPECT_EQ(proposed().end->tip.next_sequence, 4);

  elsewhere.hash = {1};
  elsewhere.mark = ledger::mark_of(elsewhere.hash);
  std::filesystem::remove(network_.proposal());
  propose_end(elsewhere);
  expect_refused(3, {"close", "node3", "--amend", "--shorten"}, "it is of another history");
}

// The governors have retired node3's first key before the batch that it signed.
class DisputedCopy : public Naming {
 protected:
  void SetUp() override {
    Naming::SetUp();
    submit("all", "one");
    const std::string config = network_.member(3).config_file;
    ASSERT_EQ(
        tallyrun({"member", "rotate-key", "--config", config, "--proposal", network_.proposal()}).exit_code,
        0);
    enact();
    ASSERT_EQ(network_.roster({"propose"}).exit_code, 0);
    ledger::Roster draft = node::read_proposal(network_.proposal()).value();
    ASSERT_EQ(node::retire_keys(draft, MemberId{3}, {}), absl::OkStatus());
    ASSERT_EQ(node::write_proposal(network_.proposal(), draft), absl::OkStatus());
    enact();
    ASSERT_TRUE(eventually([&] { return network_.api(0).status()->members(3).disputed(); }));
  }
  void enact() {
    ASSERT_EQ(network_.enact_proposal().exit_code, 0);
    ASSERT_TRUE(network_.publish_roster(0));
  }
};

TEST_F(DisputedCopy, EndsNoStreamUnlessTheGovernorsInsist) {
  change({"remove", "node3"});
  expect_refused(0, {"close", "node3"}, "is disputed");
  std::filesystem::remove(network_.proposal());
  EXPECT_THAT(insist(0, {"close", "node3", "--shorten"}).output, HasSubstr("is disputed"));
}

TEST_F(DisputedCopy, ReleasesNoMember) {
  change({"leave", "node3"});
  expect_refused(0, {"release", "node3"}, "takes `roster remove`");
}

TEST_F(DisputedCopy, StillMovesTheRetirementOn) {
  insist(0, {"retire-keys", "node3"});
  EXPECT_EQ(proposed().retired_keys.at(0).last.next_sequence, 2);
}

// The rival may have let node3 go on saving.
TEST_F(Naming, TakesNoBlockBesideAConflictUnlessTheGovernorsInsist) {
  ASSERT_EQ(network_.roster({"set", "node0", "--weight", "2"}).exit_code, 0);
  ledger::Roster rival = node::read_proposal(network_.proposal()).value();
  std::filesystem::remove(network_.proposal());
  ASSERT_EQ(network_.roster({"revoke-producer", "node3", "producer"}).exit_code, 0);
  change({"remove", "node3", "--amend"});
  for (const std::size_t governor : {0, 1})
    rival.sign(ledger::read_key_file(network_.governor_key(governor)).value());
  ASSERT_FALSE(network_.api(0).apply_roster(ledger::to_toml(rival)).ok());
  ASSERT_TRUE(eventually([&] { return network_.api(0).status()->roster_conflict(); }));

  expect_refused(0, {"close", "node3", "--trim"}, "a rival roster");
  expect_refused(0, {"ratify", "node3", "producer"}, "a rival roster");
  EXPECT_THAT(insist(0, {"close", "node3", "--shorten"}).output, HasSubstr("a rival roster"));
}

// No member could trace the way back from that block, so the one before it would not pass either.
TEST_F(Naming, RatifiesNoBlockBeyondTheEnd) {
  submit("all", "one");
  network_.stop(0, SIGTERM);
  submit("majority", "two");
  for (const std::size_t member : {1, 2}) network_.stop(member, SIGTERM);
  ASSERT_EQ(network_.edit_roster({"revoke-producer", "node3", "producer"}).exit_code, 0);
  ASSERT_EQ(network_.edit_roster({"remove", "node3"}).exit_code, 0);
  ASSERT_TRUE(network_.publish_roster(3));
  restart_with_edited_roster(0);
  absl::StatusOr<v1::NodeStatus> status;
  ASSERT_TRUE(eventually([&] { return (status = network_.api(0).status()).ok(); }));
  const ledger::Tip end = rpc::from_message(status->former_members(0).tip()).value();
  propose_end(end);

  expect_refused(3, {"ratify", "node3", "producer", "--amend"}, "beyond the stream's end");
  insist(3, {"ratify", "node3", "producer", "--amend", "--shorten"});
  EXPECT_EQ(proposed().producers.at(0).ratified, end);
}

TEST_F(Naming, NamesTheLastBlockWithBatchesIfAHostileOriginHasSignedOneWithout) {
  submit("all", "one");
  network_.stop(3, SIGKILL);
  change({"remove", "node3"});
  network_.stop(0, SIGTERM);
  const ledger::Tip read = add_block_without_batches(0);
  network_.start(0);

  insist(0, {"close", "node3"});
  EXPECT_EQ(proposed().end->tip.height, read.height + 1);
  EXPECT_EQ(proposed().end->position(), ledger::Position::at(read));
}

}  // namespace
}  // namespace tallyrun::tests
