// One group commit of batches, chained to the block before and signed by its origin.
//
// Checking takes three steps of rising price: parse (structure), HashedBlock (every byte), and
// signed_by. A block's hash covers its signature too, so bytes with the hash of a checked block need no
// second check.
#pragma once

#include <chrono>
#include <vector>

#include "ledger/seal.h"
#include "ledger/tip.h"

namespace tallyrun::ledger {

// The most that a block adds to its batches, its proof and its entry. Usually it is 152.
inline constexpr std::size_t kBlockOverheadMax = 192;
// A batch takes more memory parsed than stored, and a node parses a block for every reader and question. An
// honest origin closes a block at a megabyte, which holds fewer.
inline constexpr std::size_t kBlockBatchesMax = 16'384;

// What this batch adds to a block, payload included.
std::size_t encoded_size(const Batch& batch);

using WallTime = std::chrono::sys_time<std::chrono::milliseconds>;

inline WallTime wall_time(std::uint64_t milliseconds) { return WallTime{WallTime::duration{milliseconds}}; }
inline std::uint64_t milliseconds_of(WallTime time) { return time.time_since_epoch().count(); }

// When a block was saved, by its origin's clock. It is only for readers: no rule of validity depends on it.
// Blocks of the first release have none, and so seem to be from 1970.
struct Stamp {
  WallTime time;
  // Of this block and all before it. A clock may be set back, but this only rises, so it can be searched.
  WallTime latest;

  // For the block after this one.
  Stamp next(WallTime now) const;
  bool operator==(const Stamp&) const = default;
};

struct BlockHeader {
  MemberId origin{};
  Incarnation incarnation = 0;
  std::uint64_t height = 0;
  Sequence first_sequence = 0;
  std::uint64_t batch_count = 0;  // may be zero
  Digest previous{};
  Terms terms;
  Stamp stamp;
  bool opens_epoch = false;
  bool has_entry = false;
  std::uint8_t runs_kept = 0;  // by each producer after this block, unless zero: see gap_budget.h

  Sequence next_sequence() const { return first_sequence + batch_count; }
  bool follows(const Tip& tip) const {
    return height == tip.height + 1 && first_sequence == tip.next_sequence && previous == tip.hash;
  }
};

struct Block {
  Slice bytes;  // the whole encoding, of which the payloads are parts
  BlockHeader header;
  Slice epoch_proof;  // of an epoch block: see quorum/epoch_proof.h
  Slice entry;        // its origin's part in the order of all streams: see order/entry.h
  std::vector<Batch> batches;
  Signature signature{};
};

// Copies no payload. `bytes` must be exactly one block.
absl::StatusOr<Block> parse_block(Slice bytes);
// Needs only the first kBlockOverheadMax bytes.
std::optional<BlockHeader> parse_block_header(ByteView bytes);

struct HashedBlock : Block {
  NetworkId network{};
  std::vector<Digest> digests;  // one for each batch
  Digest content{};             // of all but the origin's signature
  Digest hash{};                // content and signature

  Seal seal() const {
    return {header.origin, header.incarnation, header.height, content, signature, header.terms};
  }
  [[nodiscard]] bool signed_by(std::span<const PublicKey> origin_keys) const;
  // The tip after this block, which must follow `before`.
  Tip tip_after(const Tip& before) const;
  Receipt receipt(std::size_t index) const;
};

// Reads every payload once.
HashedBlock hash_block(const NetworkId& network, Block block);

struct Author {
  NetworkId network{};
  MemberId origin{};
  Incarnation incarnation = 0;
  Stamp stamp;
};

// The block that follows `tip`. Copies each payload once, and hashes none.
HashedBlock seal_block(const Author& author, const Tip& tip, std::span<const HashedBatch> batches,
                       const SigningKey& key, const Terms& terms = {}, ByteView epoch_proof = {},
                       ByteView entry = {}, std::uint8_t runs_kept = 0);

}  // namespace tallyrun::ledger
