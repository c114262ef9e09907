// These cases are also the vectors in tests/vectors, for other languages. TALLYRUN_WRITE_VECTORS=1 rewrites
// them.
#include "clients/cpp/certificates.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <fstream>

#include "absl/strings/escaping.h"
#include "base/read.h"
#include "ledger/roster_chain.h"
#include "rpc/certificates.h"
#include "store/test_streams.h"

namespace tallyrun::client {
namespace {

using ledger::Roster;
using ledger::SigningKey;
using store::key_of;
using store::kNetwork;
using Certified = v1::CertifiedReceipt;
using Signers = std::map<std::size_t, SigningKey>;

const SigningKey kGovernor{ledger::Seed{99}};

SigningKey first_key(std::size_t member) { return key_of(member_at(member)); }
SigningKey second_key(std::size_t member) { return key_of(member_at(member + 50)); }

Signers first_keys(std::initializer_list<std::size_t> members) {
  Signers signers;
  for (const std::size_t member : members) signers.emplace(member, first_key(member));
  return signers;
}

// Version 1 has eight members, of whom the first seven vote. Version 2 gives members 2 and 3 new keys, and
// retires the old one of 3 after its first block. In version 3, member 7 votes in place of member 6.
Roster roster_of_version(std::uint64_t version) {
  Roster roster{.network = kNetwork, .governance = {{{"board", kGovernor.public_key()}}, 1, 1}};
  roster.feature_level = ledger::kLevelOfTaggedRosters;
  if (version > 1) roster = ledger::child_of(std::make_shared<const Roster>(roster_of_version(version - 1)));
  auto& members = roster.members;
  for (std::size_t id = members.size(); id < 8; ++id)
    members.push_back(
        {member_at(id), fmt::format("m{}", id), "host.invalid:7400", 1, {first_key(id).public_key()}});
  members[6].voter = version < 3;
  members[7].voter = version == 3;
  if (version == 2) {
    members[2].keys = {second_key(2).public_key(), first_key(2).public_key()};
    members[3].keys = {second_key(3).public_key()};
    members[3].retired_keys = {
        {first_key(3).public_key(), store::TestStream{member_at(3)}.grow().tip_after({})}};
    for (const std::size_t id : {2, 3}) roster.sign(first_key(id));
  }
  roster.sign(kGovernor);
  return roster;
}

// Batch 2 of member 1, under a tip that lies two blocks on, one of them without batches.
Certified certified(const Signers& signers, std::uint64_t version = 3, std::size_t height_of_third = 1) {
  store::TestStream first{member_at(1)}, third{member_at(3)};
  for (const std::size_t batches : {2, 0, 1}) first.grow(batches, 4);
  while (third.blocks.size() < height_of_third) third.grow();

  const quorum::Configuration configuration = quorum::Configuration::of(roster_of_version(version));
  quorum::CertifiedReceipt whole{first.blocks[0].receipt(1), {kNetwork, configuration.digest()}};
  whole.certificate.roster_version = version;
  for (const ledger::HashedBlock& block : first.blocks) whole.proof.push_back(ledger::outline_of(block));
  for (const store::TestStream* it : {&first, &third})
    whole.certificate.streams[it->origin] = {it->tips.back(), it->blocks.back().seal()};
  for (const auto& [voter, key] : signers)
    whole.certificate.signatures[member_at(voter)] =
        key.sign(statement(configuration, whole.certificate.tips()));
  return rpc::to_message(whole);
}

Certified edited(const std::function<void(Certified&)>& edit) {
  Certified message = certified(first_keys({0, 1, 4}));
  edit(message);
  return message;
}

v1::Certificate& certificate(Certified& it) { return *it.mutable_certificate(); }
v1::CertifiedTip& tip(Certified& it) { return *certificate(it).mutable_tips(0); }
auto& blocks(Certified& it) { return *it.mutable_proof()->mutable_blocks(); }

struct Case {
  std::string name;
  std::string verdict;  // "valid N", with the roster's version, or some words of the error
  Certified given;
  std::string payload = std::string(4, '\2');
};

std::vector<Case> cases() {
  const std::string one_short = "2 of the 3 voters", unsigned_tips = "0 of the 3 voters";
  const std::string no_chain = "do not lead to the certified tip";
  return {
      {"true", "valid 3", certified(first_keys({0, 1, 7}))},
      {"earlier voters", "valid 2", certified(first_keys({0, 1, 6}), 1)},
      {"a replaced key", "valid 3", certified(first_keys({0, 1, 2}))},
      {"new keys", "valid 3", certified({{0, first_key(0)}, {2, second_key(2)}, {3, second_key(3)}})},
      {"a retired key to spare", "valid 3", certified(first_keys({0, 3, 4, 5}))},
      {"a retired key", one_short, certified(first_keys({0, 1, 3}))},
      {"too few", one_short, certified(first_keys({0, 1}))},
      {"a former voter", "member 6 is none of its voters", certified(first_keys({0, 1, 6}))},
      {"a later voter", "member 7 is none of its voters", certified(first_keys({0, 1, 7}), 1)},
      {"a stranger", "member 9 is none of its voters", certified(first_keys({0, 1, 9}))},
      {"a stranger to spare", "member 9 is none of its voters", certified(first_keys({0, 1, 4, 9}))},
      {"one key for two voters", one_short,
       certified({{0, first_key(0)}, {1, first_key(1)}, {4, first_key(1)}})},
      {"a block beyond its key's retirement", "m3 did not sign", certified(first_keys({0, 1, 4}), 3, 2)},
      {"one voter twice", "rising member",
       edited([](auto& it) { *certificate(it).mutable_signatures(2) = certificate(it).signatures(1); })},
      {"tips out of order", "rising member",
       edited([](auto& it) { certificate(it).mutable_tips()->SwapElements(0, 1); })},
      {"a short hash", "malformed",
       edited([](auto& it) { tip(it).mutable_tip()->mutable_hash()->pop_back(); })},
      {"foreign", "another network", edited([](auto& it) { certificate(it).mutable_network()->at(1) = 1; })},
      {"a key of a later roster", "newer roster", edited([](auto& it) {
         it = certified({{0, first_key(0)}, {1, first_key(1)}, {4, second_key(4)}});
         certificate(it).set_roster_version(4);
       })},
      {"unknown voters", "no roster has",
       edited([](auto& it) { certificate(it).mutable_configuration()->at(0) ^= 1; })},
      {"a tip left out", unsigned_tips,
       edited([](auto& it) { certificate(it).mutable_tips()->RemoveLast(); })},
      {"a longer tip", unsigned_tips, edited([](auto& it) { tip(it).mutable_tip()->set_next_sequence(9); })},
      {"another seal", "not that of its tip",
       edited([](auto& it) { tip(it).mutable_seal()->set_incarnation(2); })},
      {"no proof", no_chain, edited([](auto& it) { blocks(it).Clear(); })},
      {"a proof that stops short", no_chain, edited([](auto& it) { blocks(it).RemoveLast(); })},
      {"a proof with a gap", no_chain, edited([](auto& it) { blocks(it).DeleteSubrange(1, 1); })},
      {"a short outline", no_chain, edited([](auto& it) { blocks(it)[0].mutable_outline()->resize(6); })},
      {"a batch slipped in", no_chain, edited([](auto& it) {
         blocks(it)[0].mutable_outline()->back() ^= 1;
         it.mutable_receipt()->mutable_digest()->back() ^= 1;
       })},
      {"a later block", "does not begin with",
       edited([](auto& it) { it.mutable_receipt()->set_sequence(3); })},
      {"its neighbour", "another batch", edited([](auto& it) { it.mutable_receipt()->set_sequence(1); })},
      {"another incarnation", "another batch",
       edited([](auto& it) { it.mutable_receipt()->set_incarnation(2); })},
      {"another origin", no_chain, edited([](auto& it) { it.mutable_receipt()->set_origin(3); })},
      {"an origin without a tip", "has no tip",
       edited([](auto& it) { it.mutable_receipt()->set_origin(0); })},
      {"another payload", "another payload", certified(first_keys({0, 1, 4})), "other"},
  };
}

TEST(Certificates, AreThoseOfThePublishedVectors) {
  std::string lines;
  for (const Case& it : cases()) {
    lines += fmt::format(R"({{"name":"{}","verdict":"{}","payload":"{}","certified_receipt":"{}"}})", it.name,
                         it.verdict, absl::Base64Escape(it.payload),
                         absl::Base64Escape(it.given.SerializeAsString())) +
             '\n';
  }
  if (std::getenv("TALLYRUN_WRITE_VECTORS") != nullptr) {
    std::ofstream{"tests/vectors/certificates.jsonl"} << lines;
    std::ofstream{"tests/vectors/roster.toml"} << ledger::to_toml(roster_of_version(3));
  }
  EXPECT_TRUE(read_file("tests/vectors/certificates.jsonl").value() == lines);
}

TEST(Certificates, AreJudgedByTheRosterFileAlone) {
  const absl::StatusOr<Roster> roster = ledger::read_roster_file("tests/vectors/roster.toml");
  ASSERT_OK(roster);
  for (const Case& it : cases()) {
    const absl::StatusOr<std::uint64_t> version = verify(it.given, *roster, it.payload);
    EXPECT_THAT(version.ok() ? fmt::format("valid {}", *version) : version.status().ToString(),
                testing::HasSubstr(it.verdict))
        << it.name;
  }
}

TEST(Certificates, OfLaterVotersAskForANewerRoster) {
  const v1::Certificate newer = certified(first_keys({0, 1, 4})).certificate();
  EXPECT_TRUE(absl::IsFailedPrecondition(verify(newer, roster_of_version(2)).status()));
}

TEST(Certificates, HaveNoFieldThatNobodyHasSigned) {
  const Certified padded =
      edited([](auto& it) { tip(it).GetReflection()->MutableUnknownFields(&tip(it))->AddVarint(99, 1); });
  EXPECT_TRUE(absl::IsInvalidArgument(verify(padded.certificate(), roster_of_version(3)).status()));
}

TEST(Certificates, OfARetiredKeyStillHoldByTheRosterOfTheirTime) {
  EXPECT_EQ(verify(certified(first_keys({0, 1, 3}), 1), roster_of_version(1)).value(), 1);
}

}  // namespace
}  // namespace tallyrun::client
