#include "api/serving/reset_sieve.h"

#include <nghttp2/nghttp2.h>

#include <algorithm>

namespace tallyrun::api {
namespace {

constexpr std::uint8_t kUnknownType = 0xFF;

std::uint32_t big_endian(ByteView bytes) {
  std::uint32_t number = 0;
  for (const std::uint8_t byte : bytes) number = number << 8 | byte;
  return number;
}

}  // namespace

bool ResetSieve::pass(ByteView bytes, absl::FunctionRef<bool(ByteView)> take) {
  while (!bytes.empty()) {
    const std::size_t wanted = until_header_ > 0 ? until_header_ : header_.size() - header_bytes_;
    const ByteView piece = bytes.first(std::min(wanted, bytes.size()));
    bytes = bytes.subspan(piece.size());
    if (until_header_ > 0) {
      until_header_ -= piece.size();
      if (!take(piece)) return false;
      continue;
    }
    std::ranges::copy(piece, header_.begin() + header_bytes_);
    header_bytes_ = (header_bytes_ + piece.size()) % header_.size();
    if (header_bytes_ > 0) break;
    judge_header();
    if (!take(header_)) return false;
  }
  return true;
}

void ResetSieve::judge_header() {
  until_header_ = big_endian(ByteView{header_}.first(3));
  std::uint8_t& type = header_[3];
  const std::uint32_t stream = big_endian(ByteView{header_}.last(4)) & INT32_MAX;
  if (type == NGHTTP2_HEADERS) last_opened_ = std::max(last_opened_, stream);
  if (type == NGHTTP2_RST_STREAM && stream > last_opened_) type = kUnknownType;
}

}  // namespace tallyrun::api
