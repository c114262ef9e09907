// What really happened to every batch and every block, as seen from outside the nodes.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "ledger/block.h"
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
  std::uint64_t written_in_run = 0;       // the last in which its origin sealed or fetched it
  std::vector<MemberId> audience;         // the origin's roster when it sealed it
  std::set<MemberId> synced_by;           // at any time, whatever became of their disks
  std::optional<Moment> brought_back_at;  // to a peer, when no member was sure to have it
  std::optional<Moment> unfenced_at;      // a peer got it anew after every member had lost its memory
  std::set<MemberId> trimmed_by;          // only of a liar's block
  bool acknowledged = false, forwarded = false, trimmed = false;

  MemberId origin() const { return block.header.origin; }
  std::uint64_t height() const { return block.header.height; }
  Range range() const { return {tip.offset - block.bytes.size(), tip.offset}; }
};

// A stream is a tree of blocks. Other branches than its chain were lost with a disk, or are forks.
struct Stream {
  std::deque<Entry> entries;
  std::vector<Entry*> chain;  // up to the newest block that the origin has synced
  // The design allows a fork here, provided that it is reported: see Oracle::may_fork.
  bool may_fork = false;

  bool has(const Entry& entry) const {
    return entry.height() <= chain.size() && chain[entry.height() - 1] == &entry;
  }
  // Of the chain; null if there is none.
  Entry* block_of(ledger::Sequence sequence) const;
  const Entry* block_of(ledger::ProducerId producer, std::uint64_t number) const;
  ledger::Sequence first_untrimmed() const;
  // Whether blocks that the origin has synced, of any branch, have these bytes there.
  bool had_synced(Offset offset, ByteView bytes) const;
  bool has_branches() const;
  // The first sequence on which members may differ, if the stream may have forked.
  ledger::Sequence first_in_doubt() const;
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

 private:
  std::vector<Stream> streams_;
  std::map<ledger::Digest, Submission> submissions_;
  std::map<ledger::Signature, Entry*> by_signature_;
  std::map<ledger::Digest, Entry*> by_hash_;
};

}  // namespace tallyrun::sim::fault
