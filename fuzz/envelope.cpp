#include "clients/cpp/envelope.h"
#include "fuzz/target.h"

namespace tallyrun::fuzz {

std::vector<Bytes> examples() {
  bytes_for_any_input = 20 << 20;  // a few bytes of zstd may stand for the largest body
  client::EnvelopeBuilder builder;
  for (const char* record : {"pay 5 to lima", "", "pay 6 to lima", "pay 5 to lima", "pay 6 to lima"})
    builder.add(record);
  return {bytes_of(builder.pack(client::Compression::kNone)),
          bytes_of(builder.pack(client::Compression::kZstd))};
}

void check(ByteView input) {
  const auto records = client::unpack_records(as_text(input));
  constexpr std::size_t kCompressionAt = 5;
  if (!records.ok() || input[kCompressionAt] != 0) return;
  client::EnvelopeBuilder builder;
  for (const Slice& record : *records) builder.add(as_text(record.view()));
  TALLYRUN_CHECK(builder.pack(client::Compression::kNone) == as_text(input));
}

}  // namespace tallyrun::fuzz
