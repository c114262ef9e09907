#include "custody/keeping/records.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include <fstream>

#include "base/struct_codec.h"
#include "custody/keeping/migration.h"
#include "custody/keeping/untagged.h"
#include "store/mirror.h"

namespace tallyrun::custody {
namespace {

constexpr MemberId kOrigin{300};
const ledger::Tip kTip{.offset = 12, .height = 13, .next_sequence = 14, .hash = {15}, .mark = 16};
const ledger::Seal kSeal{.origin = kOrigin,
                         .incarnation = 1,
                         .height = 2,
                         .content = {3},
                         .signature = {4},
                         .terms = {.roster_version = 5, .numbers = {6}}};
const ledger::Checkpoint kCheckpoint{.origin = kOrigin, .tip = kTip, .producers = {15}, .seal = kSeal};

// With all that is left of format 5.
Memory old_memory() {
  Memory memory{.own = {.epoch = 1, .counter = 2, .recovering = true}, .log_end = 3};
  memory.peers = {{.inherited = quorum::Inherited{.epoch = 1, .counter = 2, .tags = {3}}}, {}, {}, {}};
  memory.consumers.named["ledger"] = {
      .cursor = {{{kOrigin, {8, {9}}}}}, .scope = Scope::kNamedStreams, .in_doubt = {kOrigin}};
  memory.consumers.lost = {10};
  memory.announcements = {.own = {{kOrigin, 20}}};
  memory.forks[kOrigin].one = kSeal;
  memory.ages = {.uptime = 11h, .recovered_at = 1h, .snapshots = {{17s, {18, 19}}}};
  memory.left_behind[kOrigin] = kSeal;
  return memory;
}

const FloorsRecord kFloors{{{kOrigin, {kCheckpoint}}}};
const GivenUpRecord kGivenUp{.floor = kTip, .gap_for_majority = 1, .gap_for_all = 2};
const ProducersRecord kProducers{.keys = {{ledger::ProducerId{7}, {ledger::Digest{1}, ledger::Digest{2}}}},
                                 .was_spoiled = true};
const StatesRecord kStates{{kCheckpoint, {}}};

// Those values, as release 0.1.0 encoded them.
Bytes in_format5(std::string_view wanted) {
  std::ifstream file{"src/custody/keeping/format5_records.txt"};
  std::string name, hex;
  while (file >> name >> hex && name != wanted) continue;
  EXPECT_EQ(name, wanted);
  const std::string bytes = absl::HexStringToBytes(hex);
  return {bytes.begin(), bytes.end()};
}

void for_each_record(const auto& visit) {
  std::apply([&](const auto&... records) { (visit(records), ...); },
             std::tuple{old_memory(), kFloors, kGivenUp, kProducers, kStates});
}

template <typename Record>
void expect_to_parse_as(ByteView bytes, const Record& record) {
  EXPECT_EQ(encode_struct(parse_record<Record>(bytes)), encode_struct(std::optional{record}))
      << Record::kName;
}

TEST(Records, SurviveEncoding) {
  for_each_record([](const auto& record) { expect_to_parse_as(encode_record(record), record); });
  Memory memory = old_memory();
  memory.consumers.named["\xff"].owner = "treasury";
  memory.consumers.named["archive"].archived = {{kOrigin, {.next = 7, .height = 9}}};
  memory.consumers.named["archive"].left_out = {kOrigin};
  memory.announcements.version = {1, 2, 3};
  memory.announcements.attested = {4, 5, 6};
  memory.announcements.roster_version = 3;
  memory.announcements.at_admission = {{kOrigin, 17}};
  memory.announcements.admissions_seen = 2;
  memory.ages.emptied_at = 2h;
  memory.ages.doubted_at = 3h;
  expect_to_parse_as(encode_record(memory), memory);
  expect_to_parse_as(encode_record(Memory{}), Memory{});
}

// The migration goes by the tags, so this also fails if one of them changes.
TEST(Records, OfFormat5AreMigratedWhole) {
  for_each_record([](const auto& record) {
    expect_to_parse_as(migrate_record(record.kName, untagged::kFormat5, in_format5(record.kName)).value(),
                       record);
  });
}

TEST(Records, OfALaterReleaseAreReadWithoutItsFields) {
  const Bytes field_1000{0xc2, 0x3e, 3, 'n', 'e', 'w'};
  for_each_record([&](const auto& record) {
    Bytes bytes = encode_record(record);
    Writer{bytes}.bytes(field_1000);
    expect_to_parse_as(migrate_record(record.kName, store::kFormatVersion, bytes).value(), record);
  });
  EXPECT_EQ(migrate_record("of-a-later-release", store::kFormatVersion, field_1000).value(), field_1000);
}

TEST(Records, ThatDoNotParseAreRefused) {
  for_each_record([](const auto& record) {
    for (auto [format, bytes] : {std::pair{untagged::kFormat5, in_format5(record.kName)},
                                 std::pair{store::kFormatVersion, encode_record(record)}}) {
      bytes.pop_back();
      EXPECT_TRUE(absl::IsFailedPrecondition(migrate_record(record.kName, format, bytes).status()))
          << record.kName;
    }
  });
  EXPECT_FALSE(migrate_record(Memory::kName, store::kFormatVersion, {}).ok());
}

}  // namespace
}  // namespace tallyrun::custody
