#include "ledger/roster_chain.h"

#include <gmock/gmock.h>
#include <malloc.h>

#include "ledger/checkpoint.h"
#include "ledger/governance.h"
#include "ledger/roster_changes.h"
#include "ledger/roster_codec.h"
#include "ledger/roster_file.h"
#include "ledger/test_votes.h"

namespace tallyrun::ledger {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;
using Shared = std::shared_ptr<const Roster>;
using Edit = std::function<void(Roster&)>;
using Signers = std::vector<std::string>;

SigningKey key_of(const std::string& name) { return SigningKey{sha256(as_bytes(name))}; }
PublicKey public_key(const std::string& name) { return key_of(name).public_key(); }

Member member(std::size_t id, const std::string& name, const std::string& key) {
  return {member_at(id),     name,
          "host:7400",       1,
          {public_key(key)}, {{ProducerId{0}, "desk", public_key(key + "/0")}}};
}

Shared signed_by(Roster roster, const Signers& signers) {
  for (const std::string& signer : signers) roster.sign(key_of(signer));
  return std::make_shared<const Roster>(std::move(roster));
}

const Signers kQuorum{"a", "b", "c"}, kRecoveryQuorum{"a", "b", "c", "d"};

Shared founded(std::size_t members = 3) {
  std::vector<Governor> governors;
  for (const char* name : {"a", "b", "c", "d", "e"}) governors.push_back({name, public_key(name)});
  Roster roster{.network = {5}, .governance = with_default_quorums(governors)};
  for (std::size_t id = 0; id < members; ++id)
    roster.members.push_back(member(id, "m" + std::to_string(id), "m" + std::to_string(id)));
  roster.fit_voters();
  return signed_by(roster, kQuorum);
}

Shared child(const Shared& parent, const Edit& edit, const Signers& signers = kQuorum) {
  Roster roster = child_of(parent);
  edit(roster);
  return signed_by(roster, signers);
}

// Judged as a peer would judge it, from its bytes.
bool passes(const Shared& parent, const Edit& edit, const Signers& signers = kQuorum) {
  return parse_roster(encode(*child(parent, edit, signers))).ok();
}

void reweigh(Roster& roster) { roster.members[0].weight += 1; }
void rotate(Roster& roster) {
  roster.members[0].keys.insert(roster.members[0].keys.begin(), public_key("next"));
}
Tip tip_at(std::uint64_t height) { return {200 * height, height, height + 1, Digest{1}, 1}; }
void retire(Roster& roster) {
  roster.members[0].retired_keys = {{roster.members[0].keys.back(), tip_at(7)}};
  roster.members[0].keys.pop_back();
}
void revoke(Roster& roster) { roster.members[0].producers[0].revoked_in = roster.version; }
void remove_last(Roster& roster) {
  roster.former_members.push_back(roster.members.back());
  roster.members.pop_back();
}

TEST(Governance, EndsAStreamInTheVotersPlaceOnlyByTheRecoveryQuorumEvenBeforeAnyVote) {
  const auto remove_and_close = [](Roster& it) { remove_last(it), it.former_members[0].end.emplace(); };
  EXPECT_FALSE(passes(founded(), remove_and_close));
  EXPECT_TRUE(passes(founded(), remove_and_close, kRecoveryQuorum));
}

TEST(Governance, SetsAFloorOnlyByTheRecoveryQuorumAndOnlyOfThatStream) {
  const auto floor_of = [](std::size_t origin) -> Edit {
    return [=](Roster& it) { it.members[1].floor = encode(Checkpoint{.origin = member_at(origin)}); };
  };
  EXPECT_FALSE(passes(founded(), floor_of(1)));
  EXPECT_FALSE(passes(founded(), floor_of(2), kRecoveryQuorum));
  EXPECT_TRUE(passes(founded(), floor_of(1), kRecoveryQuorum));

  const Shared with_floor = child(founded(), floor_of(1), kRecoveryQuorum);
  EXPECT_TRUE(passes(with_floor, reweigh));
  EXPECT_FALSE(passes(with_floor, [](Roster& it) { it.members[1].floor.clear(); }));
}

TEST(Governance, RatifiesOnlyARevokedProducerAndNeverTakesThatBack) {
  const auto ratify = [](std::uint64_t height) -> Edit {
    return [=](Roster& it) { it.members[0].producers[0].ratified = tip_at(height); };
  };
  EXPECT_FALSE(passes(founded(), ratify(7)));
  const Shared ratified = child(child(founded(), revoke), ratify(7));
  EXPECT_TRUE(passes(ratified, ratify(8)));
  EXPECT_TRUE(passes(ratified, ratify(6))) << "block 7 may be lost";
  EXPECT_FALSE(passes(ratified, [](Roster& it) { it.members[0].producers[0].ratified = {}; }));
}

TEST(Governance, NeedsOverHalfOfTheGovernors) {
  const Shared first = founded();
  EXPECT_TRUE(passes(first, reweigh, {"a", "c", "e"}));
  EXPECT_FALSE(passes(first, reweigh, {"a", "b"}));
  EXPECT_FALSE(passes(first, reweigh, {"a", "b", "m0"}));
  EXPECT_FALSE(passes(first, reweigh, {"a", "b", "c", "stranger"}));
  EXPECT_FALSE(passes(
      first, [](Roster& it) { it.governance.quorum = 2; }, kRecoveryQuorum));
  EXPECT_FALSE(passes(
      first, [](Roster& it) { it.governance.recovery_quorum = 3; }, kRecoveryQuorum));
  EXPECT_FALSE(passes(
      first, [](Roster& it) { it.governance.governors[1].key = public_key("a"); }, kRecoveryQuorum));
}

TEST(Governance, LetsNobodyNewSignInAMembersNameWithoutThatMember) {
  const Shared first = founded();
  const std::vector<Edit> edits{
      rotate, [](Roster& it) { it.members[0].keys.push_back(public_key("thief")); },
      [](Roster& it) {
        it.members[0].retired_keys = {{public_key("thief"), tip_at(1000)}};
      },
      [](Roster& it) {
        it.members[0].producers.push_back({ProducerId{1}, "", public_key("thief"), 2});
      },
      [](Roster& it) {
        it.former_members = {it.members[0]};
        it.members[0] = member(3, "m0", "thief");
      }};
  for (const Edit& edit : edits) {
    EXPECT_FALSE(passes(first, edit, {"a", "b", "c", "d", "e", "m1"}));
    EXPECT_TRUE(passes(first, edit, {"a", "b", "c", "m0"}));
  }
  EXPECT_FALSE(passes(first, [](Roster& it) { std::swap(it.members[0].name, it.members[1].name); }));

  const Shared retired = child(child(first, rotate, {"a", "b", "c", "m0"}), retire);
  const Edit raise = [](Roster& it) { ++it.members[0].retired_keys[0].last.height; };
  EXPECT_FALSE(passes(retired, raise, {"a", "b", "c", "m0"}));
  EXPECT_TRUE(passes(retired, raise, {"a", "b", "c", "next"}));
  EXPECT_FALSE(passes(retired, [](Roster& it) { it.members[0].retired_keys[0].last.hash = {2}; }));
}

TEST(Governance, RevokesAndRemovesWithoutTheMember) {
  const Shared first = founded();
  EXPECT_TRUE(passes(first, revoke));
  EXPECT_TRUE(passes(first, remove_last));
  EXPECT_TRUE(passes(child(first, rotate, {"a", "b", "c", "m0"}), retire));
}

TEST(Governance, ReplacesALostKeyOnlyOpenlyAndWithTheRecoveryQuorum) {
  const Shared first = founded();
  const auto replace = [](MemberId declared) {
    return [=](Roster& it) {
      rotate(it);
      it.lost_keys = {declared};
    };
  };
  EXPECT_FALSE(passes(first, replace(MemberId{0}), kQuorum));
  EXPECT_FALSE(passes(first, replace(MemberId{1}), kRecoveryQuorum));
  EXPECT_TRUE(passes(first, replace(MemberId{0}), kRecoveryQuorum));
}

TEST(Governance, ChangesOnlyByTheRecoveryQuorumOrByAllMembers) {
  const Shared first = founded();
  const Edit appoint = [](Roster& it) { it.governance = with_default_quorums({{"z", public_key("z")}}); };
  EXPECT_FALSE(passes(first, appoint, {"a", "b", "c", "z"}));
  EXPECT_FALSE(passes(first, appoint, {"m0", "m1", "z"}));
  EXPECT_TRUE(passes(first, appoint, {"m0", "m1", "m2"}));
  const Shared second = child(first, appoint, kRecoveryQuorum);
  EXPECT_FALSE(passes(second, reweigh, kRecoveryQuorum));
  EXPECT_TRUE(passes(second, reweigh, {"z"}));
}

TEST(RosterChain, IsRefusedIfAnyStepIs) {
  const Shared first = founded();
  const Shared hidden = child(child(first, rotate), reweigh);
  EXPECT_TRUE(check_step(*hidden).ok());
  EXPECT_FALSE(check_chain(*hidden, *first).ok());
  EXPECT_FALSE(parse_roster(encode(*hidden), first).ok());
  EXPECT_THAT(std::string{parse_roster_toml(to_toml(*hidden), "").status().message()},
              HasSubstr("member m0"));
}

TEST(RosterChain, BindsEachRosterToItsParent) {
  const Shared first = founded();
  Roster grafted = *child(child(first, reweigh), reweigh);
  grafted.parent.roster = child(first, [](Roster&) {});
  EXPECT_FALSE(check_step(grafted).ok());
  EXPECT_FALSE(parse_roster(encode(grafted)).ok());
}

TEST(RosterChain, TravelsAsTheStepsThatTheReaderLacks) {
  const Shared first = founded(1000), second = child(first, remove_last), third = child(second, revoke);
  EXPECT_LT(encode_step(*third).size(), 600);
  EXPECT_EQ(*parse_roster(encode_step(*third), second).value(), *third);
  EXPECT_TRUE(absl::IsNotFound(parse_roster(encode_step(*third), first).status()));
  EXPECT_EQ(*parse_roster_toml(to_toml(*third), "").value().parent.roster, *second);
}

TEST(RosterChain, KeepsEveryIdTakenAndNoMemberComesBack) {
  const Shared first = founded(), second = child(first, remove_last);
  EXPECT_FALSE(passes(first, [](Roster& it) { it.members[2].id = MemberId{3}; }, {"a", "b", "c", "m2"}));
  EXPECT_FALSE(check_step(*child(second, [](Roster& it) { it.former_members.clear(); })).ok());
  EXPECT_FALSE(
      passes(second, [](Roster& it) { it.members.push_back(std::exchange(it.former_members, {})[0]); }));
}

TEST(RosterChain, NeverReturnsToAKeyThoughItWasForgotten) {
  const Signers signers{"a", "b", "c", "next"};
  const Shared forgotten = child(child(founded(), rotate, {"a", "b", "c", "m0"}),
                                 [](Roster& it) { it.members[0].keys.pop_back(); });
  const auto change_to = [](const std::string& key) -> Edit {
    return [=](Roster& it) { it.members[0].keys = {public_key(key), public_key("next")}; };
  };
  EXPECT_TRUE(passes(forgotten, change_to("third"), signers));
  EXPECT_FALSE(passes(forgotten, change_to("m0"), signers));
}

TEST(RosterChain, ChangesNothingAboutWhoCouldSignUnderEarlierVersions) {
  using Producers = VersionedList<Producer>;
  const Signers signers{"a", "b", "c", "m0"};
  const Shared added = child(
      founded(),
      [](Roster& it) {
        it.members[0].producers.push_back({ProducerId{1}, "", public_key("bad"), 2});
      },
      signers);
  const Shared third = child(added, [](Roster& it) { it.members[0].producers[1].revoked_in = 3; });
  const auto succeeds = [&](auto edit) {
    return passes(
        third, [&](Roster& it) { edit(it.members[0].producers); }, signers);
  };
  EXPECT_TRUE(succeeds([](Producers& all) { all[0].revoked_in = 4; }));
  EXPECT_TRUE(succeeds([](Producers& all) { all.push_back({ProducerId{2}, "", public_key("new"), 4}); }));
  EXPECT_FALSE(succeeds([](Producers& all) { all[0].revoked_in = 3; }));
  EXPECT_FALSE(succeeds([](Producers& all) { all.push_back({ProducerId{2}, "", public_key("new"), 3}); }));
  EXPECT_FALSE(succeeds([](Producers& all) { all[0].key = public_key("new"); }));
  EXPECT_FALSE(succeeds([](Producers& all) { all[1].revoked_in.reset(); }));
  EXPECT_FALSE(succeeds([](Producers& all) { all.pop_back(); }));
}

TEST(RosterConflict, IsNotWonByTheLongerBranch) {
  const Shared first = founded(), revoked = child(first, revoke), stale = child(first, reweigh);
  EXPECT_EQ(standing_of(*revoked, *first), Standing::kNewer);
  EXPECT_EQ(standing_of(*first, *revoked), Standing::kKnown);
  EXPECT_EQ(standing_of(*child(first, revoke, {"c", "d", "e"}), *revoked), Standing::kKnown);
  EXPECT_EQ(standing_of(*stale, *revoked), Standing::kConflict);
  EXPECT_EQ(standing_of(*child(stale, reweigh, kRecoveryQuorum), *revoked), Standing::kConflict);
  EXPECT_EQ(standing_of(*founded(4), *first), Standing::kForeign);
}

SigningKey voters_key(const Member& member) { return key_of(member.name); }

Shared committed(const Shared& proposal) {
  Roster roster = *proposal;
  roster.commit = endorse(*roster.parent.roster, roster.digest(), voters_key);
  return std::make_shared<const Roster>(roster);
}

Shared decided(const Shared& before, const Bytes& text) {
  Roster roster = *before;
  roster.decisions.push_back({text, endorse(roster, digest_of_decision(roster.network, text), voters_key)});
  return std::make_shared<const Roster>(roster);
}

TEST(RosterLog, TakesEffectAsFarAsItsLastCommit) {
  const Shared first = founded(), second = committed(child(first, reweigh)), third = child(second, revoke);
  EXPECT_EQ(enacted_part(child(first, revoke), Source::kOperator), first);
  EXPECT_EQ(*enacted_part(parse_roster(encode(*third)).value(), Source::kOperator), *second);
  EXPECT_EQ(parse_roster_toml(to_toml(*second), "").value(), *second);
  EXPECT_EQ(parse_roster_toml(to_toml(*third), "").value(), *third);
}

TEST(RosterLog, NeedsThePrecommitsOfAQuorumOfItsVoters) {
  const Shared first = founded(), second = committed(child(first, reweigh));
  const std::vector<Edit> forgeries{
      [](Roster& it) { it.commit->signatures.erase(MemberId{0}); },
      [](Roster& it) { it.commit->signatures[MemberId{0}] = it.commit->signatures[MemberId{1}]; },
      [](Roster& it) { it.commit->signatures[MemberId{9}] = {}; },
      [](Roster& it) { ++it.commit->round; },
      [](Roster& it) { it.commit->phase = Phase::kConfirm; },
      [&](Roster& it) { it.commit = committed(child(first, revoke))->commit; },
      [&](Roster& it) {
        it.commit->phase = Phase::kPrevote;
        for (auto& [voter, signature] : it.commit->signatures)
          signature = voters_key(*it.find(voter))
                          .sign(statement(slot_after(*first), Phase::kPrevote, 1, it.digest()));
      }};
  for (const Edit& forge : forgeries) {
    Roster forged = *second;
    forge(forged);
    EXPECT_FALSE(parse_offered_roster(encode(forged), first).ok());
    EXPECT_FALSE(parse_offered_roster(encode_votes(forged), child(first, reweigh)).ok());
    EXPECT_FALSE(parse_roster_toml(to_toml(forged), "").ok());
  }
}

TEST(RosterLog, LetsNoDecisionBeLeftOutRepeatedOrChanged) {
  const Shared second = committed(child(founded(), revoke)), later = decided(decided(second, {1}), {2});
  const Shared third = committed(child(later, reweigh));
  EXPECT_EQ(position_of(parse_roster_toml(to_toml(*third), "").value()), (LogPosition{3, 2}));
  EXPECT_EQ(position_of(*parse_offered_roster(encode_votes(*later), second).value()), (LogPosition{2, 2}));
  EXPECT_EQ(position_of(*join(later, child(second, reweigh)).value()), (LogPosition{3, 2}));
  const std::vector<Edit> forgeries{
      [](Roster& it) { it.decisions.pop_back(); }, [](Roster& it) { it.decisions[1] = it.decisions[0]; },
      [](Roster& it) { it.decisions[0] = it.decisions[1]; }, [](Roster& it) { it.decisions[0].text = {3}; }};
  for (const Edit& forge : forgeries) {
    Roster parent = *later, forged = *third;
    forge(parent);
    forged.parent.roster = std::make_shared<const Roster>(parent);
    EXPECT_FALSE(parse_offered_roster(encode(forged), second).ok());
  }
}

TEST(LastResort, TakesTheRecoveryQuorumAndAnOperatorAndUndoesNothing) {
  const Shared first = founded(), revoked = committed(child(first, revoke));
  const Edit skip = [](Roster& it) { ++it.version; };
  EXPECT_FALSE(passes(first, skip, kQuorum));
  EXPECT_TRUE(passes(first, skip, kRecoveryQuorum));
  const Shared rescue = child(first, skip, kRecoveryQuorum);
  EXPECT_EQ(enacted_part(rescue, Source::kOperator), rescue);
  EXPECT_EQ(enacted_part(rescue, Source::kPeer), first);
  EXPECT_TRUE(absl::IsAborted(join(revoked, rescue).status()));
}

// Rivals had given one id to two newcomers, and another to two producers.
TEST(RosterChain, OfAnEarlierReleaseStillOpensWithItsReplacementsAndOverrulings) {
  const Shared replacement = child(founded(), [](Roster& it) {
    ++it.version;
    it.replaces = {Digest{1}};
    it.members.push_back(member(3, "x", "x"));
  });
  const Edit overrule = [](Roster& it) {
    ++it.version;
    remove_last(it);
    it.former_members[0].name = "x-or-y";
    it.former_members[0].keys.push_back(public_key("y"));
    revoke(it);
    it.members[0].producers[0].rival_keys = {public_key("rival")};
    it.predates_votes = true;
  };
  const Shared settled = child(replacement, overrule, {"a", "b", "c", "d", "m0", "x"});
  EXPECT_EQ(parse_roster(encode(*settled)).value()->digest(), settled->digest());
  EXPECT_THAT(to_toml(*settled), testing::Not(HasSubstr("votes =")));
  EXPECT_EQ(parse_roster_toml(to_toml(*settled), "").value(), *settled);
}

TEST(OfferedRoster, MustBeginAsOursDoes) {
  const Shared present = founded(), foreign = child(founded(4), reweigh);
  ASSERT_TRUE(parse_roster(encode(*foreign)).ok());
  EXPECT_FALSE(parse_offered_roster(encode(*foreign), present).ok());
  EXPECT_FALSE(parse_roster_toml(to_toml(*foreign), "", SignatureCheck::kRequire, present).ok());
}

TEST(OfferedRoster, IsNotReadUntilAQuorumsSignaturesHold) {
  const Shared first = founded();
  Roster flawed = *child(first, [](Roster& it) { it.members[0].name = "no name"; });
  const auto complaint = [&] {
    return std::string{parse_offered_roster(encode(flawed), first).status().message()};
  };
  EXPECT_THAT(complaint(), HasSubstr("needs a name"));
  flawed.signatures.begin()->second[0] ^= 1;
  EXPECT_THAT(complaint(), HasSubstr("lacks a quorum"));
  flawed.signatures.erase(flawed.signatures.begin());
  EXPECT_THAT(complaint(), HasSubstr("lacks a quorum"));
}

TEST(OfferedRoster, OfAnotherBranchIsFollowedOnlyAsFarAsOurGovernorsSignedIt) {
  const Edit appoint = [](Roster& it) { it.governance = with_default_quorums({{"z", public_key("z")}}); };
  const Shared first = founded(), appointed = child(first, appoint, kRecoveryQuorum);
  const Shared branch = child(child(child(first, reweigh), reweigh), reweigh);
  EXPECT_EQ(parse_offered_roster(encode(*branch), child(first, revoke)).value()->version, 4);
  EXPECT_EQ(parse_offered_roster(encode(*branch), appointed).value()->version, 2);
  EXPECT_EQ(parse_offered_roster(encode(*child(appointed, reweigh, {"z"})), first).value()->version, 3);

  Roster claimed = *branch;
  claimed.signatures[public_key("z")] = {};
  EXPECT_THAT(std::string{parse_offered_roster(encode(claimed), appointed).status().message()},
              HasSubstr("lacks a quorum"));
}

TEST(RosterConflict, CannotBeWonByFormerGovernors) {
  const Shared first = founded();
  const Shared present = child(
      first,
      [](Roster& it) {
        it.governance = with_default_quorums({{"z", public_key("z")}});
      },
      kRecoveryQuorum);
  const Shared comeback = child(
      first, [](Roster& it) { it.version = 100; }, kRecoveryQuorum);
  EXPECT_EQ(standing_of(*comeback, *present), Standing::kConflict);
}

TEST(RosterChanges, NameEveryField) {
  const Shared first = founded();
  const Shared second = child(first, [](Roster& it) {
    it.retention = 5s;
    it.governance.governors.pop_back();
    it.lost_keys = {MemberId{0}};
    rotate(it);
    it.members[1].address = "elsewhere:1";
    it.members[1].leaving = true;
    it.members[1].producers[0].revoked_in = 2;
    remove_last(it);
    it.members.push_back(member(3, "new", "new"));
  });
  EXPECT_THAT(
      describe_changes(*first, *second),
      ElementsAre("governor e is dismissed", "the retention changes from 24h to 5s",
                  StartsWith("WARNING: a batch"), StartsWith("m0 is declared to have LOST ITS KEY"),
                  StartsWith("m0's key changes from "), "m1's address changes from host:7400 to elsewhere:1",
                  "m1's producer 'desk' is revoked", "m1 is leaving, and saves no more",
                  StartsWith("new joins at host:7400, with key"),
                  StartsWith("new's producer 'desk' is added"), "m2 is removed"));
}

TEST(RosterChanges, TellAnyTwoEditsApart) {
  const Shared base = child(child(child(founded(6), rotate), retire), [](Roster& it) {
    revoke(it);
    remove_last(it);
    it.former_members[0].end.emplace();
  });
  const std::vector<Edit> edits{[](Roster&) {},
                                reweigh,
                                remove_last,
                                [](Roster& it) { it.receiver_floor = {1}; },
                                [](Roster& it) { ++it.governance.quorum; },
                                [](Roster& it) { ++it.governance.recovery_quorum; },
                                [](Roster& it) { it.governance.governors[0].key = {}; },
                                [](Roster& it) { it.replaces = {Digest{1}}; },
                                [](Roster& it) { it.members[0].voter = false; },
                                [](Roster& it) { it.members[0].floor = encode(Checkpoint{}); },
                                [](Roster& it) { it.members[0].keys.emplace_back(); },
                                [](Roster& it) { it.members[0].retired_keys.clear(); },
                                [](Roster& it) { ++it.members[0].retired_keys[0].last.height; },
                                [](Roster& it) { it.members[0].retired_keys[0].last.hash = {2}; },
                                [](Roster& it) { it.members[0].producers[0].name = "other"; },
                                [](Roster& it) { it.members[0].producers[0].ratified = tip_at(1); },
                                [](Roster& it) { it.members[0].producers[0].revoked_in = it.version; },
                                [](Roster& it) { it.members[1].producers[0].revoked_in = it.version; },
                                [](Roster& it) { it.members[1].producers[0].revoked_in = it.version + 1; },
                                [](Roster& it) { it.former_members[0].end.reset(); },
                                [](Roster& it) { it.former_members[0].end->tip.mark = 1; },
                                [](Roster& it) { it.former_members[0].end->trimmed = true; }};
  std::set<std::vector<std::string>> descriptions;
  for (const Edit& edit : edits)
    EXPECT_TRUE(descriptions.insert(describe_changes(*child(base, edit))).second) << descriptions.size();
  EXPECT_THAT(describe_changes(*child(base, edits.back())),
              testing::Contains(HasSubstr("WARNING: every node erases all")));
}

std::size_t heap_bytes() { return mallinfo2().uordblks + mallinfo2().hblkhd; }

// Each version changes another member, and gives the first a further producer somewhere among its many.
TEST(LongChain, TakesMemoryOnlyForWhatHasChanged) {
  constexpr std::uint32_t kMembers = 300, kProducers = 1000, kVersions = 150;
  Shared last = founded(kMembers);
  const std::size_t at_first = heap_bytes();
  for (std::uint32_t step = 0, added = 1; step < kVersions; ++step) {
    const auto edit = [&](Roster& roster) {
      roster.members[step * 7 % kMembers].weight += 1;
      for (; added < kProducers + step; ++added)
        roster.members[0].producers.push_back(
            {ProducerId{added * 7919 % 10'007}, "desk", {}, roster.version});
    };
    last = child(last, edit, {"a", "b", "c", "m0"});
  }
  const std::size_t whole = heap_bytes() - at_first;
  const Bytes chain = encode(*last);
  const std::size_t before = heap_bytes();
  const Shared parsed = parse_roster(chain).value();
  EXPECT_LE(heap_bytes(), before + whole / 15);
  EXPECT_TRUE(std::ranges::equal(parsed->chain(), last->chain(),
                                 [](const Roster* one, const Roster* other) { return *one == *other; }));
}

}  // namespace
}  // namespace tallyrun::ledger
