#include "multicast/wire/train_builder.h"

namespace tallyrun::multicast {
namespace {

// Less room than this is not worth a chunk's header.
constexpr std::size_t kRoomMin = 28;

}  // namespace

TrainBuilder::TrainBuilder(std::size_t datagram_bytes, std::size_t datagrams_expected)
    : datagram_bytes_{datagram_bytes} {
  bytes_.reserve(datagram_bytes * datagrams_expected);
}

TrainBuilder::TrainBuilder(const Train& train, std::size_t datagrams_more)
    : TrainBuilder{train.datagram_bytes, train.count() + datagrams_more} {
  Writer{bytes_}.bytes(train.datagrams.view());
}

void TrainBuilder::add(const Frame& frame) {
  const std::size_t start = bytes_.size();
  const std::size_t room_before = room();
  Writer out{bytes_};
  write_frame(out, frame);
  const std::size_t size = bytes_.size() - start;
  TALLYRUN_CHECK(size <= datagram_bytes_);
  if (size > room_before) bytes_.insert(bytes_.begin() + static_cast<std::ptrdiff_t>(start), room_before, 0);
  last_length_ = 0;
}

bool TrainBuilder::continues(const Chunk& chunk) const {
  return last_length_ > 0 && room() < datagram_bytes_ && chunk.leg == last_.leg &&
         chunk.leg != Leg::kFirstHop && chunk.origin == last_.origin &&
         chunk.offset == last_.offset + last_length_;
}

std::size_t TrainBuilder::add_some(Chunk chunk) {
  Writer out{bytes_};
  if (continues(chunk)) {
    const ByteView more = chunk.bytes.first(std::min(chunk.bytes.size(), room()));
    const auto length = static_cast<std::uint16_t>(last_length_ + more.size());
    std::memcpy(&bytes_[bytes_.size() - last_length_ - sizeof length], &length, sizeof length);
    out.bytes(more);
    last_length_ = length;
    return more.size();
  }
  if (room() < kRoomMin) pad();
  chunk.bytes = chunk.bytes.first(std::min(chunk.bytes.size(), room() - chunk_header_size(chunk)));
  write_frame(out, chunk);
  last_ = {chunk.leg, chunk.origin, chunk.offset};
  return last_length_ = chunk.bytes.size();
}

void TrainBuilder::add_all(Chunk chunk) {
  while (!chunk.bytes.empty()) {
    const std::size_t added = add_some(chunk);
    chunk.offset += added;
    chunk.bytes = chunk.bytes.subspan(added);
  }
}

std::size_t TrainBuilder::datagrams_full() const { return (bytes_.size() + kRoomMin - 1) / datagram_bytes_; }

Slice TrainBuilder::finish() {
  last_length_ = 0;
  return Slice::adopt(std::exchange(bytes_, {}));
}

}  // namespace tallyrun::multicast
