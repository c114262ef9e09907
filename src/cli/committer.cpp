#include "cli/committer.h"

#include <utility>

#include "cli/hand_over.h"
#include "cli/put.h"

namespace tallyrun::cli {

Committer::Committer(client::Node node, std::string consumer, bool only_these_streams)
    : node_{std::move(node)},
      consumer_{std::move(consumer)},
      only_these_streams_{only_these_streams},
      thread_{[this](const std::stop_token& stop) { keep_committing(stop); }} {}

void Committer::add_unread_streams(const ledger::Cursor& start) {
  const std::lock_guard lock{mutex_};
  cursor_.positions.insert(start.positions.begin(), start.positions.end());
  is_due_ = true;
  changed_.notify_one();
}

void Committer::advance(MemberId origin, const ledger::Position& position) {
  const std::lock_guard lock{mutex_};
  cursor_.positions[origin] = position;
  is_due_ = true;
  changed_.notify_one();
}

absl::Status Committer::finish() {
  thread_ = {};
  return outcome_;
}

void Committer::keep_committing(const std::stop_token& stop) {
  std::unique_lock lock{mutex_};
  while (changed_.wait(lock, stop, [&] { return is_due_; })) {
    const ledger::Cursor cursor = cursor_;
    is_due_ = false;
    lock.unlock();
    // A second sync could succeed though the first has lost the data, so none is tried.
    outcome_ = make_durable(stdout);
    if (!outcome_.ok()) return warn(outcome_);
    outcome_ = commit(cursor);
    lock.lock();
    if (outcome_.ok()) continue;
    if (stop.stop_requested()) return;
    is_due_ = true;
    changed_.wait_for(lock, stop, 1s, [] { return false; });
  }
}

absl::Status Committer::commit(const ledger::Cursor& cursor) {
  absl::Status outcome = node_.commit(consumer_, cursor, only_these_streams_);
  const bool may_pass = absl::IsUnavailable(outcome) || absl::IsDeadlineExceeded(outcome);
  if (!outcome.ok() && !may_pass) warn(outcome);
  // One that came too late to hold back trimming is stored all the same.
  return absl::IsOutOfRange(outcome) ? absl::OkStatus() : outcome;
}

void Committer::warn(const absl::Status& trouble) {
  if (std::exchange(warned_of_, trouble.code()) != trouble.code())
    put(stderr, "tallyrun: {}\n", std::string{trouble.message()});
}

}  // namespace tallyrun::cli
