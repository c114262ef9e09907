#include <gtest/gtest.h>

#include "custody/keeping/memory.h"
#include "custody/talking/message.h"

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

TEST(Note, SurvivesEncoding) {
  expect_round_trip_and_no_prefix(Note{1, 2, 3, 4, 17, true, Claim{5, 6, true}, true, true, 7, 8, 9, 10, 11,
                                       Answer{12, {13, 14}, 15, true, 16}},
                                  parse_note);
}

TEST(Note, IsSmallAfterAnHourOfService) {
  const Note note{.roster_version = 3,
                  .counter = 3600,
                  .consumers = 1,
                  .checkpoint = 15'000,
                  .promised = 5 << 24,
                  .counter_synced = 3600,
                  .consumed = 39'980,
                  .held = 40'000,
                  .received = 40'010};
  EXPECT_LE(encode(note).size(), 18);
}

TEST(Message, SurvivesEncoding) {
  const ChainQuery query{kOrigin, {1, 2}};
  for (const Message& message : std::vector<Message>{
           query, ChainReply{query, true, {}, 3, 4, 5}, ChainReply{query, false, kFork.one, 3, 4, 5}, kFork,
           FragmentRequest{{}, 1, 2}, RosterDigest{3, {4}}, Fragment{kOrigin, 1, 2, 3, {4, 5}},
           Confirmations{{{kOrigin, {1, 2}}}, true}, GapQuery{{{kOrigin, 1}}},
           GapReply{{{kOrigin, {1, GapReply::Finding::kTrimmed, {2}}}}}}) {
    expect_round_trip_and_no_prefix(message, parse_message);
  }
}

TEST(Memory, SurvivesEncoding) {
  Memory memory{1, 2, 3, true, {{4, 5, true, 6, 7, true}, {}}};
  memory.consumers["ledger"] = {{{{kOrigin, {8, 9}}}}, Scope::kNamedStreams, true};
  memory.consumers_lost = 10;
  memory.forks[kOrigin] = kFork;
  memory.uptime = 11h;
  memory.replay_from = {kOrigin, {12, 13, 14}, {15}};
  memory.waypoints.push_back({memory.replay_from, 16s});
  memory.recovered_at = 1h;
  memory.snapshots.push_back({17s, {18, 19}});
  memory.replicas_in_doubt = {kOrigin};
  expect_round_trip_and_no_prefix(memory, parse_memory);
}

}  // namespace
}  // namespace tallyrun::custody
