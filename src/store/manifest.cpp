// manifest = network:16 member store salt:u32 open_segment synced_bytes
//            count (origin begin:tip end:tip)* count (origin offset next_segment)* count (segment size)*
// Fields without a size are varints.
#include "store/manifest.h"

namespace tallyrun::store {

Bytes encode(const Manifest& manifest) {
  Bytes bytes;
  bytes.reserve(Manifest::kGrowthMax * (1 + manifest.streams.size()));
  Writer writer{bytes};
  writer.bytes(manifest.owner.network);
  writer.varint(index_of(manifest.owner.member));
  writer.varint(static_cast<std::uint64_t>(manifest.store));
  writer.fixed(manifest.salt);
  writer.varint(manifest.open_segment);
  writer.varint(manifest.synced_bytes);
  writer.varint(manifest.streams.size());
  for (const auto& [origin, extent] : manifest.streams) {
    writer.varint(index_of(origin));
    ledger::write_tip(writer, extent.begin);
    ledger::write_tip(writer, extent.end);
  }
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
  return bytes;
}

absl::StatusOr<Manifest> parse_manifest(ByteView bytes) {
  Reader reader{bytes};
  Manifest manifest{
      .owner = {reader.array<sizeof(ledger::NetworkId)>(), member_at(reader.varint(UINT16_MAX))},
      .store = static_cast<Store>(reader.varint(1)),
      .salt = reader.fixed<std::uint32_t>(),
      .open_segment = reader.varint(),
      .synced_bytes = reader.varint()};
  for (std::uint64_t left = reader.varint(); left > 0 && reader.ok(); --left) {
    const MemberId origin = member_at(reader.varint(UINT16_MAX));
    const ledger::Tip begin = ledger::read_tip(reader);
    const ledger::Tip end = ledger::read_tip(reader);
    if (end.offset < begin.offset) reader.fail();
    manifest.streams.emplace_back(origin, Extent{begin, end, end});
  }
  for (std::uint64_t left = reader.varint(); left > 0 && reader.ok(); --left) {
    manifest.cuts.push_back({member_at(reader.varint(UINT16_MAX)), reader.varint(), reader.varint()});
  }
  if (reader.done()) return manifest;  // of disk format 3
  for (std::uint64_t left = reader.varint(); left > 0 && reader.ok(); --left) {
    const std::uint64_t segment = reader.varint();
    if (manifest.untouched.lower_bound(segment) != manifest.untouched.end()) reader.fail();
    manifest.untouched[segment] = reader.varint();
  }
  if (!reader.done()) return absl::DataLossError("the manifest is malformed");
  return manifest;
}

}  // namespace tallyrun::store
