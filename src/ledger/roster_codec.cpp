// roster   = "TRR1" network:16 version operator_key:32 floor_bytes_per_second members former_members
// signature:64 members  = count (id name address weight:f64 count key:32* count producer*)* producer = id
// name key:32 revoked Fields without a size are varints, and texts begin with their length.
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
    writer.varint(member.keys.size());
    for (const PublicKey& key : member.keys) writer.bytes(key);
    writer.varint(member.producers.size());
    for (const Producer& producer : member.producers) {
      writer.varint(static_cast<std::uint32_t>(producer.id));
      writer.sized_bytes(as_bytes(producer.name));
      writer.bytes(producer.key);
      writer.varint(producer.revoked);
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
    member.keys.resize(read_count(reader));
    for (PublicKey& key : member.keys) key = read_key(reader);
    member.producers.resize(read_count(reader));
    for (Producer& producer : member.producers) {
      producer.id = static_cast<ProducerId>(reader.varint(UINT32_MAX));
      producer.name = as_text(reader.sized_bytes());
      producer.key = read_key(reader);
      producer.revoked = reader.varint(1) == 1;
    }
  }
  return members;
}

Bytes encode_contents(const Roster& roster) {
  Bytes bytes;
  Writer writer{bytes};
  writer.bytes(as_bytes(kRosterMagic));
  writer.bytes(roster.network);
  writer.varint(roster.version);
  writer.bytes(roster.operator_key);
  writer.varint(std::llround(roster.receiver_floor.bytes_per_second));
  write_members(writer, roster.members);
  write_members(writer, roster.former_members);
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
                .members = read_members(reader),
                .former_members = read_members(reader),
                .signature = reader.array<sizeof(Signature)>()};
  if (!reader.done()) return absl::InvalidArgumentError("malformed roster");
  TALLYRUN_TRY(check(roster));
  return roster;
}

}  // namespace tallyrun::ledger
