// Fields without a size are varints, and texts and floors begin with their length.
//   chain      = step+
//   step       = "TRR3" parent:32 network:16 version governance floor_bytes_per_second retention_ms
//                count lost_key_id* count member* count (key:32 signature:64)*
//   governance = 0 | count (name key:32)* quorum recovery_quorum
//   member     = id former name address weight:f64 leaving count key:32* count producer*
//                count (retired_key:32 last_height)* voter floor (0 | 1 tip trimmed)
//   producer   = id name key:32 added_in (0 | revoked_in) valid_through
// A step leaves out the governance and the members that are as in its parent. The digest covers the same
// form with nothing left out, and without the signatures.
#include "ledger/roster_codec.h"

#include <cmath>

#include "base/codec.h"
#include "ledger/roster_chain.h"

namespace tallyrun::ledger {
namespace {

using Shared = std::shared_ptr<const Roster>;

// Each entry holds a key, which bounds what a false count can make us allocate.
std::size_t read_count(Reader& reader) { return reader.varint(reader.left() / sizeof(PublicKey)); }

PublicKey read_key(Reader& reader) { return {reader.array<sizeof(PublicKey)>()}; }

void write_governance(Writer& writer, const Governance& governance) {
  writer.varint(governance.governors.size());
  for (const Governor& governor : governance.governors) {
    writer.sized_bytes(as_bytes(governor.name));
    writer.bytes(governor.key);
  }
  writer.varint(governance.quorum);
  writer.varint(governance.recovery_quorum);
}

void read_governance(Reader& reader, Governance& governance) {
  const std::size_t count = read_count(reader);
  if (count == 0) return;
  governance.governors.resize(count);
  for (Governor& governor : governance.governors)
    governor = {std::string{as_text(reader.sized_bytes())}, read_key(reader)};
  governance.quorum = reader.varint(UINT32_MAX);
  governance.recovery_quorum = reader.varint(UINT32_MAX);
}

void write_member(Writer& writer, const Member& member) {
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
    writer.varint(producer.valid_through);
  }
  writer.varint(member.retired_keys.size());
  for (const RetiredKey& retired : member.retired_keys) {
    writer.bytes(retired.key);
    writer.varint(retired.last_height);
  }
  writer.varint(member.voter);
  writer.sized_bytes(member.floor);
  writer.varint(member.end.has_value());
  if (!member.end) return;
  write_tip(writer, member.end->tip);
  writer.varint(member.end->trimmed);
}

Member read_member(Reader& reader, MemberId id) {
  Member member{.id = id};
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
    producer.valid_through = reader.varint(INT64_MAX);
  }
  member.retired_keys.resize(read_count(reader));
  for (RetiredKey& retired : member.retired_keys) retired = {read_key(reader), reader.varint(INT64_MAX)};
  member.voter = reader.varint(1) == 1;
  const ByteView floor = reader.sized_bytes();
  member.floor.assign(floor.begin(), floor.end());
  if (reader.varint(1) == 1) member.end = StreamEnd{read_tip(reader), reader.varint(1) == 1};
  return member;
}

void write_members(Writer& writer, const Roster& roster, const Roster* base) {
  const auto is_former = [](const Roster& in, const Member* member) { return !in.find(member->id); };
  std::vector<const Member*> members = roster.everybody();
  std::erase_if(members, [&](const Member* member) {
    const Member* const before = base ? base->find_present_or_former(member->id) : nullptr;
    return before && *before == *member && is_former(*base, member) == is_former(roster, member);
  });
  writer.varint(members.size());
  for (const Member* member : members) {
    writer.varint(index_of(member->id));
    writer.varint(is_former(roster, member));
    write_member(writer, *member);
  }
}

void read_members(Reader& reader, Roster& roster) {
  std::map<MemberId, std::pair<bool, Member>> changed;
  for (std::size_t left = read_count(reader); left > 0 && reader.ok(); --left) {
    const MemberId id = member_at(reader.varint(UINT16_MAX));
    changed[id] = {reader.varint(1) == 1, read_member(reader, id)};
  }
  for (auto* list : {&roster.members, &roster.former_members})
    std::erase_if(*list, [&](const Member& member) { return changed.contains(member.id); });
  for (auto& [id, entry] : changed)
    (entry.first ? roster.former_members : roster.members).push_back(std::move(entry.second));
  roster.sort();
}

Bytes encode_against(const Roster& roster, const Roster* base) {
  Bytes bytes;
  Writer writer{bytes};
  writer.bytes(as_bytes(kRosterMagic));
  writer.bytes(roster.parent.digest);
  writer.bytes(roster.network);
  writer.varint(roster.version);
  base && base->governance == roster.governance ? writer.varint(0)
                                                : write_governance(writer, roster.governance);
  writer.varint(std::llround(roster.receiver_floor.bytes_per_second));
  writer.varint(roster.retention / 1ms);
  writer.varint(roster.lost_keys.size());
  for (const MemberId id : roster.lost_keys) writer.varint(index_of(id));
  write_members(writer, roster, base);
  return bytes;
}

// All that follows the parent's digest.
Roster read_step(Reader& reader, const Shared& parent) {
  Roster roster = parent ? child_of(parent) : Roster{};
  roster.network = reader.array<sizeof(NetworkId)>();
  roster.version = reader.varint(INT64_MAX);
  read_governance(reader, roster.governance);
  roster.receiver_floor = {static_cast<double>(reader.varint())};
  roster.retention = std::chrono::milliseconds{reader.varint(kRetentionMax / 1ms)};
  for (std::size_t left = reader.varint(UINT16_MAX); left > 0 && reader.ok(); --left)
    roster.lost_keys.insert(member_at(reader.varint(UINT16_MAX)));
  read_members(reader, roster);
  for (std::size_t left = read_count(reader); left > 0; --left) {
    const PublicKey key = read_key(reader);
    roster.signatures[key] = reader.array<sizeof(Signature)>();
  }
  return roster;
}

// The first roster's parent is all zeros, and null.
std::map<Digest, Shared> by_digest(const Shared& newest) {
  std::map<Digest, Shared> known{{Digest{}, nullptr}};
  if (!newest) return known;
  known[newest->digest()] = newest;
  for (const Roster* step : newest->chain()) known[step->parent.digest] = step->parent.roster;
  return known;
}

}  // namespace

Bytes encode_contents(const Roster& roster) { return encode_against(roster, nullptr); }

Bytes encode_step(const Roster& roster) {
  Bytes bytes = encode_against(roster, roster.parent.roster.get());
  Writer writer{bytes};
  writer.varint(roster.signatures.size());
  for (const auto& [key, signature] : roster.signatures) {
    writer.bytes(key);
    writer.bytes(signature);
  }
  return bytes;
}

Bytes encode(const Roster& roster) {
  Bytes bytes;
  for (const Roster* step : roster.chain()) Writer{bytes}.bytes(encode_step(*step));
  return bytes;
}

// Each step is checked before the next is read, since a few bytes stand for a whole roster.
absl::StatusOr<Shared> parse_roster(ByteView bytes, const Shared& trusted) {
  const std::map<Digest, Shared> known = by_digest(trusted);
  const absl::Status malformed = absl::InvalidArgumentError("malformed roster");
  Reader reader{bytes};
  Shared last;
  do {
    if (as_text(reader.bytes(kRosterMagic.size())) != kRosterMagic) return malformed;
    const Digest parent = reader.array<sizeof(Digest)>();
    if (!last && !known.contains(parent)) return absl::NotFoundError("the roster's parent is unknown");
    Roster step = read_step(reader, last ? last : known.at(parent));
    if (!reader.ok() || step.parent.digest != parent) return malformed;
    const auto seen = known.find(step.digest());
    if (seen == known.end()) TALLYRUN_TRY(check_step(step));
    last = seen == known.end() ? std::make_shared<const Roster>(std::move(step)) : seen->second;
  } while (!reader.done());
  return last;
}

}  // namespace tallyrun::ledger
