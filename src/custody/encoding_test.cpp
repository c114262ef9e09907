#include <gtest/gtest.h>

#include "custody/talking/message.h"
#include "streams/carrier.h"

namespace tallyrun::custody {
namespace {

constexpr MemberId kOrigin{300};
const Fork kFork{{kOrigin, 1, 2, {3}, {4}}, {kOrigin, 5, 2, {6}, {7}}};

template <typename Value>
void expect_round_trip_and_no_prefix(const Value& value, std::optional<Value> (*parse)(ByteView)) {
  const Bytes bytes = encode(value);
  EXPECT_EQ(parse(bytes), value);
  for (std::size_t size = 0; size < bytes.size(); ++size) EXPECT_FALSE(parse({bytes.data(), size}));
}

void expect_round_trip_and_no_prefix(const Message& message) {
  const Bytes bytes = encode(message);
  EXPECT_EQ(parse_message(bytes).value(), message);
  for (std::size_t size = 0; size < bytes.size(); ++size)
    EXPECT_TRUE(absl::IsInvalidArgument(parse_message({bytes.data(), size}).status()));
}

ledger::Mark fingerprint(ByteView bytes) { return ledger::mark_of(ledger::sha256(bytes)); }

TEST(Note, TellsAnAllowanceOfNothingFromNone) {
  for (const Note& note : {Note{.allowance = 0}, Note{.allowance = 7, .awaits_floor = true}, Note{}})
    EXPECT_EQ(parse_note(encode(note)), note);
}

TEST(Note, NamesThoseWhoArePastTheLongestLag) {
  const Note note{.passed = {MemberId{3}, MemberId{999}}};
  EXPECT_EQ(parse_note(encode(note)), note);
}

TEST(Note, TellsOfTheRecipientsStandby) {
  expect_round_trip_and_no_prefix(Note{.standby_level = 5, .is_standby_clear = true, .stops_clear = true},
                                  parse_note);
}

TEST(Note, SurvivesEncoding) {
  const Note note{1,    {5, 6}, 2,        3,  7,    4,    true, true, true,
                  true, {8, 9}, {11, 12}, 10, true, true, true, 14,   15};
  expect_round_trip_and_no_prefix(note, parse_note);
  expect_round_trip_and_no_prefix(Note{.time_ms = 1, .echoed_time_ms = 2}, parse_note);
}

TEST(Note, OfALaterReleaseIsReadWithoutItsFlagsAndExtensions) {
  Bytes bytes = encode(Note{.roster_version = 3});
  const Bytes flags_512_and_2_to_20{0x80, 0x84, 0x40}, extension_99{99, 2, 0xff, 0xff, 0};
  bytes.erase(bytes.begin());
  bytes.insert(bytes.begin(), flags_512_and_2_to_20.begin(), flags_512_and_2_to_20.end());
  Writer{bytes}.bytes(extension_99);
  EXPECT_EQ(parse_note(bytes), (Note{.roster_version = 3}));
}

// Eight of its bytes are the mark of what is held.
TEST(Note, IsSmallAfterAnHourOfService) {
  const Note note{.roster_version = 3,
                  .pulse = {5, 3600},
                  .floor = 15'000,
                  .echo = {5, 3600},
                  .held = {40'000, UINT64_MAX},
                  .consumed = 39'980};
  EXPECT_LE(encode(note).size(), 20 + sizeof(ledger::Mark));
}

// The fields are named, so that the fingerprint changes if a struct and its schema disagree about their
// order.
TEST(Message, SurvivesEncoding) {
  const ChainQuery query{.origin = kOrigin, .landmark = {1, {2}}};
  const Subject subject{.kind = Subject::Kind::kWatermarks, .origin = kOrigin};
  Bytes all;
  for (const Message& message : std::vector<Message>{
           query, ChainReply{.query = query, .agrees = true, .synced = 3, .floor = 4},
           ChainReply{.instead = kFork.one}, kFork, FragmentRequest{.from = 1, .since = 2},
           RosterDigest{3, {4}},
           Fragment{.subject = subject, .version = 1, .size = 2, .from = 3, .bytes = {4, 5}},
           KeepingQuery{{kOrigin}}, Keeping{1, {{kOrigin, {.kept = 3, .floor = 4, .kept_from = 5}}}},
           BranchQuery{kOrigin, {1, {2}}, 3}, HoldingsQuery{kOrigin}, Holdings{kOrigin, {1, 0}},
           BranchReply{
               .committed = 1, .proof = {{.epoch = 2, .nonce = 3, .parent = {4, 5}}}, .promises = 6}}) {
    expect_round_trip_and_no_prefix(message);
    Writer{all}.bytes(encode(message));
  }
  EXPECT_EQ(fingerprint(all), 8531213392616306932U) << "an earlier release would misread these messages";
}

TEST(Message, OfABranchSaysUnderWhichRosterItWasGiven) {
  expect_round_trip_and_no_prefix(BranchReply{.roster_version = 3});
}

TEST(Message, OfARecallSurvivesEncodingAndFitsAtItsLargest) {
  const RecallQuery query{.ticket = UINT64_MAX, .first = kOrigin, .age = 24h * 365, .time_ms = INT64_MAX};
  const RecallReply reply{query, std::vector<ledger::Sequence>(RecallReply::kStreamsMax, INT64_MAX)};
  expect_round_trip_and_no_prefix(query);
  expect_round_trip_and_no_prefix(reply);
  EXPECT_LE(encode(reply).size(), streams::kMessageBytesMax);
}

TEST(Message, OfFootholdsSurvivesEncodingUpToItsLimit) {
  FootholdReply reply{.begin = 1, .tips = {FootholdReply::kTipsMax, ledger::Tip{2, 3, 4, {5}, 6}}};
  expect_round_trip_and_no_prefix(FootholdQuery{.origin = kOrigin});
  expect_round_trip_and_no_prefix(reply);
  reply.tips.emplace_back();
  EXPECT_FALSE(parse_message(encode(reply)).ok());
}

TEST(Message, OfCatchingUpSurvivesEncoding) {
  const quorum::Prepare prepare{.member = kOrigin, .epoch = 2, .nonce = 3, .signature = {4}};
  const quorum::Question question{.prepare = prepare,
                                  .configuration = {5},
                                  .streams = 6,
                                  .round = 7,
                                  .first = kOrigin,
                                  .wants_promise = true};
  const quorum::Answer answer{.round = 1,
                              .epoch = 2,
                              .last_start = 3,
                              .handover = {4, true},
                              .promise = quorum::Promise{{5, 6}, 4, {7}},
                              .tip = ledger::Tip{.height = 6},
                              .first = kOrigin,
                              .heights = {8},
                              .standings = {quorum::Standing::kIntact},
                              .hashes = {9},
                              .promised = {10}};
  Bytes all;
  for (const Message& message : std::vector<Message>{question, answer, quorum::PreparesQuery{{kOrigin}},
                                                     quorum::Prepares{{prepare}}}) {
    expect_round_trip_and_no_prefix(message);
    Writer{all}.bytes(encode(message));
  }
  EXPECT_EQ(fingerprint(all), 16763503744882467923U) << "an earlier release would misread these messages";
}

TEST(Message, OfCatchingUpFitsAtItsLargest) {
  constexpr std::uint64_t kMost = UINT64_MAX;
  constexpr std::size_t kBytesOfStream = 25, kStreams = quorum::Answer::kStreamBytesMax / kBytesOfStream + 1;
  const MemberId last = member_at(UINT16_MAX);
  const quorum::Answer answer{kMost,
                              kMost,
                              kMost,
                              {UINT32_MAX, true},
                              quorum::Promise{{kMost, kMost}, UINT32_MAX},
                              ledger::Tip{kMost, kMost, kMost, {}, kMost},
                              last,
                              std::vector(kStreams, kMost),
                              std::vector(kStreams, quorum::Standing::kCurrent),
                              std::vector<quorum::Mac>(kStreams),
                              std::vector(kStreams, kMost)};
  const quorum::Prepares prepares{
      std::vector(quorum::Prepares::kCountMax, quorum::Prepare{last, kMost, kMost})};
  EXPECT_LE(encode(Message{answer}).size(), streams::kMessageBytesMax);
  EXPECT_LE(encode(Message{prepares}).size(), streams::kMessageBytesMax);
}

TEST(Message, OfHoldingsFitsWithAllItsStreams) {
  const Message holdings =
      Holdings{member_at(UINT16_MAX), std::vector<Offset>(Holdings::kStreamsMax, UINT64_MAX)};
  expect_round_trip_and_no_prefix(holdings);
  EXPECT_LE(encode(holdings).size(), streams::kMessageBytesMax);
}

TEST(Message, OfKeepingFitsWithAllItsStreams) {
  Keeping keeping{.incarnation = UINT64_MAX};
  while (keeping.words.size() < KeepingQuery::kStreamsMax)
    keeping.words[member_at(UINT16_MAX - keeping.words.size())] = {UINT64_MAX, UINT64_MAX, UINT64_MAX};
  expect_round_trip_and_no_prefix(Message{keeping});
  EXPECT_LE(encode(keeping).size(), streams::kMessageBytesMax);
}

TEST(Message, OfAProofFitsWithAllItsPromises) {
  constexpr std::uint64_t kMost = UINT64_MAX;
  const MemberId last = member_at(UINT16_MAX);
  quorum::EpochProof proof{last, kMost, kMost, {}, {kMost, kMost}};
  while (proof.promises.size() < BranchReply::kPromisesMax)
    proof.promises[member_at(UINT16_MAX - proof.promises.size())] = {{kMost, kMost}, UINT32_MAX};
  EXPECT_LE(encode(BranchReply{{last, {kMost}, kMost}, kMost, true, proof, UINT32_MAX, {}, kMost}).size(),
            streams::kMessageBytesMax);
}

TEST(Message, OfALaterReleaseIsReadWithoutItsFields) {
  const Bytes holdings_query_with_field_9{11 << 3 | 2, 4, 1 << 3, 7, 9 << 3, 1};
  EXPECT_EQ(parse_message(holdings_query_with_field_9).value(), Message{HoldingsQuery{MemberId{7}}});
}

TEST(Message, OfAnUnknownKindIsNotMalformed) {
  const Bytes kind_1000{0xc2, 0x3e, 2, 1 << 3, 7};
  EXPECT_TRUE(absl::IsUnimplemented(parse_message(kind_1000).status()));
}

TEST(Message, IsMalformedIfAValueDoesNotFit) {
  const Bytes digest_of_one_byte{8 << 3 | 2, 3, 2 << 3 | 2, 1, 0};
  const Bytes holdings_query_for_member_65536{11 << 3 | 2, 4, 1 << 3, 0x80, 0x80, 4};
  for (const Bytes& bytes : {digest_of_one_byte, holdings_query_for_member_65536})
    EXPECT_TRUE(absl::IsInvalidArgument(parse_message(bytes).status()));
}

TEST(Message, OfAFragmentFitsWithAllItsBytes) {
  const Message fragment = Fragment{{Subject::Kind::kFloors, member_at(UINT16_MAX)},
                                    UINT64_MAX,
                                    UINT32_MAX,
                                    UINT32_MAX,
                                    Bytes(streams::kMessageBytesMax - 40)};
  EXPECT_LE(encode(fragment).size(), streams::kMessageBytesMax);
}

}  // namespace
}  // namespace tallyrun::custody
