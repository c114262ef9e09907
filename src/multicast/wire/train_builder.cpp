#include "multicast/wire/train_builder.h"

namespace tallyrun::multicast {
namespace {

// Less room than this is not worth a chunk's header.
constexpr std::size_t kRoomMin = 28;
// Fewer datagrams are written sooner than they are laid out.
constexpr std::size_t kLaidOutMin = 3;
// Enough for a probe or a heartbeat, whose buffer would otherwise grow field by field.
constexpr std::size_t kFirstBytes = 128;

// Copies of a datagram's size are too short for the processor to see that they go on.
void prefetch(ByteView bytes) {
  constexpr std::size_t kLineBytes = 64;
  for (std::size_t at = 0; at < bytes.size(); at += kLineBytes) __builtin_prefetch(&bytes[at]);
}

}  // namespace

TrainBuilder::TrainBuilder(const Train& train) : datagram_bytes_{train.datagram_bytes} {
  if (train.datagrams.is_lazy()) {
    start_ = train.datagrams;
  } else {
    bytes_.reserve((train.count() + 1) * datagram_bytes_);
    Writer{bytes_}.bytes(train.datagrams.view());
  }
}

void TrainBuilder::add(const Frame& frame) {
  const std::size_t start = bytes_.size();
  const std::size_t room_before = room();
  bytes_.reserve(kFirstBytes);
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

ChunkRun TrainBuilder::add_some(const ChunkRun& run, std::size_t datagrams_max) {
  const std::size_t header_bytes = chunk_header_size(run.whole()),
                    chunk_bytes = datagram_bytes_ - header_bytes;
  const auto first = [&](std::size_t count, std::size_t each) {
    return ChunkRun{run.leg,      run.origin, run.offset, run.bytes.part(0, count * each),
                    run.sequence, each,       run.age};
  };
  const std::size_t count =
      std::min(run.bytes.size() / chunk_bytes, datagrams_max - std::min(datagrams_max, datagrams_full()));
  // A header grows with the offset and the sequence number, if seldom.
  const Chunk next{run.leg, run.origin, run.offset + count * chunk_bytes, {}, run.sequence + count};
  if (room() < datagram_bytes_ || count < kLaidOutMin || chunk_header_size(next) != header_bytes) {
    bytes_.reserve(std::min(datagrams_max, kLaidOutMin) * datagram_bytes_);
    return first(1, add_some(run.whole()));
  }
  laid_out_.push_back({bytes_.size(), first(count, chunk_bytes)});
  datagrams_laid_out_ += count;
  return laid_out_.back().chunks;
}

void TrainBuilder::add_all(ChunkRun run) {
  while (!run.bytes.empty()) {
    const ChunkRun added = add_some(run, SIZE_MAX);
    run.offset += added.bytes.size();
    run.bytes = run.bytes.after(added.bytes.size());
    run.sequence += added.count();
  }
}

std::size_t TrainBuilder::datagrams_full() const { return (size() + kRoomMin - 1) / datagram_bytes_; }

LazyBytes TrainBuilder::finish() {
  TrainBuilder whole = std::exchange(*this, TrainBuilder{datagram_bytes_});
  const std::size_t size = whole.size();
  if (size == whole.bytes_.size()) return Slice::adopt(std::move(whole.bytes_));
  return {size, std::bind_front(&TrainBuilder::write, std::move(whole))};
}

void TrainBuilder::write(std::uint8_t* to, const LazyBytes::OnProgress& on_progress) const {
  start_.write_to(to, on_progress);
  to += start_.size();
  const auto append = [&](ByteView bytes) { to = std::copy(bytes.begin(), bytes.end(), to); };
  std::size_t done = 0;
  for (const auto& [at, chunks] : laid_out_) {
    append(ByteView{bytes_}.subspan(done, at - done));
    done = at;
    for (std::size_t index = 0, count = chunks.count(); index < count; ++index) {
      const Chunk chunk = chunks.chunk(index);
      to = write_chunk_header(chunk, to);
      append(chunk.bytes);
      if (index + 2 < count) prefetch(chunks.chunk(index + 2).bytes);
      on_progress(to);
    }
  }
  append(ByteView{bytes_}.subspan(done));
}

}  // namespace tallyrun::multicast
