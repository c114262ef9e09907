#include "multicast/parity.h"

namespace tallyrun::multicast {
namespace {

// A group that no parity has closed by then is given up.
constexpr std::uint8_t kGroupMax = 64;

void add_to(Bytes& sum, ByteView bytes) {
  sum.resize(std::max(sum.size(), bytes.size()));
  std::uint8_t* to = sum.data();
  std::size_t at = 0;
  for (std::uint64_t words[2]; at + 8 <= bytes.size(); at += 8) {
    std::memcpy(&words[0], to + at, 8);
    std::memcpy(&words[1], &bytes[at], 8);
    words[0] ^= words[1];
    std::memcpy(to + at, &words[0], 8);
  }
  for (; at < bytes.size(); ++at) to[at] ^= bytes[at];
}

}  // namespace

Slice ParityEncoder::cover(ByteView train, std::size_t datagram_bytes) {
  Bytes covered;
  covered.reserve(train.size() + (train.size() / datagram_bytes + 2) * kCoverBytes);
  Writer out{covered};
  while (!train.empty()) {
    if (count_ == kGroupMax) close();
    const ByteView datagram = train.first(std::min(train.size(), datagram_bytes - kCoverBytes));
    write_frame(out, Cover{false, group_, count_++});
    out.bytes(datagram);
    add_to(sum_, datagram);
    train = train.subspan(datagram.size());
  }
  return Slice::adopt(std::move(covered));
}

Slice ParityEncoder::close() {
  Bytes datagram;
  Writer out{datagram};
  write_frame(out, Cover{true, group_++, std::exchange(count_, 0)});
  out.bytes(sum_);
  sum_.clear();
  return Slice::adopt(std::move(datagram));
}

Bytes ParityDecoder::add(const Cover& cover, ByteView rest) {
  Group& group = groups_[cover.group % groups_.size()];
  if (group.number != cover.group) group = {cover.group};
  if (cover.is_parity ? group.count > 0 : group.seen[cover.index]) return {};
  cover.is_parity ? void(group.count = cover.index) : void(group.seen.set(cover.index));
  add_to(group.sum, rest);
  return group.seen.count() + 1 == group.count ? group.sum : Bytes{};
}

}  // namespace tallyrun::multicast
