// A stand-in's own stream: real batches in real blocks, made as they fall due and never stored.
#pragma once

#include <deque>
#include <mutex>

#include "lab/load/payloads.h"
#include "lab/load/quick_signer.h"
#include "ledger/block.h"
#include "ledger/checkpoint.h"
#include "multicast/wire/pacer.h"
#include "scenario/load.h"

namespace tallyrun::lab::member {

inline constexpr MemberId kNode{0};                     // the real one
inline constexpr ledger::Incarnation kIncarnation = 1;  // of every stand-in

struct Piece {
  MemberId origin{};
  Offset offset = 0;
  Slice bytes;
  std::size_t block = 0;  // counted from 0
};

// Any thread may call the const methods, and one the others.
class Stream {
 public:
  struct Keys {
    ledger::SigningKey member, producer;
  };
  Stream(const scenario::Scenario& scenario, const ledger::Roster& roster, MemberId origin, Keys keys,
         std::size_t block_batches);

  // The next block, if its last batch is due and the stream has kept to the `allowed` rate. The load began at
  // `zero`. Batches that are held back beyond their deadline are refused.
  std::optional<Piece> next_block(Instant zero, Instant now, Rate allowed);
  void on_sent(const Piece& piece, Instant now);
  void on_first_hop(const Piece& piece, Instant now);
  // The node has verified it this far, and will ask for no more of that.
  void forget(Offset end);

  // As much of the range as one block holds. Empty if it is forgotten or not made yet.
  Slice read(Range range) const;
  // The end of the blocks that have wholly been sent.
  ledger::Tip sent() const;
  // When the node was given this byte to relay.
  std::optional<Instant> first_hop_of(Offset offset) const;

  const Keys& keys() const { return keys_; }
  const ledger::Tip& end() const { return end_; }
  ledger::Checkpoint checkpoint() const { return {author_.origin, end_, numbers_.encode(), seal_}; }
  std::size_t batches() const { return end_.next_sequence - ledger::kFirstSequence; }
  // When the last piece of the batch's block was sent.
  Instant sent_at(Serial batch) const { return sent_at_[batch / block_batches_]; }

 private:
  void draw_block();
  ledger::HashedBatch make_batch(Serial serial, std::size_t payload_bytes);

  const ledger::Author author_;
  const Keys keys_;
  const std::uint64_t roster_version_;
  const Payloads payloads_;
  const QuickSigner producer_{keys_.producer};
  const std::size_t block_batches_;
  const Duration deadline_;
  scenario::Load load_;
  std::vector<scenario::Offer> upcoming_;  // the next block's
  multicast::Pacer pacer_;
  ledger::Tip end_;
  ledger::Seal seal_;
  ledger::SavedNumbers numbers_;
  std::deque<Instant> sent_at_;
  struct Underway {
    ledger::Tip end;
    std::size_t bytes_unsent = 0;
  };
  std::map<std::size_t, Underway> underway_;  // by block

  mutable std::mutex mutex_;
  ledger::Tip sent_;
  std::map<Offset, Slice> blocks_;        // by their ends
  std::map<Offset, Instant> first_hops_;  // likewise
};

}  // namespace tallyrun::lab::member
