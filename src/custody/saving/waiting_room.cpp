#include "custody/saving/waiting_room.h"

#include "ledger/block.h"

namespace tallyrun::custody {

WaitingRoom::Likeness WaitingRoom::likeness_of(const ledger::Batch& batch) {
  return {number_of(batch), Reader{batch.signature}.fixed<std::uint64_t>()};
}

std::optional<WaitingRoom::Id> WaitingRoom::twin_of(const ledger::Batch& batch) const {
  const auto found = by_likeness_.find(likeness_of(batch));
  if (found == by_likeness_.end()) return std::nullopt;
  const ledger::Batch& other = waiting_.at(found->second).batch;
  if (other.signature != batch.signature || as_text(other.payload.view()) != as_text(batch.payload.view())) {
    return std::nullopt;
  }
  return found->second;
}

void WaitingRoom::enter(Submission submission) {
  if (const std::optional<Id> id = twin_of(submission.batch)) {
    Submission& twin = waiting_.at(*id);
    memory_bytes_ += submission.callbacks.size() * Submission::kBytesPerAttempt;
    deadlines_.erase({twin.deadline, *id});
    twin.join(std::move(submission));
    deadlines_.insert({twin.deadline, *id});
    return;
  }
  const Id id = next_id_++;
  memory_bytes_ += submission.memory_bytes();
  bytes_ += ledger::encoded_size(submission.batch);
  deadlines_.insert({submission.deadline, id});
  by_likeness_.try_emplace(likeness_of(submission.batch), id);
  waiting_.emplace_hint(waiting_.end(), id, std::move(submission));
}

Submission WaitingRoom::leave(Id id) {
  auto node = waiting_.extract(id);
  TALLYRUN_CHECK(!node.empty());
  Submission submission = std::move(node.mapped());
  const std::size_t size = ledger::encoded_size(submission.batch);
  memory_bytes_ -= submission.memory_bytes();
  bytes_ -= size;
  if (id < called_below_) called_bytes_ -= size;
  deadlines_.erase({submission.deadline, id});
  const auto indexed = by_likeness_.find(likeness_of(submission.batch));
  if (indexed != by_likeness_.end() && indexed->second == id) by_likeness_.erase(indexed);
  return submission;
}

Submission* WaitingRoom::find(Id id) {
  const auto found = waiting_.find(id);
  return found == waiting_.end() ? nullptr : &found->second;
}

ledger::Number WaitingRoom::highest_within(ledger::Number least, ledger::Number most) const {
  for (const auto& [id, submission] : waiting_) {
    if (const ledger::Number number = number_of(submission.batch); number <= most)
      least = std::max(least, number);
  }
  return least;
}

std::optional<WaitingRoom::Id> WaitingRoom::first_uncalled() const {
  const auto found = waiting_.lower_bound(called_below_);
  if (found == waiting_.end()) return std::nullopt;
  return found->first;
}

void WaitingRoom::call(Id id) {
  called_bytes_ += ledger::encoded_size(waiting_.at(id).batch);
  called_below_ = id + 1;
}

}  // namespace tallyrun::custody
