#include "custody/saving/retry_state.h"

namespace tallyrun::custody {

std::vector<RetryState::Entry> RetryState::entries_of(const ledger::HashedBlock& block) {
  std::vector<Entry> entries;
  entries.reserve(block.batches.size());
  for (std::size_t index = 0; index < block.batches.size(); ++index) {
    entries.push_back({ledger::number_of(block.batches[index]), block.receipt(index)});
  }
  if (!entries.empty()) entries.back().runs_kept = block.header.runs_kept;
  return entries;
}

RetryState::RetryState(std::size_t receipts_max, ledger::SavedNumbers before)
    : receipts_max_{receipts_max}, earlier_{before}, all_{std::move(before)} {}

void RetryState::add(const Entry& entry) {
  TALLYRUN_CHECK(latest_.empty() || entry.receipt.sequence == latest_.back().receipt.sequence + 1);
  latest_.push_back(entry);
  index_[entry.number] = entry.receipt.sequence;
  all_.add(entry.number);
  all_.keep_runs(entry.runs_kept);
  if (latest_.size() <= receipts_max_) return;
  earlier_.add(latest_.front().number);
  earlier_.keep_runs(latest_.front().runs_kept);
  index_.erase(latest_.front().number);
  latest_.pop_front();
}

ledger::Known RetryState::find(ledger::Number number) const {
  return index_.contains(number) ? ledger::Known::kSaved : earlier_.find(number);
}

const ledger::Receipt* RetryState::receipt_of(ledger::Number number) const {
  const auto found = index_.find(number);
  return found == index_.end() ? nullptr : receipt_at(found->second);
}

const ledger::Receipt* RetryState::receipt_at(ledger::Sequence sequence) const {
  if (latest_.empty()) return nullptr;
  const std::uint64_t index = sequence - latest_.front().receipt.sequence;
  return index < latest_.size() ? &latest_[index].receipt : nullptr;
}

}  // namespace tallyrun::custody
