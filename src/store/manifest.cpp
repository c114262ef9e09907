// manifest = network:16 member store salt:u32 progress
//            count (origin offset next_segment)* count (segment size)* progress* (0 block*)?
// progress = open_segment synced_bytes count (origin begin:tip end:tip)*
// Fields without a size are varints.
#include "store/manifest.h"

namespace tallyrun::store {
namespace {

// No segment has this number.
constexpr std::uint8_t kCarriedTag = 0;

void read_progress(Reader& reader, Manifest& manifest, std::map<MemberId, Extent>& streams) {
  manifest.open_segment = reader.varint();
  manifest.synced_bytes = reader.varint();
  for (std::uint64_t left = reader.varint(); left > 0 && reader.ok(); --left) {
    const MemberId origin = member_at(reader.varint(UINT16_MAX));
    const ledger::Tip begin = ledger::read_tip(reader);
    const ledger::Tip end = ledger::read_tip(reader);
    if (end.offset < begin.offset) reader.fail();
    streams[origin] = {begin, end, end};
  }
}

}  // namespace

void amend(Bytes& encoded, const Manifest& changes) {
  Writer writer{encoded};
  writer.varint(changes.open_segment);
  writer.varint(changes.synced_bytes);
  writer.varint(changes.streams.size());
  for (const auto& [origin, extent] : changes.streams) {
    writer.varint(index_of(origin));
    ledger::write_tip(writer, extent.begin);
    ledger::write_tip(writer, extent.end);
  }
}

Bytes encode(const Manifest& manifest) {
  Bytes bytes;
  bytes.reserve(Manifest::kGrowthMax * (1 + manifest.streams.size()));
  Writer writer{bytes};
  writer.bytes(manifest.owner.network);
  writer.varint(index_of(manifest.owner.member));
  writer.varint(static_cast<std::uint64_t>(manifest.store));
  writer.fixed(manifest.salt);
  amend(bytes, manifest);
  writer.varint(manifest.cuts.size());
  for (const Cut& cut : manifest.cuts) {
    writer.varint(index_of(cut.origin));
    writer.varint(cut.offset);
    writer.varint(cut.next_segment);
  }
  writer.varint(manifest.untouched.size());
  for (const auto& [segment, size] : manifest.untouched) {
    writer.varint(segment);
    writer.varint(size);
  }
  if (!manifest.carried.empty()) writer.bytes(encode_carried(std::array{Slice::copy_of(manifest.carried)}));
  return bytes;
}

Bytes encode_carried(std::span<const Slice> blocks) {
  Bytes bytes{kCarriedTag};
  for (const Slice& block : blocks) Writer{bytes}.bytes(block.view());
  return bytes;
}

absl::StatusOr<Manifest> parse_manifest(ByteView bytes) {
  Reader reader{bytes};
  Manifest manifest{
      .owner = {reader.array<sizeof(ledger::NetworkId)>(), member_at(reader.varint(UINT16_MAX))},
      .store = static_cast<Store>(reader.varint(1)),
      .salt = reader.fixed<std::uint32_t>()};
  std::map<MemberId, Extent> streams;
  read_progress(reader, manifest, streams);
  for (std::uint64_t left = reader.varint(); left > 0 && reader.ok(); --left) {
    manifest.cuts.push_back({member_at(reader.varint(UINT16_MAX)), reader.varint(), reader.varint()});
  }
  const bool is_format3 = reader.done();
  for (std::uint64_t left = is_format3 ? 0 : reader.varint(); left > 0 && reader.ok(); --left) {
    const std::uint64_t segment = reader.varint();
    if (manifest.untouched.lower_bound(segment) != manifest.untouched.end()) reader.fail();
    manifest.untouched[segment] = reader.varint();
  }
  while (reader.ok() && !reader.done() && bytes.last(reader.left()).front() != kCarriedTag)
    read_progress(reader, manifest, streams);
  if (reader.ok() && !reader.done()) Writer{manifest.carried}.bytes(reader.bytes(reader.left()).subspan(1));
  if (!reader.done()) return absl::DataLossError("the manifest is malformed");
  manifest.streams.assign(streams.begin(), streams.end());
  return manifest;
}

}  // namespace tallyrun::store
