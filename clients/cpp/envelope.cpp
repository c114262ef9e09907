#include "clients/cpp/envelope.h"

#include <zstd.h>

#include "base/codec.h"
#include "base/try.h"
#include "clients/cpp/zstd_frame.h"

namespace tallyrun::client {
namespace {

constexpr std::string_view kMagic = "\x89TRE";
constexpr std::uint8_t kVersion = 1;
// See journal/records.md.
constexpr int kZstdLevel = 1;

// Empty, unless it is smaller than the body.
Bytes compress(ByteView body) {
  Bytes frame(body.size() - 1);
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> zstd{ZSTD_createCCtx(), ZSTD_freeCCtx};
  ZSTD_CCtx_setParameter(zstd.get(), ZSTD_c_compressionLevel, kZstdLevel);
  // Without it, releases of zstd can read a damaged frame as different records.
  ZSTD_CCtx_setParameter(zstd.get(), ZSTD_c_checksumFlag, 1);
  const std::size_t size = ZSTD_compress2(zstd.get(), frame.data(), frame.size(), body.data(), body.size());
  frame.resize(ZSTD_isError(size) != 0 ? 0 : size);
  return frame;
}

// zstd's libraries differ in what else they take, such as old formats and several frames. Members must not.
absl::StatusOr<Slice> decompress(ByteView frame, std::size_t size) {
  if (Reader{frame}.fixed<std::uint32_t>() != ZSTD_MAGICNUMBER ||
      ZSTD_getFrameContentSize(frame.data(), frame.size()) != size ||
      ZSTD_findFrameCompressedSize(frame.data(), frame.size()) != frame.size())
    return absl::InvalidArgumentError("the envelope's body is not one zstd frame of the stated size");
  std::size_t written = 0;
  Slice body = Slice::build(size, [&](MutableByteView to) {
    written = ZSTD_decompress(to.data(), to.size(), frame.data(), frame.size());
  });
  if (written != size || !zstd::is_sound(frame, size))
    return absl::InvalidArgumentError("the envelope's zstd frame is damaged");
  return body;
}

absl::StatusOr<std::vector<Slice>> split(const Slice& body, std::size_t count) {
  std::vector<Slice> records;
  Reader reader{body.view()};
  while (records.size() < count && reader.ok()) {
    const std::size_t size = reader.bytes(reader.fixed<std::uint32_t>()).size();
    records.push_back(body.part(body.size() - reader.left() - size, size));
  }
  if (!reader.done()) return absl::InvalidArgumentError("the envelope's records do not add up to its size");
  return records;
}

}  // namespace

bool EnvelopeBuilder::has_room(std::string_view record, std::size_t body_bytes) const {
  return count_ < kEnvelopeRecordsMax &&
         body_.size() + kRecordHeaderBytes + record.size() <= std::min(body_bytes, kEnvelopeBodyBytesMax);
}

void EnvelopeBuilder::add(std::string_view record) {
  TALLYRUN_CHECK(has_room(record));
  Writer writer{body_};
  writer.fixed(static_cast<std::uint32_t>(record.size()));
  writer.bytes(as_bytes(record));
  ++count_;
}

std::string EnvelopeBuilder::pack(Compression compression) const {
  TALLYRUN_CHECK(count_ > 0);
  const Bytes frame = compression == Compression::kZstd ? compress(body_) : Bytes{};
  Bytes header{kMagic.begin(), kMagic.end()};
  Writer writer{header};
  writer.fixed(kVersion);
  writer.fixed(static_cast<std::uint8_t>(frame.empty() ? Compression::kNone : compression));
  writer.fixed(count_);
  writer.fixed(static_cast<std::uint32_t>(body_.size()));
  std::string envelope{as_text(header)};
  envelope += as_text(frame.empty() ? body_ : frame);
  return envelope;
}

absl::StatusOr<std::vector<Slice>> unpack_records(std::string_view payload) {
  if (!payload.starts_with(kMagic)) return absl::NotFoundError("a plain batch, not an envelope of records");
  Reader reader{as_bytes(payload.substr(kMagic.size()))};
  const auto version = reader.fixed<std::uint8_t>();
  const Compression compression{reader.fixed<std::uint8_t>()};
  const std::size_t count = reader.fixed<std::uint32_t>(), size = reader.fixed<std::uint32_t>();
  if (!reader.ok()) return absl::InvalidArgumentError("the envelope's header is cut short");
  if (version != kVersion || compression > Compression::kZstd)
    return absl::UnimplementedError("the envelope's version or compression is unknown to this release");
  if (count == 0 || count > kEnvelopeRecordsMax || size > kEnvelopeBodyBytesMax)
    return absl::InvalidArgumentError("the envelope's count or size is out of bounds");

  const ByteView rest = reader.bytes(reader.left());
  if (compression == Compression::kNone && rest.size() != size)
    return absl::InvalidArgumentError("the envelope's body is not of the stated size");
  const auto body = compression == Compression::kZstd ? decompress(rest, size) : Slice::copy_of(rest);
  TALLYRUN_TRY(body);
  return split(*body, count);
}

}  // namespace tallyrun::client
