#include <gmock/gmock.h>

#include "ledger/checkpoint.h"
#include "ledger/governance.h"
#include "ledger/roster_chain.h"
#include "ledger/roster_codec.h"
#include "ledger/roster_file.h"

namespace tallyrun::ledger {
namespace {

using testing::HasSubstr;

const SigningKey kGovernor{Seed{1}};

PublicKey key_for(const std::string& name) { return {sha256(as_bytes(name))}; }

Roster roster_of(std::size_t members) {
  Roster roster{.network = {5}, .governance = with_default_quorums({{"board", kGovernor.public_key()}})};
  while (roster.members.size() < members) {
    const std::string name = "site-" + std::to_string(roster.members.size());
    roster.members.push_back({roster.next_member_id(),
                              name,
                              name + ".example:7400",
                              1,
                              {key_for(name)},
                              {{ProducerId{1}, "ledger", key_for(name + "/1")}}});
  }
  roster.fit_voters();
  roster.sign(kGovernor);
  return roster;
}

std::string complaint_about(const std::string& from, const std::string& to) {
  std::string text = to_toml(roster_of(2));
  text.replace(text.rfind(from), from.size(), to);
  return std::string{parse_roster_toml(text, "roster.toml").status().message()};
}

TEST(Roster, SurvivesBothFormsWithEveryField) {
  Roster roster = roster_of(3);
  roster.receiver_floor = {1234567};
  roster.retention = 1500ms;
  roster.members[0].weight = 0.1;
  roster.members[0].keys.push_back(key_for("older"));
  roster.members[1].producers.push_back(
      {ProducerId{0}, "", key_for("revoked"), 2, 3, {9000, 70, 80, {1}, 2}});
  roster.members[1].floor = encode(Checkpoint{.origin = MemberId{1}});
  roster.members[2].voter = false;
  roster.former_members.push_back(roster.members.back());
  roster.members.pop_back();
  roster.sign(kGovernor);

  EXPECT_EQ(*parse_roster(encode(roster)).value(), roster);
  EXPECT_EQ(parse_roster_toml(to_toml(roster), "").value(), roster);
  EXPECT_EQ(parse_member_toml(to_toml(roster.members[1]), "").value(), roster.members[1]);
  EXPECT_EQ(roster.find(MemberId{2}), nullptr);
  EXPECT_EQ(roster.keys_of(MemberId{2}).size(), 1);
  EXPECT_EQ(roster.next_member_id(), MemberId{3});
}

TEST(Roster, NeedsTheWordOfOneVoterMoreThanMayBeHostileAndOfTwoIfItHasTwo) {
  for (const auto& [members, quorum] :
       std::map<std::size_t, std::size_t>{{1, 1}, {2, 2}, {3, 2}, {6, 2}, {7, 3}, {60, 20}, {1000, 34}})
    EXPECT_EQ(roster_of(members).weak_quorum(), quorum) << members;
}

TEST(Roster, HasFromFourToAHundredVoters) {
  Roster large = roster_of(102), small = roster_of(5);
  EXPECT_TRUE(check_contents(large).ok());
  EXPECT_EQ(large.voters().back(), MemberId{99});
  large.members.back().voter = true;
  EXPECT_THAT(std::string{check_contents(large).message()}, HasSubstr("from 4 to 100 voters, not 101"));

  small.members[0].voter = false;
  EXPECT_TRUE(check_contents(small).ok());
  small.members.pop_back();
  EXPECT_FALSE(check_contents(small).ok());
  small.fit_voters();
  EXPECT_TRUE(check_contents(small).ok());
}

TEST(Roster, SignsAndKeepsWhereKeysAndStreamsEnd) {
  Roster roster = roster_of(3);
  roster.members[0].retired_keys = {{key_for("older"), {9000, 70, 80, {1}, 2}},
                                    {key_for("oldest"), {900, 7, 8, {3}, 4}}};
  roster.members[2].end = {{1000, 5, 9, sha256(as_bytes("block")), UINT64_MAX - 1}, true, Digest{{5}}};
  EXPECT_FALSE(check_contents(roster).ok());
  roster.former_members.push_back(roster.members.back());
  roster.members.pop_back();
  roster.sign(kGovernor);

  EXPECT_EQ(*parse_roster(encode(roster)).value(), roster);
  EXPECT_EQ(parse_roster_toml(to_toml(roster), "").value(), roster);
  EXPECT_EQ(roster.members[0].keys_at(7).size(), 3);
  EXPECT_THAT(roster.members[0].keys_at(8), testing::ElementsAre(key_for("site-0"), key_for("older")));
  ++roster.former_members[0].end->tip.height;
  EXPECT_FALSE(check_step(roster).ok());
}

TEST(Roster, OfAThousandIsSmall) {
  const Roster roster = roster_of(1000);
  EXPECT_LT(encode(roster).size(), 130'000);
  EXPECT_EQ(parse_roster_toml(to_toml(roster), "").value(), roster);
}

TEST(Roster, IsRefusedWithAnyByteChanged) {
  const Bytes bytes = encode(roster_of(2));
  for (std::size_t at = 0; at < bytes.size(); ++at) {
    Bytes changed = bytes;
    changed[at] ^= 1;
    EXPECT_FALSE(parse_roster(changed).ok()) << at;
  }
}

TEST(RosterFile, RefusesAnIdAfterWhichThereIsNoNext) {
  EXPECT_THAT(complaint_about("id = 1\nname = \"site-1\"", "id = 65535\nname = \"site-1\""),
              HasSubstr("an id below"));
}

TEST(RosterFile, ThatNestsWithoutEndDoesNotExhaustTheStack) {
  std::string keys;
  for (int depth = 0; depth < 500'000; ++depth) keys += "a.";
  EXPECT_FALSE(parse_roster_toml(keys + "a = 1", "").ok());
  EXPECT_FALSE(parse_member_toml("[" + keys + "a]", "").ok());
  std::string tables = "a = ";
  for (int depth = 0; depth < 1000; ++depth) tables += "[\n{" + keys.substr(0, 120) + "a = ";
  EXPECT_FALSE(parse_roster_toml(tables, "").ok());
}

TEST(RosterFile, OfAnotherFormatIsRefusedAsSuch) {
  EXPECT_THAT(complaint_about("format = 4\n", ""),
              HasSubstr("is in format 3, but this program reads only format 4"));
  EXPECT_THAT(complaint_about("format = 4", "format = 5\nnews = 1"), HasSubstr("is in format 5"));
  Bytes bytes = encode(roster_of(2));
  bytes[3] = '3';
  EXPECT_THAT(std::string{parse_roster(bytes).status().message()}, HasSubstr("is in format 3"));
}

TEST(RosterFile, ErrorsNameTheLineAndTheRemedy) {
  EXPECT_THAT(complaint_about("address", "adress"),
              HasSubstr("roster.toml:27: unknown key \"adress\"; the keys"));
  EXPECT_THAT(complaint_about("version = 1", "version = \"1\""),
              HasSubstr(":4: \"version\" must be a whole"));
  EXPECT_THAT(complaint_about("version = 1", "version = 2"), HasSubstr(":4: the roster has version 2"));
  EXPECT_THAT(complaint_about("\"site-1\"", "\"site-0\""),
              HasSubstr(":24: member \"site-0\" needs a name of its"));
  EXPECT_THAT(complaint_about("\"ledger\"\nkey = \"", "\"ledger\"\nkey = \"0"),
              HasSubstr(":33: \"key\" must be 64 hexadecimal"));
  EXPECT_THAT(complaint_about("site-1.example", "other"), HasSubstr(":4: a signature does not match"));
  EXPECT_THAT(complaint_about("[[member]]", "[[member"), HasSubstr("roster.toml:24: "));
}

}  // namespace
}  // namespace tallyrun::ledger
