// Many records as the payload of one batch. docs/records.md has the format; integers are little-endian:
//
//   89 'T' 'R' 'E' | version u8 | compression u8 | count u32 | body size u32 | the body, or its zstd frame
//   the body: for each record, its size u32 and its bytes
#pragma once

#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "base/bytes.h"

namespace tallyrun::client {

enum class Compression : std::uint8_t { kNone = 0, kZstd = 1 };

inline constexpr std::size_t kEnvelopeHeaderBytes = 14, kRecordHeaderBytes = 4;
// Every node takes a batch of 16 MiB.
inline constexpr std::size_t kEnvelopeBodyBytesMax = (16 << 20) - kEnvelopeHeaderBytes;
inline constexpr std::size_t kRecordBytesMax = kEnvelopeBodyBytesMax - kRecordHeaderBytes;
inline constexpr std::size_t kEnvelopeRecordsMax = 65'536;

class EnvelopeBuilder {
 public:
  // Whether the body stays within `body_bytes`, and within the format's limits.
  bool has_room(std::string_view record, std::size_t body_bytes = kEnvelopeBodyBytesMax) const;
  void add(std::string_view record);
  // Of at least one record. What zstd does not shrink stays uncompressed.
  std::string pack(Compression compression) const;

 private:
  Bytes body_;
  std::uint32_t count_ = 0;
};

// All of the records, or none. Whatever the payload, it allocates at most 20 MiB.
// NOT_FOUND: a plain batch. UNIMPLEMENTED: a later version or compression. INVALID_ARGUMENT: malformed.
absl::StatusOr<std::vector<Slice>> unpack_records(std::string_view payload);

}  // namespace tallyrun::client
