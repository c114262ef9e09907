// What the stores say about the streams that they hold.
#pragma once

#include "ledger/block.h"
#include "store/room.h"

namespace tallyrun::store {

// The origin log has the node's own stream, and the replica store all others.
enum class Store { kOrigin, kReplicas };

// How a call ends. What it has written survives a power loss either way, and is in two copies.
enum class Haste {
  kNone,   // both copies are synced
  kQuick,  // the second is written, and is synced with the next such call, or by Archive::settle.
           // But new blocks are always told of by two synced files
};

struct Owner {
  ledger::NetworkId network{};
  MemberId member{};

  bool operator==(const Owner&) const = default;
};

// Blocks within an extent that the store has gone on without. They are no damage, and read as if trimmed.
struct Omission {
  ledger::Tip begin, end;

  Range range() const { return {begin.offset, end.offset}; }
  bool has_batch(ledger::Sequence sequence) const {
    return begin.next_sequence <= sequence && sequence < end.next_sequence;
  }
};

// Damage does not change an extent: it is what the store has taken on, not what it can read just now.
struct Extent {
  ledger::Tip begin;     // all before is trimmed
  ledger::Tip durable;   // all before survives a power loss
  ledger::Tip end;       // where the next block goes
  Offset untrimmed = 0;  // since it was opened, the store has taken back trims, or skipped, up to here
  std::optional<Omission> omitted;

  // Nothing after this is trimmed or omitted.
  const ledger::Tip& whole_from() const { return omitted ? omitted->end : begin; }
  std::uint64_t bytes() const { return end.offset - begin.offset - (omitted ? omitted->range().size() : 0); }
};

// A block with the checksum that it is stored under. That is cheapest to take just after hashing, and the
// thread that writes then need not touch the block at all.
struct ChecksummedBlock : ledger::HashedBlock {
  ChecksummedBlock(ledger::HashedBlock block);

  std::uint32_t checksum = 0;
};

struct StoredBlock : ledger::Block {
  Offset offset = 0;
  ledger::Digest hash{};

  Range range() const { return {offset, offset + bytes.size()}; }
};

// Whole blocks within a stream's extent that cannot be read.
struct Damage {
  MemberId origin{};
  Range range;

  bool operator==(const Damage&) const = default;
};

struct Usage {
  std::uint64_t used_bytes = 0;
  std::uint64_t free_bytes = 0;  // of its disk
  std::uint64_t room_bytes = 0;  // how much of that its largest stream may take
  std::size_t segments = 0;
  bool is_full = false;  // too little is left for blocks of an ordinary size
  Room room;             // by which those two were worked out
};

// What opening one store found. Lost blocks are told by Archive::damage.
struct Findings {
  // No store was there, or none that could be understood, so a new one was begun.
  bool empty = false;
  // Of writes that were never synced, and so never acknowledged.
  std::uint64_t torn_bytes = 0;
  // Sentences for the operator, about files that were damaged or set aside.
  std::vector<std::string> warnings;
};

}  // namespace tallyrun::store
