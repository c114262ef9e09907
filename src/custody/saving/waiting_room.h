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
  using Ticket = std::uint64_t;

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
  Submission leave(Ticket ticket);
  // Null if it has left.
  Submission* find(Ticket ticket);

  // These three need a room that is not empty.
  Ticket first() const { return waiting_.begin()->first; }
  Ticket last() const { return waiting_.rbegin()->first; }
  std::pair<Instant, Ticket> first_deadline() const { return *deadlines_.begin(); }

  std::optional<Ticket> first_uncalled() const;
  // It must be the first_uncalled.
  void call(Ticket ticket);

 private:
  // With part of the signature, so that a forgery under the same number does not hide a twin.
  using Likeness = std::pair<ledger::Number, std::uint64_t>;
  static Likeness likeness_of(const ledger::Batch& batch);
  std::optional<Ticket> twin_of(const ledger::Batch& batch) const;

  std::map<Ticket, Submission> waiting_;
  absl::btree_set<std::pair<Instant, Ticket>> deadlines_;
  absl::flat_hash_map<Likeness, Ticket> by_likeness_;
  Ticket next_ticket_ = 0;
  Ticket called_below_ = 0;
  std::size_t memory_bytes_ = 0, bytes_ = 0, called_bytes_ = 0;
};

}  // namespace tallyrun::custody
