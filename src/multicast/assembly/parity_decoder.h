// Keeps the parity of unfinished blocks, and fills their gaps as soon as it suffices.
//
// What it works out counts as sent by this node, so false parity gets nobody blamed. The block is rejected
// and fetched verified, and this node is then not heard on that stream for a term, like any sender of false
// bytes.
#pragma once

#include "multicast/assembly/reassembler.h"
#include "multicast/wire/pacer.h"
#include "multicast/wire/parity.h"

namespace tallyrun::multicast {

class ParityDecoder {
 public:
  ParityDecoder(const Context& context, Reassembler& reassembler)
      : context_{context}, reassembler_{reassembler} {}

  void on_parity(const ChunkRun& run, Instant now);
  // After the reassembler has had them.
  void on_stream_bytes(const ChunkRun& run, Instant now);
  std::size_t memory() const { return memory_; }

 private:
  struct Block {
    Offset begin = 0;
    Instant since;
    ParityRows rows;
  };
  using Blocks = std::map<std::pair<MemberId, Offset>, Block>;  // by origin and end

  void keep(MemberId origin, const ParityShard& shard, Instant now);
  bool make_room(std::size_t bytes, Instant now);
  Blocks::iterator forget(Blocks::iterator block);
  void complete(MemberId origin, Offset inside, Instant now);
  void rebuild(MemberId origin, Range block, std::span<const std::size_t> lost, const ParityRows& rows,
               Instant now);

  const Context& context_;
  Reassembler& reassembler_;
  Blocks blocks_;
  std::size_t memory_ = 0;
  Instant swept_ = kLongAgo;
  Pacer work_;
};

}  // namespace tallyrun::multicast
