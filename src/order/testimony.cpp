#include "order/testimony.h"

#include "base/check.h"

namespace tallyrun::order {

void Testimony::append(std::uint64_t batches, ledger::Mark mark, const Entry& entry) {
  ++end_;
  const Totals before = totals_.back();
  totals_.push_back({before.batches + batches, before.requests + (entry.asks_for_cut ? 1 : 0),
                     batches > 0 ? mark : before.mark});
  Stance next = stance();
  if (entry.word && *entry.word > next.word()) {
    next.entered = entry.word->term;
    if (entry.word->slots > 0) next.accepted = {entry.word->term, entry.word->slots - 1};
  }
  if (entry.proposal && entry.proposal->slot > next.proposed) {
    next.proposed = entry.proposal->slot;
    proposals_.push_back({end_, *entry.proposal});
  }
  if (next != stance()) stances_.push_back({end_, next});
}

bool Testimony::retract_above(Height height) {
  const auto is_above = [&](const auto& it) { return it.height > height; };
  std::erase_if(proposals_, is_above);
  const std::size_t changes = std::erase_if(stances_, is_above);
  const std::uint64_t requests = totals_through(height).requests;
  for (Totals& totals : totals_) totals.requests = std::min(totals.requests, requests);
  return changes > 0;
}

void Testimony::forget_below(Height height) {
  while (stances_.size() > 1 && stances_[1].height <= height) stances_.pop_front();
  while (!proposals_.empty() && proposals_.front().height <= height) proposals_.pop_front();
  while (totals_.size() > end_ - height + 1) totals_.pop_front();
}

const Stance& Testimony::stance_at(Height height) const {
  TALLYRUN_CHECK(stances_.front().height <= height && height <= end_);
  return std::prev(std::ranges::upper_bound(stances_, height, {}, &Change::height))->stance;
}

std::uint32_t Testimony::accepted_in(const Term& term) const {
  const auto later =
      std::ranges::upper_bound(stances_, term, {}, [](const Change& it) { return it.stance.accepted.term; });
  if (later == stances_.begin()) return 0;
  const Slot& last = std::prev(later)->stance.accepted;
  return last.term == term ? last.index + 1 : 0;
}

const Testimony::Made* Testimony::first_proposal_from(const Slot& slot) const {
  const auto found =
      std::ranges::lower_bound(proposals_, slot, {}, [](const Made& it) { return it.proposal.slot; });
  return found != proposals_.end() ? &*found : nullptr;
}

}  // namespace tallyrun::order
