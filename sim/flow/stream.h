// One origin's offers and the blocks that it saved. The bytes are never stored: they follow from the
// origin, the offset and the blocks' boundaries.
#pragma once

#include <atomic>
#include <memory>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "order/entry.h"
#include "scenario/load.h"

namespace tallyrun::sim::flow {

struct Block {
  Range range;
  std::size_t first_offer = 0;
  std::size_t batches = 0;
  std::size_t batch_bytes = 0;  // payloads and signatures
  Duration saved_at{};
  std::shared_ptr<const order::Entry> entry;
};

// Only its origin appends, while any site may read.
class Stream {
 public:
  Stream(const scenario::Scenario& scenario, std::size_t origin, std::size_t entries_max = 0);

  std::span<const scenario::Offer> offers() const { return offers_; }
  std::span<const Block> blocks() const { return {blocks_.data(), count_.load(std::memory_order_acquire)}; }
  // Where the first `count` blocks end.
  Offset end_of(std::size_t count) const { return count == 0 ? 0 : blocks_[count - 1].range.end; }

  void append(const Block& block);
  Slice read(Range range) const;
  bool matches(const Block& block, ByteView bytes) const;

 private:
  Offset phase_;
  std::vector<scenario::Offer> offers_;
  std::vector<Block> blocks_;  // with room for one an offer or entry, so that it never moves
  std::atomic<std::size_t> count_{0};
};

}  // namespace tallyrun::sim::flow
