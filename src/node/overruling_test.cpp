#include "node/overruling.h"

#include <gmock/gmock.h>

#include "ledger/governance.h"
#include "ledger/roster_chain.h"
#include "ledger/roster_codec.h"
#include "ledger/roster_file.h"
#include "node/roster_edits.h"

namespace tallyrun::node {
namespace {

using ledger::Roster;
using Shared = std::shared_ptr<const Roster>;
using Edit = std::function<absl::Status(Roster&)>;

ledger::SigningKey key_of(const std::string& name) {
  return ledger::SigningKey{ledger::sha256(as_bytes(name))};
}

absl::Status join(Roster& roster, const std::string& name) {
  return add_member(roster, {.name = name,
                             .address = "host:1",
                             .keys = {key_of(name).public_key()},
                             .producers = {{.name = "desk", .key = key_of(name + "/desk").public_key()}}});
}

// With the same id on either side, as an earlier release or an edit by hand gives it.
absl::Status add_second_producer(Roster& roster, const std::string& name) {
  roster.members[0].producers.push_back(
      {ledger::ProducerId{1}, name, key_of(name).public_key(), roster.version});
  return absl::OkStatus();
}

// The only governor is a recovery quorum, so it need not ask the members.
Shared enact(Roster roster) {
  for (const std::string& name : ledger::approval_of(roster).members_missing)
    roster.lost_keys.insert(roster.parent.roster->find_present_or_former(name)->id);
  roster.sign(key_of("governor"));
  EXPECT_EQ(ledger::check_step(roster), absl::OkStatus());
  return std::make_shared<const Roster>(std::move(roster));
}

Shared edited(const Shared& parent, const Edit& edit) {
  Roster draft = ledger::child_of(parent);
  EXPECT_EQ(edit(draft), absl::OkStatus());
  return enact(std::move(draft));
}

TEST(Overruling, SettlesAConflictBetweenAnyTwoChangesAndKeepsWhatEitherRevoked) {
  Roster first{.governance = ledger::with_default_quorums({{"governor", key_of("governor").public_key()}})};
  ASSERT_TRUE(join(first, "east").ok() && join(first, "west").ok());
  const Shared founded = enact(first);
  const auto rotate = [](Roster& it, const char* key) {
    return change_member(it, "east", {.key = key_of(key).public_key()});
  };
  const std::vector<Edit> edits{[](Roster& it) { return change_member(it, "east", {.weight = 2}); },
                                [](Roster& it) { return remove_member(it, "east"); },
                                [](Roster& it) { return revoke_producer(it, "east", "desk"); },
                                [](Roster& it) { return add_second_producer(it, "one"); },
                                [](Roster& it) { return add_second_producer(it, "two"); },
                                [](Roster& it) { return join(it, "north"); },
                                [](Roster& it) { return join(it, "south"); },
                                [&](Roster& it) { return rotate(it, "next"); },
                                [&](Roster& it) {
                                  return rotate(it, "other").ok()
                                             ? retire_keys(it, MemberId{0}, {1000, 5, 6, {1}})
                                             : absl::UnknownError("");
                                }};
  for (std::size_t i = 0; i < edits.size(); ++i) {
    for (std::size_t j = 0; j < edits.size(); ++j) {
      if (i == j) continue;
      SCOPED_TRACE(testing::Message() << i << " overrules " << j);
      const Shared ours = edited(founded, edits[i]), theirs = edited(founded, edits[j]);
      const Shared settled = edited(ours, [&](Roster& draft) {
        skip_past(draft, *theirs);
        return carry_over(draft, *theirs);
      });
      EXPECT_EQ(ledger::standing_of(*settled, *theirs), ledger::Standing::kNewer);
      EXPECT_EQ(ledger::parse_roster_toml(ledger::to_toml(*settled), "file").value(), *settled);
      EXPECT_EQ(*ledger::parse_roster(ledger::encode(*settled), founded).value(), *settled);
      const ledger::Member& east = *settled->find_present_or_former(MemberId{0});
      for (const Shared& side : {ours, theirs}) {
        const ledger::Member& was = *side->find_present_or_former(MemberId{0});
        EXPECT_TRUE(east.producers[0].may_sign_under(2) || !was.producers[0].may_sign_under(2));
        EXPECT_TRUE(!east.producers[0].may_sign_under(settled->version) ||
                    was.producers[0].may_sign_under(2));
        EXPECT_THAT(east.keys_at(0), testing::IsSupersetOf(was.keys_at(0)));
        EXPECT_THAT(east.retired_keys, testing::IsSupersetOf(was.retired_keys));
        for (const ledger::Producer& producer : was.producers) {
          EXPECT_TRUE(east.find(producer.id)->has_key(producer.key));
          EXPECT_TRUE(east.find(producer.id)->may_sign_under(2) || !producer.may_sign_under(2));
        }
      }
    }
  }
}

TEST(Overruling, TakesNothingFromAVoidRosterButItsIds) {
  Roster first{.governance = ledger::with_default_quorums({{"governor", key_of("governor").public_key()}})};
  ASSERT_TRUE(join(first, "east").ok() && join(first, "west").ok());
  const Shared founded = enact(first);
  const Shared revived = edited(founded, [](Roster& it) {
    return join(it, "north").ok() ? remove_member(it, "east") : absl::UnknownError("");
  });
  const Shared replacement =
      edited(founded, [&](Roster& it) { return replace(it, *revived), absl::OkStatus(); });
  ASSERT_EQ(ledger::standing_of(*replacement, *revived), ledger::Standing::kConflict);
  const Shared settled =
      edited(replacement, [&](Roster& it) { return skip_past(it, *revived), carry_over(it, *revived); });
  EXPECT_EQ(ledger::standing_of(*settled, *revived), ledger::Standing::kNewer);
  EXPECT_EQ(settled->members, founded->members);
}

TEST(Overruling, NeedsANewcomerIfTheRivalsHaveRemovedAllMembers) {
  Roster first{.governance = ledger::with_default_quorums({{"governor", key_of("governor").public_key()}})};
  ASSERT_TRUE(join(first, "east").ok() && join(first, "west").ok());
  const Shared founded = enact(first);
  const Shared ours = edited(founded, [](Roster& it) { return remove_member(it, "west"); });
  const Shared theirs = edited(founded, [](Roster& it) { return remove_member(it, "east"); });
  const Edit overrule = [&](Roster& it) { return skip_past(it, *theirs), carry_over(it, *theirs); };
  Roster draft = ledger::child_of(ours);
  EXPECT_THAT(std::string{overrule(draft).message()}, testing::HasSubstr("tallyrun roster add"));

  const Shared settled =
      edited(ours, [&](Roster& it) { return join(it, "north").IgnoreError(), overrule(it); });
  EXPECT_EQ(ledger::standing_of(*settled, *theirs), ledger::Standing::kNewer);
}

// South may have saved batches under that id, and the members on its side have delivered them.
TEST(Overruling, KeepsValidWhatEitherOfTwoNewcomersWithOneIdHasSigned) {
  Roster first{.governance = ledger::with_default_quorums({{"governor", key_of("governor").public_key()}})};
  ASSERT_TRUE(join(first, "east").ok());
  const Shared founded = enact(first);
  const Shared theirs = edited(founded, [](Roster& it) { return join(it, "south"); });
  for (const bool is_void : {false, true}) {
    SCOPED_TRACE(is_void);
    const Shared ours = edited(founded, [&](Roster& it) {
      if (is_void) replace(it, *theirs);
      return join(it, "north");
    });
    EXPECT_EQ(ledger::standing_of(*ours, *theirs), ledger::Standing::kConflict);
    const Shared careless =
        edited(ours, [&](Roster& it) { return skip_past(it, *theirs), absl::OkStatus(); });
    EXPECT_EQ(ledger::standing_of(*careless, *theirs), ledger::Standing::kConflict);

    const Shared settled =
        edited(ours, [&](Roster& it) { return skip_past(it, *theirs), carry_over(it, *theirs); });
    EXPECT_EQ(ledger::standing_of(*settled, *theirs), ledger::Standing::kNewer);
    EXPECT_EQ(settled->find(MemberId{1}), nullptr);
    const ledger::Member& shared = *settled->find_present_or_former(MemberId{1});
    for (const Shared& side : {ours, theirs}) {
      const ledger::Member& was = side->members[1];
      EXPECT_THAT(shared.keys_at(0), testing::Contains(was.key()));
      const ledger::Producer* const kept = shared.find(was.producers[0].id);
      ASSERT_NE(kept, nullptr);
      EXPECT_TRUE(kept->has_key(was.producers[0].key));
      EXPECT_TRUE(kept->may_sign_under(side->version));
    }
    EXPECT_EQ(shared.keys_at(1).size(), is_void ? 1 : 2)
        << "a void roster's key passes only once it is named";
  }
}

// Readers know a stream by its member's name.
class TwoNewcomers : public testing::Test {
 protected:
  void SetUp() override {
    Roster first{.governance = ledger::with_default_quorums({{"governor", key_of("governor").public_key()}})};
    ASSERT_TRUE(join(first, "east").ok());
    founded = enact(first);
    theirs = edited(founded, [](Roster& it) { return join(it, "south"); });
  }
  Shared overrule(const Shared& ours) const {
    return edited(ours, [&](Roster& it) { return skip_past(it, *theirs), carry_over(it, *theirs); });
  }

  Shared founded, theirs;
};

TEST_F(TwoNewcomers, LeaveTheirIdWithBothNames) {
  const Shared settled = overrule(edited(founded, [](Roster& it) { return join(it, "north"); }));
  EXPECT_EQ(settled->name_of(MemberId{1}), "north-or-south");
  EXPECT_EQ(overrule(settled)->name_of(MemberId{1}), "north-or-south");
}

TEST_F(TwoNewcomers, AreTheOnlyCauseForWhichARosterMayRename) {
  const Shared ours = edited(founded, [](Roster& it) { return join(it, "north"); });
  const std::vector<std::function<void(Roster&)>> abuses{
      [](Roster& it) { it.former_members[0].name = "south"; },
      [](Roster& it) { it.former_members[0].keys.pop_back(); },
      [](Roster& it) { it.members.push_back(it.former_members[0]), it.former_members.clear(); },
      [](Roster& it) { it.replaces = {ledger::Digest{1}}; }};
  for (const auto& abuse : abuses) {
    Roster draft = *overrule(ours);
    abuse(draft);
    EXPECT_THAT(std::string{ledger::check_proposal(draft).message()}, testing::HasSubstr("keep its name"));
  }
}

TEST_F(TwoNewcomers, LeaveItWithBothNamesAlsoIfOneIsAVoidRosters) {
  const Shared settled =
      overrule(edited(founded, [&](Roster& it) { return replace(it, *theirs), join(it, "north"); }));
  ASSERT_TRUE(settled->find_present_or_former(MemberId{1})->has_had(key_of("south").public_key()));
  EXPECT_EQ(settled->name_of(MemberId{1}), "north-or-south");
  EXPECT_EQ(settled->find(MemberId{1}), nullptr);
  EXPECT_EQ(ledger::standing_of(*settled, *theirs), ledger::Standing::kNewer);
  EXPECT_EQ(overrule(settled)->name_of(MemberId{1}), "north-or-south");
}

// The losing side has gone on since its roster was fetched, and east signs with its next key there.
TEST(Overruling, IsNotFollowedFromARosterWhoseKeyItDrops) {
  Roster first{.governance = ledger::with_default_quorums({{"governor", key_of("governor").public_key()}})};
  ASSERT_TRUE(join(first, "east").ok());
  const Shared founded = enact(first);
  const auto change = [](const Shared& parent, const MemberChange& what) {
    return edited(parent, [&](Roster& it) { return change_member(it, "east", what); });
  };
  const Shared ours = change(change(founded, {.weight = 2}), {.key = key_of("other").public_key()});
  const Shared fetched = change(founded, {.weight = 3});
  const Shared theirs = change(fetched, {.key = key_of("next").public_key()});
  const auto overrule = [&](const Shared& rival) {
    return edited(ours, [&](Roster& it) { return skip_past(it, *rival), carry_over(it, *rival); });
  };
  EXPECT_EQ(ledger::standing_of(*overrule(fetched), *theirs), ledger::Standing::kConflict);
  EXPECT_EQ(ledger::standing_of(*overrule(theirs), *theirs), ledger::Standing::kNewer);
}

TEST(Overruling, SettlesTwoNewcomersThatEachSideGaveTheOthersId) {
  Roster first{.governance = ledger::with_default_quorums({{"governor", key_of("governor").public_key()}})};
  ASSERT_TRUE(join(first, "east").ok());
  const Shared founded = enact(first);
  const auto with = [&](const char* one, const char* other) {
    return edited(founded,
                  [&](Roster& it) { return join(it, one).ok() ? join(it, other) : absl::UnknownError(""); });
  };
  const Shared ours = with("north", "south"), theirs = with("south", "north");
  const Shared settled =
      edited(ours, [&](Roster& it) { return skip_past(it, *theirs), carry_over(it, *theirs); });
  EXPECT_EQ(ledger::standing_of(*settled, *theirs), ledger::Standing::kNewer);
}

TEST(Overruling, SettlesANewcomerThatTheLoserGaveAFurtherId) {
  Roster first{.governance = ledger::with_default_quorums({{"governor", key_of("governor").public_key()}})};
  ASSERT_TRUE(join(first, "east").ok());
  const Shared founded = enact(first);
  const Shared theirs = edited(founded, [](Roster& it) {
    return join(it, "south").ok() ? join(it, "north") : absl::UnknownError("");
  });
  for (const bool is_void : {false, true}) {
    SCOPED_TRACE(is_void);
    const Shared ours = edited(founded, [&](Roster& it) {
      if (is_void) replace(it, *theirs);
      return join(it, "north");
    });
    const Shared settled = edited(ours, [&](Roster& it) {
      it.lost_keys = {MemberId{1}};  // its name is no longer enough to find it
      return skip_past(it, *theirs), carry_over(it, *theirs);
    });
    EXPECT_EQ(ledger::standing_of(*settled, *theirs), ledger::Standing::kNewer);
    EXPECT_EQ(settled->find(MemberId{2}), nullptr);
    EXPECT_TRUE(settled->find_present_or_former(MemberId{2})->has_had(key_of("north").public_key()));
  }
}

// Both sides have retired west's key and closed its stream, each at its own copy.
TEST(Overruling, KeepsTheLaterOfTwoNamedBlocksUnlessOnlyTheWinnerHasMovedOne) {
  constexpr MemberId kWest{1};
  constexpr ledger::Tip kEarly{100, 1, 2, {1}}, kLate{200, 2, 3, {2}};
  Roster first{.governance = ledger::with_default_quorums({{"governor", key_of("governor").public_key()}})};
  ASSERT_TRUE(join(first, "east").ok() && join(first, "west").ok());
  const Shared rotated = edited(enact(first), [](Roster& it) {
    return change_member(it, "west", {.key = key_of("next").public_key()});
  });
  const Shared removed = edited(rotated, [](Roster& it) { return remove_member(it, "west"); });
  const auto named_at = [&](const Shared& parent, const ledger::Tip& tip) {
    return edited(parent, [&](Roster& it) {
      return retire_keys(it, kWest, tip).ok() ? close_stream(it, kWest, {tip}, /*may_shorten=*/true)
                                              : absl::UnknownError("");
    });
  };
  const auto expect_settled_at = [&](const Shared& ours, const Shared& theirs, const ledger::Tip& tip) {
    const Shared settled =
        edited(ours, [&](Roster& it) { return skip_past(it, *theirs), carry_over(it, *theirs); });
    EXPECT_EQ(settled->former_members[0].end->tip, tip);
    EXPECT_EQ(settled->former_members[0].retired_keys[0].last, tip);
  };
  const Shared early = named_at(removed, kEarly), late = named_at(removed, kLate);
  expect_settled_at(early, late, kLate);
  expect_settled_at(late, early, kLate);
  expect_settled_at(named_at(late, kEarly),
                    edited(late, [](Roster& it) { return change_member(it, "east", {.weight = 2}); }),
                    kEarly);
}

TEST(Overruling, KeepsTheHighestFloorOfEitherSide) {
  Roster first{.governance = ledger::with_default_quorums({{"governor", key_of("governor").public_key()}})};
  ASSERT_TRUE(join(first, "east").ok() && join(first, "west").ok());
  const Shared founded = enact(first);
  const auto floor_at = [](std::uint64_t height) {
    return ledger::Checkpoint{.tip = {1000 * height, height, height + 1, {1}}};
  };
  const auto with_floor = [&](const Shared& parent, std::uint64_t height) {
    return edited(parent, [&](Roster& it) { return set_floor(it, floor_at(height)); });
  };
  const Shared low = with_floor(founded, 2), high = with_floor(founded, 3), lowered = with_floor(high, 1);
  for (const auto& [winner, loser] : {std::pair{low, high}, {high, low}, {low, lowered}}) {
    Roster draft = ledger::child_of(winner);
    skip_past(draft, *loser);
    ASSERT_EQ(carry_over(draft, *loser), absl::OkStatus());
    EXPECT_EQ(draft.members[0].floor, encode(floor_at(3)));
  }
}

// No node goes by a floor beyond the end.
TEST(Overruling, KeepsTheHighestFloorWithinTheEnd) {
  constexpr MemberId kWest{1};
  Roster first{.governance = ledger::with_default_quorums({{"governor", key_of("governor").public_key()}})};
  ASSERT_TRUE(join(first, "east").ok() && join(first, "west").ok());
  const Shared removed = edited(enact(first), [](Roster& it) { return remove_member(it, "west"); });
  const auto floor_at = [](std::uint64_t height) {
    return ledger::Checkpoint{kWest, {1000 * height, height, height + 1, {1}}};
  };
  const Shared closed = edited(
      removed, [&](Roster& it) { return close_stream(it, kWest, {floor_at(2).tip}, /*may_shorten=*/false); });
  Shared loser = removed;
  for (const std::uint64_t height : {1, 3})
    loser = edited(loser, [&](Roster& it) { return set_floor(it, floor_at(height)); });

  Roster draft = ledger::child_of(closed);
  skip_past(draft, *loser);
  ASSERT_EQ(carry_over(draft, *loser), absl::OkStatus());
  EXPECT_EQ(draft.former_members[0].floor, encode(floor_at(1)));
  EXPECT_TRUE(absl::IsFailedPrecondition(set_floor(draft, floor_at(3))));
}

TEST(Overruling, DoesNotEndAStreamThatMayHaveGoneOnAtTheWinners) {
  constexpr MemberId kWest{1};
  Roster first{.governance = ledger::with_default_quorums({{"governor", key_of("governor").public_key()}})};
  ASSERT_TRUE(join(first, "east").ok() && join(first, "west").ok());
  const Shared founded = enact(first);
  const Shared ours = edited(founded, [](Roster& it) { return change_member(it, "east", {.weight = 2}); });
  const Shared removed = edited(founded, [](Roster& it) { return remove_member(it, "west"); });
  for (const bool trimmed : {false, true}) {
    const Shared theirs = edited(removed, [&](Roster& it) {
      return close_stream(it, kWest, {{100, 1, 2, {1}}, trimmed}, /*may_shorten=*/false);
    });
    const Shared settled =
        edited(ours, [&](Roster& it) { return skip_past(it, *theirs), carry_over(it, *theirs); });
    EXPECT_EQ(ledger::standing_of(*settled, *theirs), ledger::Standing::kNewer);
    EXPECT_FALSE(settled->former_members.at(0).end);
  }
}

TEST(Overruling, DoesNotKeepAnEndThatOneSideNamedWhileTheOtherLetTheMemberSave) {
  constexpr MemberId kWest{1};
  Roster first{.governance = ledger::with_default_quorums({{"governor", key_of("governor").public_key()}})};
  ASSERT_TRUE(join(first, "east").ok() && join(first, "west").ok());
  const Edit remove = [](Roster& it) { return remove_member(it, "west"); };
  const Edit weigh = [](Roster& it) { return change_member(it, "east", {.weight = 2}); };
  const auto end_after = [](const Shared& ours, const Shared& theirs) {
    return edited(ours, [&](Roster& it) { return skip_past(it, *theirs), carry_over(it, *theirs); })
        ->former_members.at(0)
        .end;
  };
  const Shared founded = enact(first), removed = edited(founded, remove), present = edited(founded, weigh);
  const Shared closed = edited(removed, [&](Roster& it) {
    return close_stream(it, kWest, {{100, 1, 2, {1}}}, /*may_shorten=*/false);
  });
  EXPECT_FALSE(end_after(closed, present));
  EXPECT_FALSE(end_after(closed, edited(present, remove)));
  EXPECT_FALSE(end_after(edited(present, remove), closed));
  // It was removed before they parted.
  EXPECT_TRUE(end_after(closed, edited(removed, weigh)));
  EXPECT_TRUE(end_after(edited(removed, weigh), closed));
  // Of a void roster only the parent is carried over.
  EXPECT_TRUE(end_after(closed, founded));
}

// Both sides have removed west, and name ends of its stream.
class Erasure : public testing::Test {
 protected:
  static constexpr MemberId kWest{1};
  static constexpr ledger::Tip kEarly{100, 1, 2, {1}}, kLate{200, 2, 3, {2}};

  void SetUp() override {
    Roster first{.governance = ledger::with_default_quorums({{"governor", key_of("governor").public_key()}})};
    ASSERT_TRUE(join(first, "east").ok() && join(first, "west").ok());
    removed = edited(enact(first), [](Roster& it) { return remove_member(it, "west"); });
  }
  Shared closed(const ledger::Tip& tip, bool trimmed) const {
    return edited(removed, [&](Roster& it) { return close_stream(it, kWest, {tip, trimmed}, false); });
  }

  Shared removed;
};

TEST_F(Erasure, IsNotOrderedByTheRosterThatMovesTheEndOn) {
  for (const bool may_shorten : {false, true}) {
    Roster draft = ledger::child_of(closed(kEarly, false));
    EXPECT_FALSE(close_stream(draft, kWest, {kLate, true}, may_shorten).ok());
    EXPECT_TRUE(close_stream(draft, kWest, {kLate, false}, may_shorten).ok());
    EXPECT_FALSE(close_stream(draft, kWest, {kLate, true}, may_shorten).ok());

    draft = ledger::child_of(closed(kEarly, true));
    EXPECT_EQ(close_stream(draft, kWest, {kLate, true}, may_shorten).ok(), may_shorten);
  }
  Roster draft = ledger::child_of(closed(kLate, false));
  EXPECT_TRUE(close_stream(draft, kWest, {kLate, true}, false).ok());
}

TEST_F(Erasure, IsNeverCarriedOver) {
  const auto end_after = [](const Shared& ours, const Shared& theirs) {
    return edited(ours, [&](Roster& it) { return skip_past(it, *theirs), carry_over(it, *theirs); })
        ->former_members.at(0)
        .end;
  };
  const Shared open = edited(removed, [](Roster& it) { return change_member(it, "east", {.weight = 2}); });
  const ledger::StreamEnd kept{kLate, false}, erased{kLate, true};
  EXPECT_EQ(end_after(closed(kEarly, true), closed(kLate, false)), kept);
  EXPECT_EQ(end_after(closed(kEarly, false), closed(kLate, true)), kept);
  EXPECT_EQ(end_after(open, closed(kLate, true)), kept);
  EXPECT_EQ(end_after(closed(kLate, true), closed(kEarly, false)), erased) << "the winner's own stays";
}

TEST(Overruling, KeepsWhatAVoidRostersProducerHasSignedAndLetsItSignNoMore) {
  Roster first{.governance = ledger::with_default_quorums({{"governor", key_of("governor").public_key()}})};
  ASSERT_TRUE(join(first, "east").ok());
  const Shared founded = enact(first);
  const ledger::PublicKey key = key_of("void").public_key();
  const Shared revived = edited(founded, [&](Roster& it) { return add_second_producer(it, "void"); });
  for (const std::string instead : {"", "void", "other"}) {
    const Shared replacement = edited(founded, [&](Roster& it) {
      replace(it, *revived);
      return instead.empty() ? absl::OkStatus() : add_second_producer(it, instead);
    });
    const Shared settled =
        edited(replacement, [&](Roster& it) { return skip_past(it, *revived), carry_over(it, *revived); });
    const ledger::Producer& producer = settled->members[0].producers.at(1);
    EXPECT_TRUE(producer.has_key(key) && producer.may_sign_under(revived->version)) << instead;
    EXPECT_EQ(producer.may_sign_under(settled->version), instead == "void") << instead;
  }
}

}  // namespace
}  // namespace tallyrun::node
