// cursor = version:u8 count (origin next hash:32)*, by rising origin. Fields without a size are varints.
#include "ledger/cursor.h"

namespace tallyrun::ledger {
namespace {

constexpr std::uint8_t kVersion = 2;

}  // namespace

Position Cursor::of(MemberId origin) const {
  const auto found = positions.find(origin);
  return found == positions.end() ? Position{} : found->second;
}

Bytes encode(const Cursor& cursor) {
  Bytes bytes;
  if (cursor.positions.empty()) return bytes;
  Writer writer{bytes};
  writer.fixed(kVersion);
  writer.varint(cursor.positions.size());
  for (const auto& [origin, position] : cursor.positions) {
    writer.varint(index_of(origin));
    writer.varint(position.next);
    writer.bytes(position.hash);
  }
  return bytes;
}

absl::StatusOr<Cursor> parse_cursor(ByteView bytes) {
  Cursor cursor;
  if (bytes.empty()) return cursor;
  Reader reader{bytes};
  if (reader.fixed<std::uint8_t>() != kVersion) reader.fail();
  for (std::uint64_t left = reader.varint(); left > 0 && reader.ok(); --left) {
    const MemberId origin = member_at(reader.varint(UINT16_MAX));
    const Position position{reader.varint(), reader.array<sizeof(Digest)>()};
    if (position.next < kFirstSequence || !cursor.positions.emplace(origin, position).second) reader.fail();
  }
  if (!reader.done()) return absl::InvalidArgumentError("malformed cursor; pass one exactly as it was given");
  return cursor;
}

}  // namespace tallyrun::ledger
