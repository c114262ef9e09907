#pragma once

#include <deque>
#include <set>

#include "custody/keeping/keeper.h"

namespace tallyrun::custody {

// Cursors that the node keeps by name. Peers remember which there are, so that losing the disk does not
// let them trim what a consumer has yet to read. A change is confirmed once a majority has synced a later
// value of the counter, so that it cannot be undone unnoticed.
class Consumers {
 public:
  Consumers(const Context& context, Outbox& outbox, Kept<&Memory::consumers> memory)
      : context_{context}, outbox_{outbox}, memory_{memory} {}

  // A commit that nobody waits for.
  absl::Status enrol(const std::string& name, const ledger::Cursor& cursor, Scope scope, Instant now);
  void commit(const std::string& name, const ledger::Cursor& cursor, Scope scope, OnDone on_done,
              Instant now);
  void remove(const std::string& name, OnDone on_done, Instant now);
  // `counter` is stored here and by a majority.
  void confirm(std::uint64_t counter, Instant now);
  // Whether a consumer has come or gone since the last call, which somebody is likely to wait for.
  [[nodiscard]] bool take_hurry() { return std::exchange(hurry_, false); }
  // Only once the node knows whether its disk was current.
  absl::StatusOr<ledger::Cursor> resume(const std::string& name) const;
  std::vector<Consumer> list() const;

  // The disk was old or empty, and peers remember these consumers.
  void on_recovered(std::span<const ConsumerTag> remembered, Instant now);

  // Of those that are stored.
  std::vector<ConsumerTag> tags() const;
  // The first sequence that some consumer has not passed, or would not have after a crash.
  ledger::Sequence passed(MemberId origin) const;

 private:
  struct Change {
    std::uint64_t counter = 0;
    Instant deadline;
    OnDone on_done;
  };

  void await_confirmation(OnDone on_done, Instant now);
  absl::Status check(const std::string& name, const ledger::Cursor& cursor) const;

  const Context& context_;
  Outbox& outbox_;
  Kept<&Memory::consumers> memory_;
  std::set<std::string> committed_;  // in this run
  std::deque<Change> unconfirmed_;
  bool hurry_ = false;
};

}  // namespace tallyrun::custody
