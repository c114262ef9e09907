#pragma once

#include "base/datagram.h"
#include "multicast/wire/frames.h"

namespace tallyrun::multicast {

// The most that segmentation offload takes in one call, with room for the seals.
inline constexpr std::size_t kTrainBytesMax = 62'000;

// Packs frames into datagrams that lie back to back, all but the last of them full.
class TrainBuilder {
 public:
  explicit TrainBuilder(std::size_t datagram_bytes, std::size_t datagrams_expected = 0);
  // Goes on from a copy of the train.
  TrainBuilder(const Train& train, std::size_t datagrams_more);

  // A frame that does not fit starts the next datagram.
  void add(const Frame& frame);
  // Adds as much of the chunk as fits into the current datagram, or the next if that is full, and
  // returns how much that was. A chunk that continues the one before shares its header.
  std::size_t add_some(Chunk chunk);
  void add_all(Chunk chunk);

  // Datagrams that have no room for another chunk.
  std::size_t datagrams_full() const;
  Slice finish();
  Train finish_for(MemberId to) { return {to, finish(), datagram_bytes_}; }

 private:
  std::size_t room() const { return datagram_bytes_ - bytes_.size() % datagram_bytes_; }
  void pad() { bytes_.resize(bytes_.size() + room()); }
  bool continues(const Chunk& chunk) const;

  std::size_t datagram_bytes_;
  Bytes bytes_;
  // The chunk that ends the train so far, without its bytes, and where its length is written.
  Chunk last_;
  std::size_t last_length_ = 0;
};

}  // namespace tallyrun::multicast
