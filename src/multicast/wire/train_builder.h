#pragma once

#include "base/datagram.h"
#include "multicast/wire/chunk_run.h"

namespace tallyrun::multicast {

// The most that segmentation offload takes in one call, with room for the seals.
inline constexpr std::size_t kTrainBytesMax = 62'000;

// What a short round leaves free in its last datagram, for each receiver's receipt, and its votes if the
// relay has any. Unused it costs up to four bytes of headers, and a datagram of their own would cost fifty.
constexpr std::size_t room_for_riders(std::size_t datagrams, bool votes) {
  return datagrams > 8 ? 0 : votes ? 104 : 40;
}

// Packs frames into datagrams that lie back to back, all but the last of them full.
//
// Datagrams that hold one chunk each are only laid out, at a cost that does not depend on their number. The
// thread that seals them writes them.
class TrainBuilder {
 public:
  explicit TrainBuilder(std::size_t datagram_bytes) : datagram_bytes_{datagram_bytes} {}
  // Goes on from a copy of the train.
  explicit TrainBuilder(const Train& train);

  // A frame that does not fit starts the next datagram.
  void add(const Frame& frame);
  // Adds as much of the chunk as fits into the current datagram, or the next if that is full, and
  // returns how much that was. A chunk that continues the one before shares its header.
  std::size_t add_some(Chunk chunk);
  // The same, but it may go on until `datagrams_max` are full. Returns the part that was added.
  ChunkRun add_some(const ChunkRun& run, std::size_t datagrams_max);
  // First hops are numbered upward.
  void add_all(ChunkRun run);

  // Datagrams that have no room for another chunk.
  std::size_t datagrams_full() const;
  std::size_t size() const { return start_.size() + bytes_.size() + datagrams_laid_out_ * datagram_bytes_; }
  LazyBytes finish();
  Train finish_for(MemberId to) { return {to, finish(), datagram_bytes_}; }

 private:
  // Whole datagrams, which belong before `bytes_[at]`.
  struct LaidOut {
    std::size_t at = 0;
    ChunkRun chunks;
  };

  std::size_t room() const { return datagram_bytes_ - size() % datagram_bytes_; }
  void pad() { bytes_.resize(bytes_.size() + room()); }
  bool continues(const Chunk& chunk) const;
  void write(std::uint8_t* to, const LazyBytes::OnProgress& on_progress) const;

  std::size_t datagram_bytes_;
  LazyBytes start_;
  Bytes bytes_;
  std::vector<LaidOut> laid_out_;
  std::size_t datagrams_laid_out_ = 0;
  // The chunk that ends the train so far, without its bytes, and where its length is written.
  Chunk last_;
  std::size_t last_length_ = 0;
};

}  // namespace tallyrun::multicast
