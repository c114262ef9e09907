#include "multicast/wire/splicer.h"

namespace tallyrun::multicast {

// A short datagram ends a train.
bool Splicer::is_full() const {
  return burst_.bytes != burst_.datagrams * burst_.datagram_largest ||
         burst_.bytes + burst_.datagram_largest > kTrainBytesMax;
}

bool Splicer::has_room_for(const Arrival& arrival) const {
  return empty() || (arrival.from == burst_.from && arrival.missed == 0 &&
                     burst_.bytes == burst_.datagrams * burst_.datagram_largest &&
                     burst_.bytes + arrival.datagram.size() <= kTrainBytesMax);
}

void Splicer::add(const Arrival& arrival) {
  const ByteView datagram = arrival.datagram;
  if (empty()) burst_ = {{.from = arrival.from, .first_at = arrival.at, .missed = arrival.missed}};
  burst_.last_at = arrival.at;
  burst_.datagrams += 1;
  burst_.bytes += datagram.size();
  burst_.datagram_largest = std::max(burst_.datagram_largest, datagram.size());

  for (Reader in{datagram}; in.left() > 0;) {
    const ByteView rest = datagram.last(in.left());
    if (const std::optional<Frame> frame = read_frame(in); frame && add(*frame)) continue;
    burst_.unread.emplace_back(rest.begin(), rest.end());
    return;
  }
}

bool Splicer::add(const Frame& frame) {
  if (const auto* sent = std::get_if<Sent>(&frame)) {
    burst_.announced.push_back(*sent);
    return true;
  }
  if (const auto* state = std::get_if<RelayState>(&frame)) {
    burst_.relay_state = *state;
    return true;
  }
  const auto* chunk = std::get_if<Chunk>(&frame);
  if (chunk == nullptr || chunk->bytes.empty()) return std::holds_alternative<Padding>(frame);
  if (!continues_run(*chunk)) {
    end_run();
    run_ = {chunk->leg,      chunk->origin,       chunk->offset, Slice{},
            chunk->sequence, chunk->bytes.size(), chunk->age};
  }
  ++run_chunks_;
  run_bytes_ += chunk->bytes.size();
  run_parts_.push_back(chunk->bytes);
  return true;
}

bool Splicer::continues_run(const Chunk& chunk) const {
  return run_chunks_ > 0 && chunk.leg == run_.leg && chunk.origin == run_.origin &&
         chunk.offset == run_.offset + run_bytes_ &&
         (chunk.leg != Leg::kFirstHop ||
          (chunk.sequence == run_.sequence + run_chunks_ && run_bytes_ == run_chunks_ * run_.chunk_bytes &&
           chunk.bytes.size() <= run_.chunk_bytes));
}

void Splicer::keep_copy() {
  for (const ByteView part : std::span{run_parts_}.subspan(1)) Writer{run_copied_}.bytes(part);
  run_parts_.assign(1, run_copied_);
}

void Splicer::end_run() {
  if (run_chunks_ == 0) return;
  run_.bytes = pool_.join(run_parts_);
  burst_.runs.push_back(std::move(run_));
  run_chunks_ = run_bytes_ = 0;
  run_copied_.clear();
  run_parts_.assign(1, {});
}

Burst Splicer::finish() {
  end_run();
  return std::exchange(burst_, {});
}

std::size_t Burst::overhead() const {
  constexpr std::size_t kAllocationBytes = 32;
  return runs.capacity() * (sizeof(ChunkRun) + kAllocationBytes) + announced.capacity() * sizeof(Sent) +
         unread.capacity() * (sizeof(Bytes) + kAllocationBytes);
}

}  // namespace tallyrun::multicast
