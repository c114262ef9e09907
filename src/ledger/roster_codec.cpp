// The canonical form of a roster. Fields without a size are varints, and texts begin with their length.
//   roster   = "TRR1" network:16 version operator_key:32 floor_bytes_per_second retention_ms
//              members former bounds* sig:64
//   members  = count (id name address weight:f64 leaving count key:32* count producer*)*
//   producer = id name key:32 added_in (0 | revoked_in)
//   bounds   = member_id count (retired_key:32 last_height)* (0 | 1 tip trimmed)
#include <cmath>

#include "base/codec.h"
#include "ledger/roster.h"

namespace tallyrun::ledger {
namespace {

void write_members(Writer& writer, const std::vector<Member>& members) {
  writer.varint(members.size());
  for (const Member& member : members) {
    writer.varint(index_of(member.id));
    writer.sized_bytes(as_bytes(member.name));
    writer.sized_bytes(as_bytes(member.address));
    writer.fixed(std::bit_cast<std::uint64_t>(member.weight));
    writer.varint(member.leaving);
    writer.varint(member.keys.size());
    for (const PublicKey& key : member.keys) writer.bytes(key);
    writer.varint(member.producers.size());
    for (const Producer& producer : member.producers) {
      writer.varint(static_cast<std::uint32_t>(producer.id));
      writer.sized_bytes(as_bytes(producer.name));
      writer.bytes(producer.key);
      writer.varint(producer.added_in);
      writer.varint(producer.revoked_in.value_or(0));
    }
  }
}

// Each entry holds a key, which bounds what a false count can make us allocate.
std::size_t read_count(Reader& reader) { return reader.varint(reader.left() / sizeof(PublicKey)); }

PublicKey read_key(Reader& reader) { return {reader.array<sizeof(PublicKey)>()}; }

std::vector<Member> read_members(Reader& reader) {
  std::vector<Member> members(read_count(reader));
  for (Member& member : members) {
    member.id = member_at(reader.varint(UINT16_MAX));
    member.name = as_text(reader.sized_bytes());
    member.address = as_text(reader.sized_bytes());
    member.weight = std::bit_cast<double>(reader.fixed<std::uint64_t>());
    member.leaving = reader.varint(1) == 1;
    member.keys.resize(read_count(reader));
    for (PublicKey& key : member.keys) key = read_key(reader);
    member.producers.resize(read_count(reader));
    for (Producer& producer : member.producers) {
      producer.id = static_cast<ProducerId>(reader.varint(UINT32_MAX));
      producer.name = as_text(reader.sized_bytes());
      producer.key = read_key(reader);
      producer.added_in = reader.varint(INT64_MAX);
      if (const std::uint64_t version = reader.varint(INT64_MAX)) producer.revoked_in = version;
    }
  }
  return members;
}

// Few members have any.
void write_bounds(Writer& writer, const std::vector<Member>& members) {
  for (const Member& member : members) {
    if (member.retired_keys.empty() && !member.end) continue;
    writer.varint(index_of(member.id));
    writer.varint(member.retired_keys.size());
    for (const RetiredKey& retired : member.retired_keys) {
      writer.bytes(retired.key);
      writer.varint(retired.last_height);
    }
    writer.varint(member.end.has_value());
    if (!member.end) continue;
    write_tip(writer, member.end->tip);
    writer.varint(member.end->trimmed);
  }
}

void read_bounds(Reader& reader, Roster& roster) {
  auto* member = const_cast<Member*>(roster.find_present_or_former(member_at(reader.varint(UINT16_MAX))));
  if (member == nullptr) return reader.fail();
  member->retired_keys.resize(read_count(reader));
  for (RetiredKey& retired : member->retired_keys) retired = {read_key(reader), reader.varint(INT64_MAX)};
  if (reader.varint(1) == 1) member->end = StreamEnd{read_tip(reader), reader.varint(1) == 1};
}

Bytes encode_contents(const Roster& roster) {
  Bytes bytes;
  Writer writer{bytes};
  writer.bytes(as_bytes(kRosterMagic));
  writer.bytes(roster.network);
  writer.varint(roster.version);
  writer.bytes(roster.operator_key);
  writer.varint(std::llround(roster.receiver_floor.bytes_per_second));
  writer.varint(roster.retention / 1ms);
  write_members(writer, roster.members);
  write_members(writer, roster.former_members);
  write_bounds(writer, roster.members);
  write_bounds(writer, roster.former_members);
  return bytes;
}

}  // namespace

Digest Roster::digest() const {
  return Hasher{"tallyrun roster v1", network}.bytes(encode_contents(*this)).finish();
}

Bytes encode(const Roster& roster) {
  Bytes bytes = encode_contents(roster);
  Writer{bytes}.bytes(roster.signature);
  return bytes;
}

absl::StatusOr<Roster> parse_roster(ByteView bytes) {
  Reader reader{bytes};
  if (as_text(reader.bytes(kRosterMagic.size())) != kRosterMagic) reader.fail();
  Roster roster{.network = reader.array<sizeof(NetworkId)>(),
                .version = reader.varint(INT64_MAX),
                .operator_key = read_key(reader),
                .receiver_floor = {static_cast<double>(reader.varint())},
                .retention = std::chrono::milliseconds{reader.varint(kRetentionMax / 1ms)},
                .members = read_members(reader),
                .former_members = read_members(reader)};
  while (reader.ok() && reader.left() > sizeof(Signature)) read_bounds(reader, roster);
  roster.signature = reader.array<sizeof(Signature)>();
  if (!reader.done()) return absl::InvalidArgumentError("malformed roster");
  TALLYRUN_TRY(check(roster));
  return roster;
}

}  // namespace tallyrun::ledger
