#include "order/testimony.h"

#include "base/check.h"

namespace tallyrun::order {

void Testimony::append(std::uint64_t batches, ledger::Mark mark, const Entry& entry) {
  ++end_;
  totals_.push_back(batches > 0 ? Totals{totals_.back().batches + batches, mark} : totals_.back());
  if (batches > 0) {
    if (stretches_.empty() || stretches_.back().last + 1 < end_) stretches_.push_back({end_});
    stretches_.back().last = end_;
  }
  if (entry.asks_for_cut) requests_.push_back(end_);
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
  requests_.erase(std::ranges::upper_bound(requests_, height), requests_.end());
  return changes > 0;
}

void Testimony::forget_below(Height height) {
  while (stances_.size() > 1 && stances_[1].height <= height) stances_.pop_front();
  while (!proposals_.empty() && proposals_.front().height <= height) proposals_.pop_front();
  while (!stretches_.empty() && stretches_.front().last <= height) stretches_.pop_front();
  while (!requests_.empty() && requests_.front() <= height) requests_.pop_front();
  thin_to(end_ - height);
}

void Testimony::thin_to(std::size_t blocks) {
  while (totals_.size() - 1 > blocks) totals_.pop_front();
}

std::optional<Testimony::Totals> Testimony::totals_through(Height height) const {
  TALLYRUN_CHECK(height <= end_);
  if (end_ - height < totals_.size()) return totals_[totals_.size() - 1 - (end_ - height)];
  return recalled_ && recalled_->first == height ? std::optional{recalled_->second} : std::nullopt;
}

std::optional<Height> Testimony::last_with_batches(Height after, Height through) const {
  const auto later = std::ranges::upper_bound(stretches_, through, {}, &Stretch::first);
  const Height last = later != stretches_.begin() ? std::min(std::prev(later)->last, through) : 0;
  return last > after ? std::optional{last} : std::nullopt;
}

bool Testimony::asks_for_cut(Height after, Height through) const {
  const auto request = std::ranges::upper_bound(requests_, after);
  return (request != requests_.end() && *request <= through) || last_with_batches(after, through);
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
