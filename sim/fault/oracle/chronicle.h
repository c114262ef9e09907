// What really happened to every batch and every block, as seen from outside the nodes.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "ledger/block.h"
#include "ledger/cursor.h"
#include "ledger/roster.h"
#include "sim/fault/timeline.h"

namespace tallyrun::sim::fault {

// A batch that a producer made.
struct Submission {
  ledger::HashedBatch hashed;
  bool genuine = true;     // properly signed
  bool has_rival = false;  // another batch has its number

  int duplicates = 0;
  int attempts_open = 0;      // not answered yet
  bool may_be_saved = false;  // an attempt ended otherwise than by a refusal
  std::optional<ledger::Receipt> receipt;
};

// A block that its origin signed.
struct Entry {
  ledger::HashedBlock block;
  Entry* parent = nullptr;
  ledger::Tip tip;  // after it
  std::vector<Submission*> submissions;

  Moment sealed_at{};
  std::uint64_t sealed_in_run = 0;
  std::shared_ptr<const ledger::Roster> roster;  // its origin's, when it sealed it
  std::set<MemberId> synced_by;                  // at any time, whatever became of their disks
  std::map<MemberId, Moment> stored_at;          // when each last wrote it, until it drops it
  std::set<MemberId> dropped_by;                 // as an orphan, whose bytes may still lie in a file
  bool acknowledged = false, forwarded = false;
  Offset sent_until = 0;                      // by its origin
  Moment sent_at = Moment::max();             // when it first got that far
  std::optional<Moment> held_by_majority_at;  // as its origin has told a client
  bool trimmed = false;                       // some member has a floor above it
  bool is_decreed = false;                    // the governors have signed a floor after it
  bool is_signed = true;                      // a forged one need not be

  Slice parity;  // as much of it as has been needed

  // Of a hostile origin, off the chain.
  bool may_be_shown = false;  // its seal, which proves a fork
  bool may_be_held = false;   // by honest members, who must then report the fork

  MemberId origin() const { return block.header.origin; }
  std::uint64_t height() const { return block.header.height; }
  Range range() const { return {tip.offset - block.bytes.size(), tip.offset}; }
  // The block of that height in this one's history, which may be this one; null if there is none.
  const Entry* ancestor(std::uint64_t wanted) const;
  bool descends_from(const Entry& other) const { return ancestor(other.height()) == &other; }
};

// Whether a reader at this position has read another history than that which ends in `end`, or more of it.
bool is_astray(const ledger::Position& position, const Entry* end);

// A stream is a tree of blocks. Other branches than its chain were lost with a disk, or are forks.
struct Stream {
  std::deque<Entry> entries;
  std::vector<Entry*> chain;     // up to the newest block that the origin has synced
  bool has_stray_seal = false;   // which a hostile origin has signed without a block
  bool has_lost_commit = false;  // or an epoch, beyond the bound: members may halt it

  bool has(const Entry& entry) const {
    return entry.height() <= chain.size() && chain[entry.height() - 1] == &entry;
  }
  const Entry* end() const { return chain.empty() ? nullptr : chain.back(); }
  ledger::Tip tip() const { return chain.empty() ? ledger::Tip{} : chain.back()->tip; }
  // Of the chain; null if there is none.
  Entry* block_of(ledger::Sequence sequence) const;
  const Entry* block_of(ledger::ProducerId producer, std::uint64_t number) const;
  // Of the chain, or of a branch that members may hold.
  const Entry* block_of(const ledger::Receipt& receipt) const;
  ledger::Sequence first_untrimmed() const;
  // Whether blocks that the origin has synced, of any branch, have these bytes there.
  bool had_synced(Offset offset, ByteView bytes) const;
  // The one of those whose parity has these bytes there; null if there is none.
  Entry* synced_with_parity(Offset offset, ByteView bytes);
  bool has_branches() const;
  bool may_have_forgotten_numbers() const;
  // Whether a member may rightly come upon two seals that contradict each other.
  bool may_fork() const;
};

class Chronicle {
 public:
  explicit Chronicle(std::size_t members) : streams_(members) {}

  Stream& stream(MemberId origin) { return streams_.at(index_of(origin)); }

  Submission& add(ledger::HashedBatch hashed);
  Submission* find(const ledger::Digest& batch_digest);
  // Null unless the block follows a known one, or begins a stream.
  Entry* add(ledger::HashedBlock block);
  // By the whole encoding.
  Entry* find_block(ByteView bytes);
  // The block before a tip.
  Entry* find_block(const ledger::Tip& tip);

 private:
  std::vector<Stream> streams_;
  std::map<ledger::Digest, Submission> submissions_;
  std::map<ledger::Signature, Entry*> by_signature_;
  std::map<ledger::Digest, Entry*> by_hash_;
};

}  // namespace tallyrun::sim::fault
