#pragma once

#include <deque>

#include "absl/container/flat_hash_map.h"
#include "ledger/block.h"
#include "ledger/saved_numbers.h"

namespace tallyrun::custody {

// What an origin knows of the batches that it has saved: the receipts of the latest, and the numbers of
// the others. It follows from a checkpoint and the blocks after it, so it needs no storage of its own.
class RetryState {
 public:
  struct Entry {
    ledger::Number number;
    ledger::Receipt receipt;
    std::uint8_t runs_kept = 0;  // its block's, if it is the last of that
  };
  // An entry, and its place in the index.
  static constexpr std::size_t kBytesPerReceipt = 128;

  static std::vector<Entry> entries_of(const ledger::HashedBlock& block);

  explicit RetryState(std::size_t receipts_max, ledger::SavedNumbers before = {});

  // In the order of the stream, without gaps.
  void add(const Entry& entry);

  ledger::Known find(ledger::Number number) const;
  // Null unless the batch is among the latest.
  const ledger::Receipt* receipt_of(ledger::Number number) const;
  const ledger::Receipt* receipt_at(ledger::Sequence sequence) const;
  // As every member has them. They forget sooner than `find` does, and what they forget may not be saved.
  const ledger::SavedNumbers& numbers() const { return all_; }

 private:
  std::size_t receipts_max_;
  std::deque<Entry> latest_;
  absl::flat_hash_map<ledger::Number, ledger::Sequence> index_;
  ledger::SavedNumbers earlier_;  // all but the latest, so that these do not use up its runs
  ledger::SavedNumbers all_;
};

}  // namespace tallyrun::custody
