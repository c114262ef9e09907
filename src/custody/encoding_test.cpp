#include <gtest/gtest.h>

#include "custody/keeping/memory.h"
#include "custody/talking/message.h"
#include "streams/carrier.h"

namespace tallyrun::custody {
namespace {

constexpr MemberId kOrigin{300};
const Cutoffs kCutoffs{{1, {2}}, {{{3, 4, 5, {6}}, true}}};
const Fork kFork{{kOrigin, 1, 2, {3}, {4}}, {kOrigin, 5, 2, {6}, {7}}};

template <typename Value>
void expect_round_trip_and_no_prefix(const Value& value, std::optional<Value> (*parse)(ByteView)) {
  const Bytes bytes = encode(value);
  EXPECT_EQ(parse(bytes), value);
  for (std::size_t size = 0; size < bytes.size(); ++size) EXPECT_FALSE(parse({bytes.data(), size}));
}

ledger::Mark fingerprint(ByteView bytes) { return ledger::mark_of(ledger::sha256(bytes)); }

const Attestation kAttestation{1, 2, {3}, 5, {4}};

TEST(Note, SurvivesEncoding) {
  Note note{1,
            2,
            3,
            4,
            true,
            Claim{5, 6, true, 2, {3, 4}},
            7,
            true,
            true,
            std::nullopt,
            8,
            9,
            {11, 12},
            10,
            true,
            14,
            Answer{15, {16, {17}}, true, true},
            kAttestation};
  expect_round_trip_and_no_prefix(note, parse_note);
  note.attestation = kAttestation;
  EXPECT_EQ(parse_note(encode(note)), note);
}

// Eight of its bytes are the mark of what is held.
TEST(Note, IsSmallAfterAnHourOfService) {
  const Note note{.roster_version = 3,
                  .floor = 15'000,
                  .promised = 5 << 24,
                  .counter_synced = 3600,
                  .held = {40'000, UINT64_MAX},
                  .consumed = 39'980};
  EXPECT_LE(encode(note).size(), 18 + sizeof(ledger::Mark));
}

TEST(Message, SurvivesEncoding) {
  const ChainQuery query{kOrigin, {1, {2}}};
  const Subject subject{Subject::Kind::kProposal, kOrigin};
  Bytes all;
  for (const Message& message : std::vector<Message>{
           query, ChainReply{query, true, {}, 3, 4, 5, 6, 0, true, false},
           ChainReply{query, false, kFork.one, 3, 4, 5}, kFork, FragmentRequest{{}, 1, 2},
           RosterDigest{3, {4}}, Fragment{subject, 1, 2, 3, {4, 5}}, Confirmations{1, {{kOrigin, 2}}, true},
           Endorsement{{1}}, IncarnationQuery{1}, IncarnationEnd{1, 2},
           CutoffNews{kOrigin, kCutoffs, true, 3}, Countersignature{{1}}}) {
    expect_round_trip_and_no_prefix(message, parse_message);
    Writer{all}.bytes(encode(message));
  }
  EXPECT_EQ(fingerprint(all), 4348808867723632366U)
      << "the format has changed, and so must the wire's version";
}

TEST(Message, OfHoldingsFitsWithAllItsStreams) {
  const Message holdings =
      Holdings{member_at(UINT16_MAX), std::vector<Offset>(Holdings::kStreamsMax, UINT64_MAX)};
  expect_round_trip_and_no_prefix(holdings, parse_message);
  EXPECT_LE(encode(holdings).size(), streams::kMessageBytesMax);
}

TEST(Message, OfReleasesFitsWithAllItsStreams) {
  const Message reply = ReleasesReply{member_at(UINT16_MAX), true,
                                      std::vector<ledger::Sequence>(ReleasesReply::kStreamsMax, UINT64_MAX)};
  expect_round_trip_and_no_prefix(reply, parse_message);
  EXPECT_LE(encode(reply).size(), streams::kMessageBytesMax);
}

TEST(Message, OfATailFitsWithAllItsBytes) {
  const TailQuery place{UINT64_MAX, UINT64_MAX, UINT64_MAX};
  const Message part = TailPart{place, Bytes(TailPart::kBytesMax)};
  for (const Message& message : {Message{place}, part})
    expect_round_trip_and_no_prefix(message, parse_message);
  EXPECT_LE(encode(part).size(), streams::kMessageBytesMax);
}

TEST(Message, OfConfirmationsFitsWithAllItsStreams) {
  Confirmations confirmations{.salt = UINT64_MAX};
  while (confirmations.proposals.size() < Confirmations::kStreamsMax)
    confirmations.proposals.emplace(member_at(UINT16_MAX - confirmations.proposals.size()), UINT64_MAX);
  EXPECT_LE(encode(confirmations).size(), streams::kMessageBytesMax);
}

TEST(Message, OfCutoffsFitsWithAllOfThem) {
  CutoffNews news{member_at(UINT16_MAX), {{UINT64_MAX}}, true, UINT64_MAX};
  while (news.cutoffs.is_final.size() < Cutoffs::kCountMax)
    news.cutoffs.is_final[{UINT64_MAX - news.cutoffs.is_final.size(), UINT64_MAX, UINT64_MAX}] = true;
  EXPECT_LE(encode(news).size(), streams::kMessageBytesMax);
}

TEST(Memory, SurvivesEncoding) {
  const ledger::Checkpoint waypoint{kOrigin, {12, 13, 14}, {15}};
  Memory memory{.own = {1, 2, true}, .log_end = 3};
  memory.continuity = {1, true, true, {2, 3}, 2, 4};
  memory.once_held[kOrigin] = waypoint.tip;
  memory.cutoffs[kOrigin] = kCutoffs;
  memory.peers = {{4, 5, true, true, true, kAttestation}, {.claimed = kAttestation}};
  memory.forks[kOrigin] = kFork;
  memory.ages = {11h, 1h, {{17s, {18, 19}}}, {kOrigin}};
  memory.waypoints = {{waypoint}, waypoint};
  memory.left_behind[kOrigin] = kFork.one;
  memory.consumers.named["ledger"] = {{{{kOrigin, {8, {9}}}}}, Scope::kNamedStreams, {kOrigin}};
  memory.consumers.lost = {10};
  memory.releases = {{{kOrigin, 20}}, ReleaseMemory::Sequences{{kOrigin, 21}}};
  expect_round_trip_and_no_prefix(memory, parse_memory);
  EXPECT_EQ(fingerprint(encode(memory)), 5302691912188787093U)
      << "the format has changed, and so must the disk's version";
}

}  // namespace
}  // namespace tallyrun::custody
