#include <gmock/gmock.h>

#include "ledger/checkpoint.h"
#include "ledger/governance.h"
#include "ledger/hex.h"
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
  roster.quorum_share = {3, 5};
  roster.keepers = 7;
  roster.members[0].suspended = true;
  roster.members[1].other_addresses = {"[::1]:7400", "second.example:7400"};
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
  EXPECT_THAT(complaint_about("format = 5", "format = 2"),
              HasSubstr("is in format 2, but this program reads only formats 3 to 5"));
  EXPECT_THAT(complaint_about("format = 5", "format = 6\nnews = 1"), HasSubstr("is in format 6"));
  EXPECT_THAT(complaint_about("format = 5", "format = \"5\""),
              HasSubstr(":2: \"format\" must be a whole number, without quotes"));
  EXPECT_THAT(complaint_about("format = 5", "format = 4"), HasSubstr("\"format\" must be 5 with"));
  Bytes bytes = encode(roster_of(2));
  bytes[3] = '2';
  EXPECT_THAT(std::string{parse_roster(bytes).status().message()}, HasSubstr("is in format 2"));
}

TEST(Roster, OfAFeatureLevelThatThisProgramLacksIsRefusedAsSuch) {
  const auto is_clear = HasSubstr("needs feature level 99, but this program has only level");
  EXPECT_THAT(
      complaint_about(fmt::format("feature_level = {}", kFeatureLevel), "feature_level = 99\nnews = 1"),
      is_clear);
  const auto first = std::make_shared<const Roster>(roster_of(2));
  Roster next = child_of(first);
  next.feature_level = 99;
  // A member cannot raise that alarm without the governors.
  EXPECT_TRUE(absl::IsInvalidArgument(parse_offered_roster(encode(next), first).status()));
  next.sign(kGovernor);
  for (const absl::Status& status : {parse_offered_roster(encode(next), first).status(),
                                     check_roster_format(encode(next)), check_step(next)}) {
    EXPECT_TRUE(absl::IsUnimplemented(status));
    EXPECT_THAT(std::string{status.message()}, is_clear);
  }
}

Roster in_format4() {
  Roster roster = roster_of(2);
  roster.feature_level = 0;
  roster.sign(kGovernor);
  return roster;
}

TEST(Roster, KeepsItsDigestForEver) {
  EXPECT_EQ(to_hex(in_format4().digest()),
            "1833f1f85424df3d8a34f4095c47ed4978ad65a488ef296f9b0bd5b66a86f4bf");
  Roster roster = roster_of(2);
  roster.feature_level = kLevelOfTaggedRosters;
  roster.quorum_share = kMajority;
  roster.members[0].other_addresses = {"second.example:7400"};
  EXPECT_EQ(to_hex(roster.digest()), "a66e0ff94a1a0f81c013f7801dd5f7c70cce1671aae464390646d44a3ca437f2");
}

TEST(Roster, GoesOnFromFormat4AndNeverBack) {
  auto last = std::make_shared<const Roster>(in_format4());
  const auto step = [&](const std::function<void(Roster&)>& edit) {
    Roster next = child_of(last);
    edit(next);
    next.sign(kGovernor);
    const absl::Status status = check_step(next);
    if (status.ok()) last = std::make_shared<const Roster>(next);
    EXPECT_EQ(*parse_roster(encode(*last)).value(), *last);
    EXPECT_EQ(parse_roster_toml(to_toml(*last), "").value(), *last);
    return std::string{status.message()};
  };
  const auto add_address = [](Roster& it) { it.members[0].other_addresses = {"second.example:7400"}; };
  const auto lower_share = [](Roster& it) { it.quorum_share = kMajority; };

  EXPECT_EQ(step([](Roster& it) { it.members[1].weight = 2; }), "");
  EXPECT_EQ(format_of(*last), 4);
  EXPECT_THAT(step(add_address), HasSubstr("needs feature level 1"));
  EXPECT_THAT(step(lower_share), HasSubstr("needs feature level 1"));
  EXPECT_EQ(step([](Roster& it) { it.feature_level = 1; }), "");
  EXPECT_EQ(step(add_address), "");
  EXPECT_EQ(step(lower_share), "");
  EXPECT_EQ(step([](Roster& it) { it.quorum_share = {}; }), "");
  EXPECT_EQ(step([](Roster& it) { it.members[0].other_addresses.clear(); }), "");
  EXPECT_THAT(step([](Roster& it) { it.feature_level = 0; }), HasSubstr("cannot fall"));
}

TEST(Roster, InFormat4HasNoSuspensionAndNoOtherNumberOfKeepers) {
  std::array rosters{in_format4(), in_format4()};
  rosters[0].members[1].suspended = true;
  rosters[1].keepers = 5;
  for (const Roster& roster : rosters)
    EXPECT_THAT(find_flaw(roster).value().text, HasSubstr("feature level 1"));
  EXPECT_THAT(complaint_about("retention_ms", "keepers = 3\nretention_ms"), HasSubstr("4 to 100 keepers"));
}

TEST(QuorumShare, IsRoundedUpAndOverHalf) {
  for (const auto& [voters, two_thirds, majority] : std::vector<std::array<std::size_t, 3>>{
           {1, 1, 1}, {2, 2, 2}, {3, 2, 2}, {4, 3, 3}, {5, 4, 3}, {16, 11, 9}, {60, 40, 31}}) {
    EXPECT_EQ(roster_of(voters).commit_quorum(), two_thirds);
    EXPECT_EQ(kMajority.of(voters), majority);
  }
}

TEST(QuorumShare, IsReadAsPeopleWriteIt) {
  for (const char* text : {"3/5", " 6 / 10 ", "60%", "60 %"})
    EXPECT_EQ(parse_quorum_share(text), (QuorumShare{3, 5})) << text;
  for (const char* text : {"majority", "Majority", "1/2"})
    EXPECT_EQ(parse_quorum_share(text), kMajority) << text;
  for (const char* text : {"", "0/0", "1/0", "49%", "67%", "3/4", "-3/5", "3/5/7", "40", "0.6", "3/5%"})
    EXPECT_FALSE(parse_quorum_share(text)) << text;
  EXPECT_THAT(complaint_about("retention_ms", "quorum_share = 0.6\nretention_ms"),
              HasSubstr(":8: \"quorum_share\" must be \"majority\", or"));
}

TEST(RosterFile, RefusesAddressesThatAreRepeatedOrTooMany) {
  const auto complaint = [](const std::string& list) {
    return complaint_about("address =", "other_addresses = " + list + "\naddress =");
  };
  EXPECT_THAT(complaint(R"(["site-1.example:7400"])"),
              HasSubstr("lists the address site-1.example:7400 twice"));
  EXPECT_THAT(complaint(R"(["a:1", "b:1", "c:1", "d:1"])"), HasSubstr("at most 4 addresses"));
  EXPECT_THAT(complaint(R"(["a:1, b:1"])"), HasSubstr("needs an address such as"));
  EXPECT_THAT(complaint("[7400]"), HasSubstr("text in quotes"));
  EXPECT_THAT(complaint(R"("a:1")"), HasSubstr("must be a list"));
}

TEST(RosterFile, ErrorsNameTheLineAndTheRemedy) {
  EXPECT_THAT(complaint_about("address", "adress"),
              HasSubstr("roster.toml:28: unknown key \"adress\"; the keys"));
  EXPECT_THAT(complaint_about("version = 1", "version = \"1\""),
              HasSubstr(":4: \"version\" must be a whole"));
  EXPECT_THAT(complaint_about("version = 1", "version = 2"), HasSubstr(":4: the roster has version 2"));
  EXPECT_THAT(complaint_about("\"site-1\"", "\"site-0\""),
              HasSubstr(":25: member \"site-0\" needs a name of its"));
  EXPECT_THAT(complaint_about("\"ledger\"\nkey = \"", "\"ledger\"\nkey = \"0"),
              HasSubstr(":34: \"key\" must be 64 hexadecimal"));
  EXPECT_THAT(complaint_about("site-1.example", "other"), HasSubstr(":4: a signature does not match"));
  EXPECT_THAT(complaint_about("[[member]]", "[[member"), HasSubstr("roster.toml:25: "));
}

}  // namespace
}  // namespace tallyrun::ledger
