#include "api/serving/inflow.h"

#include <algorithm>

namespace tallyrun::api {
namespace {

void fill(MutableByteView whole, std::size_t& filled, ByteView& from) {
  const std::size_t count = std::min(whole.size() - filled, from.size());
  std::copy_n(from.begin(), count, whole.subspan(filled).begin());
  filled += count;
  from = from.subspan(count);
}

}  // namespace

// A prefix is a byte that says whether the request is compressed, and its size in four, the highest first.
std::size_t Inflow::size() const {
  std::size_t size = 0;
  for (const std::uint8_t byte : ByteView{prefix_}.subspan(1)) size = size << 8 | byte;
  return size;
}

std::optional<Inflow::Prefix> Inflow::gather_prefix(ByteView& bytes) {
  fill(prefix_, prefix_filled_, bytes);
  if (prefix_filled_ < kPrefixBytes) return std::nullopt;
  return Prefix{prefix_[0] != 0, size()};
}

std::optional<Request> Inflow::gather_request(ByteView& bytes) {
  const std::size_t body_size = size();
  if (!body_) body_ = std::make_shared_for_overwrite<std::uint8_t[]>(body_size);
  const MutableByteView body{body_.get(), body_size};
  fill(body, body_filled_, bytes);
  if (body_filled_ < body_size) return std::nullopt;
  taken_ += kPrefixBytes + body_size;
  prefix_filled_ = body_filled_ = 0;
  return Request{{std::exchange(body_, nullptr), body}, std::exchange(charge_, nullptr)};
}

std::size_t Inflow::raise_limit() {
  const std::uint64_t needed = taken_ + kPrefixBytes + (prefix_filled_ == kPrefixBytes ? size() : 0);
  const std::uint64_t limit = (charge_ ? needed : taken_) + window_;
  if (limit <= limit_ || (limit - limit_ < window_ / 4 && needed <= limit_)) return 0;
  return limit - std::exchange(limit_, limit);
}

}  // namespace tallyrun::api
