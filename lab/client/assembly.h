// One of gRPC's messages, as it arrives in parts.
#pragma once

#include <arpa/inet.h>

#include <optional>

#include "base/codec.h"

namespace tallyrun::lab {

class Assembly {
 public:
  // A flag for compression, then the length, big-endian.
  static constexpr std::size_t kPrefixBytes = 5;

  // The message at the front of `bytes`, without its prefix, if all of it is there and none has been begun.
  std::optional<ByteView> whole_in(ByteView bytes) const {
    if (body_ || filled_ > 0 || bytes.size() < kPrefixBytes + size_by(bytes)) return std::nullopt;
    return bytes.subspan(kPrefixBytes, size_by(bytes));
  }

  // Returns how many of the bytes belong to this message. They may lie in room() already.
  std::size_t add(ByteView bytes) {
    const std::size_t taken = std::min(bytes.size(), room().size());
    if (bytes.data() != room().data()) std::memmove(room().data(), bytes.data(), taken);
    filled_ += taken;
    if (!body_ && filled_ == kPrefixBytes) {
      size_ = size_by(prefix_);
      body_ = std::make_shared_for_overwrite<std::uint8_t[]>(size_ + 1);
      filled_ = 0;
    }
    return taken;
  }

  // Where the bytes go that are still missing.
  MutableByteView room() { return (body_ ? MutableByteView{body_.get(), size_} : prefix_).subspan(filled_); }
  bool is_whole() const { return body_ && filled_ == size_; }
  // Without its prefix.
  Slice message() const { return {body_, {body_.get(), size_}}; }

 private:
  static std::size_t size_by(ByteView prefix) {
    Reader reader{prefix};
    reader.fixed<std::uint8_t>();
    return ntohl(reader.fixed<std::uint32_t>());
  }

  std::array<std::uint8_t, kPrefixBytes> prefix_{};
  std::shared_ptr<std::uint8_t[]> body_;
  std::size_t size_ = 0, filled_ = 0;
};

}  // namespace tallyrun::lab
