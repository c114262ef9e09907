#pragma once

#include <deque>

#include "absl/container/flat_hash_map.h"
#include "custody/saving/saved_numbers.h"
#include "ledger/block.h"

namespace tallyrun::custody {

// What an origin knows of the batches that it has saved: the receipts of the latest, and the numbers of
// the others. It follows from a checkpoint and the blocks after it, so it needs no storage of its own.
class RetryState {
 public:
  struct Entry {
    Number number;
    ledger::Receipt receipt;
  };
  // An entry, and its place in the index.
  static constexpr std::size_t kBytesPerReceipt = 128;

  static std::vector<Entry> entries_of(const ledger::HashedBlock& block);

  explicit RetryState(std::size_t receipts_max, SavedNumbers before = {});

  // In the order of the stream, without gaps.
  void add(const Entry& entry);

  Known find(Number number) const;
  // Null unless the batch is among the latest.
  const ledger::Receipt* receipt_of(Number number) const;
  const ledger::Receipt* receipt_at(ledger::Sequence sequence) const;
  const SavedNumbers& numbers() const { return all_; }

 private:
  std::size_t receipts_max_;
  std::deque<Entry> latest_;
  absl::flat_hash_map<Number, ledger::Sequence> index_;
  SavedNumbers earlier_;  // all but the latest, so that these do not use up its runs
  SavedNumbers all_;
};

}  // namespace tallyrun::custody
