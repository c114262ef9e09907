#pragma once

#include <map>

#include "absl/container/btree_set.h"
#include "absl/container/flat_hash_map.h"
#include "custody/saving/submission.h"

namespace tallyrun::custody {

// Batches that wait for admission, in order of arrival. The foremost are called up to have their signatures
// checked; the others cost nothing but memory, which matters when most of them will be refused.
class WaitingRoom {
 public:
  using Id = std::uint64_t;

  bool empty() const { return waiting_.empty(); }
  std::size_t size() const { return waiting_.size(); }
  std::size_t memory_bytes() const { return memory_bytes_; }
  // As they would be in blocks.
  std::size_t bytes() const { return bytes_; }
  std::size_t called_bytes() const { return called_bytes_; }

  // Whether the very same batch is here already.
  bool has_twin(const ledger::Batch& batch) const { return twin_of(batch).has_value(); }
  // A batch joins its twin, or else the end of the queue.
  void enter(Submission submission);
  Submission leave(Id id);
  // Null if it has left.
  Submission* find(Id id);

  // Of the batches here, the highest number between these two, or else `least`.
  ledger::Number highest_within(ledger::Number least, ledger::Number most) const;

  // These three need a room that is not empty.
  Id first() const { return waiting_.begin()->first; }
  Id last() const { return waiting_.rbegin()->first; }
  std::pair<Instant, Id> first_deadline() const { return *deadlines_.begin(); }

  std::optional<Id> first_uncalled() const;
  // It must be the first_uncalled.
  void call(Id id);

 private:
  // With part of the signature, so that a forgery under the same number does not hide a twin.
  using Likeness = std::pair<ledger::Number, std::uint64_t>;
  static Likeness likeness_of(const ledger::Batch& batch);
  std::optional<Id> twin_of(const ledger::Batch& batch) const;

  std::map<Id, Submission> waiting_;
  absl::btree_set<std::pair<Instant, Id>> deadlines_;
  absl::flat_hash_map<Likeness, Id> by_likeness_;
  Id next_id_ = 0;
  Id called_below_ = 0;
  std::size_t memory_bytes_ = 0, bytes_ = 0, called_bytes_ = 0;
};

}  // namespace tallyrun::custody
