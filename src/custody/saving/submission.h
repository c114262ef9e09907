#pragma once

#include "absl/container/inlined_vector.h"
#include "custody/interface/outcome.h"
#include "ledger/saved_numbers.h"

namespace tallyrun::custody {

// A batch that has no outcome yet, and all who wait for one: a retry joins an attempt that is still here.
struct Submission {
  // For its places in the queues, and for what a callback holds on to.
  static constexpr std::size_t kBytesPerAttempt = 512;

  ledger::Batch batch;
  std::optional<ledger::Digest> digest;  // once its signature has proved right
  Instant arrived;
  Instant deadline;
  absl::InlinedVector<OnOutcome, 1> callbacks;
  bool is_orphan = false;  // it has had a receipt, and lost its place

  ledger::Number number() const { return ledger::number_of(batch); }
  std::size_t memory_bytes() const { return batch.payload.size() + callbacks.size() * kBytesPerAttempt; }

  void join(Submission retry) {
    deadline = std::max(deadline, retry.deadline);
    is_orphan |= retry.is_orphan;
    for (OnOutcome& callback : retry.callbacks) callbacks.push_back(std::move(callback));
  }
  void answer(Outcome outcome) {
    for (OnOutcome& callback : callbacks) {
      callback(outcome);
      if (auto* saved = std::get_if<Saved>(&outcome)) saved->repeat = true;
    }
  }
};

}  // namespace tallyrun::custody
