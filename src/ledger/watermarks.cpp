// list      = signer roster_version keys_retired epoch counter count entry* signature:64
// watermark = height mark:8 announced
// floor     = tip ripe announced count member* (0 | 1 taken_tip) epoch
// Fields without a size are varints. A taken tip is left out if it is the floor. The entries are those of the
// origins 0, 1 and so on.
#include "ledger/watermarks.h"

namespace tallyrun::ledger {
namespace {

constexpr std::string_view tag_of(const Watermarks&) { return "tallyrun watermarks v1"; }
constexpr std::string_view tag_of(const FloorList&) { return "tallyrun floors v1"; }

void write_entry(Writer& writer, const Watermark& watermark) {
  writer.varint(watermark.height);
  writer.fixed(watermark.mark);
  writer.varint(watermark.announced);
}

void read_entry(Reader& reader, Watermark& watermark) {
  watermark = {reader.varint(), reader.fixed<Mark>(), reader.varint()};
}

void write_entry(Writer& writer, const VoterFloor& floor) {
  write_tip(writer, floor.tip);
  writer.varints({floor.ripe, floor.announced, floor.held_by.size()});
  for (const MemberId member : floor.held_by) writer.varint(index_of(member));
  writer.varint(floor.taken != floor.tip ? 1 : 0);
  if (floor.taken != floor.tip) write_tip(writer, floor.taken);
  writer.varint(floor.epoch);
}

void read_entry(Reader& reader, VoterFloor& floor) {
  floor = {read_tip(reader), reader.varint(), reader.varint()};
  floor.held_by.resize(reader.varint(kHoldersNamedMax));
  for (MemberId& member : floor.held_by) member = member_at(reader.varint(UINT16_MAX));
  floor.taken = reader.varint(1) == 1 ? read_tip(reader) : floor.tip;
  floor.epoch = reader.varint();
}

template <typename Entry>
Bytes encode_unsigned(const SignedList<Entry>& list) {
  Bytes bytes;
  Writer writer{bytes};
  const auto [keys_retired, epoch, counter] = list.version;
  writer.varints(
      {index_of(list.signer), list.roster_version, keys_retired, epoch, counter, list.streams.size()});
  for (const Entry& entry : list.streams) write_entry(writer, entry);
  return bytes;
}

}  // namespace

template <typename Entry>
Digest SignedList<Entry>::digest(const NetworkId& network) const {
  return Hasher{tag_of(*this), network}.bytes(encode_unsigned(*this)).finish();
}

template <typename Entry>
bool SignedList<Entry>::is_signed(const Roster& roster) const {
  const Member* member = roster.find(signer);
  if (member == nullptr || version.keys_retired > member->retired_keys.size()) return false;
  std::vector<PublicKey> keys = member->keys;
  for (const RetiredKey& retired : std::span{member->retired_keys}.subspan(version.keys_retired))
    keys.push_back(retired.key);
  return verify(keys, digest(roster.network), signature);
}

template <typename Entry>
bool SignedList<Entry>::counts(const Roster& roster) const {
  const Member* member = roster.find(signer);
  return member != nullptr && version.keys_retired == member->retired_keys.size();
}

template <typename Entry>
Bytes encode(const SignedList<Entry>& list) {
  Bytes bytes = encode_unsigned(list);
  Writer{bytes}.bytes(list.signature);
  return bytes;
}

template <typename List>
std::optional<List> parse_list(ByteView bytes) {
  Reader reader{bytes};
  List list{.signer = member_at(reader.varint(UINT16_MAX)),
            .roster_version = reader.varint(),
            .version = {reader.varint(), reader.varint(), reader.varint()}};
  for (auto left = reader.varint(UINT16_MAX); left > 0 && reader.ok(); --left)
    read_entry(reader, list.streams.emplace_back());
  list.signature = reader.array<sizeof(Signature)>();
  return reader.done() ? std::optional{std::move(list)} : std::nullopt;
}

template struct SignedList<Watermark>;
template struct SignedList<VoterFloor>;
template Bytes encode(const Watermarks&);
template Bytes encode(const FloorList&);
template std::optional<Watermarks> parse_list(ByteView);
template std::optional<FloorList> parse_list(ByteView);

}  // namespace tallyrun::ledger
