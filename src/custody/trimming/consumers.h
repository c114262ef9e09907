#pragma once

#include <deque>
#include <set>

#include "custody/interface/caller.h"
#include "custody/keeping/keeper.h"
#include "custody/trimming/releases.h"

namespace tallyrun::custody {

// Cursors that the node keeps by name. Peers remember which there are, so that losing the disk does not
// let them trim what a consumer has yet to read. A change is confirmed once a majority has synced a later
// value of the counter, so that it cannot be undone unnoticed.
//
// After a disk was lost or rewound, each of a consumer's positions is in doubt until it is committed again.
// Such a stream is held from its beginning, and is not resumed by name.
//
// A position is stored only if its stream is known to reach it. Batches saved up to one that lay beyond would
// be skipped, and trimmed unread.
class Consumers {
 public:
  Consumers(const Context& context, Outbox& outbox, Kept<&Memory::consumers> memory, const Releases& releases)
      : context_{context}, outbox_{outbox}, memory_{memory}, releases_{releases} {}

  // Engine says what these answer. An enrolment is a commit that nobody waits for.
  absl::Status enrol(const std::string& name, const ledger::Cursor& cursor, Scope scope, Instant now);
  void commit(const std::string& name, const ledger::Cursor& cursor, Scope scope, Rewind rewind,
              OnDone on_done, Instant now);
  void remove(const std::string& name, OnDone on_done, Instant now);
  // Only once the node knows whether its disk was current.
  void resume(const std::string& name, const Interest& interest, OnResumed on_resumed, Instant now);
  std::vector<Consumer> list() const;
  absl::Status act_as(const Caller& caller, const std::string& name, const std::function<void()>& act,
                      Instant now);

  // `counter` is stored here and by a majority.
  void confirm(std::uint64_t counter, Instant now);
  // Whether, since the last call, something has come up that a client is likely to wait for.
  [[nodiscard]] bool take_hurry() { return std::exchange(hurry_, false); }
  // The node has left service to start again. Even what it has done in this run may be out of date.
  void on_start_repeated();
  // The disk was old or empty, and peers remember these consumers.
  void on_recovered(const std::set<ConsumerTag>& remembered, Instant now);
  // That has been done, though the recovery goes on.
  void on_recollected() { is_recollected_ = true; }
  bool is_recollected() const { return is_recollected_; }
  // Until then a node that recovers cannot tell whether it has lost any.
  bool are_known() const { return is_recollected_ || !memory_.keeper().latest().own.recovering; }

  // Of those that are stored.
  std::vector<ConsumerTag> tags() const;
  // The first sequence that some consumer has not passed, or would not have after a crash.
  ledger::Sequence passed(MemberId origin) const;

 private:
  struct Change {
    std::uint64_t counter = 0;
    bool holds = false;  // so its answer depends on what has been released
    Instant deadline;
    OnDone on_done;
  };
  // What has become of a consumer in this run.
  struct Recent {
    bool is_new = false;
    std::set<MemberId> committed;
    std::uint64_t counter = 0;  // which confirms its last change
  };

  absl::Status check(const std::string& name, const ledger::Cursor& cursor) const;
  ledger::Sequence known_end(MemberId origin) const;
  absl::Status check_move(const NamedCursor& consumer, MemberId origin, ledger::Sequence next,
                          Rewind rewind) const;
  NamedCursor& find_or_create(const std::string& name, Scope scope, Instant now);
  // Takes the positions that pass the check, and returns the first objection to another.
  absl::Status move(const std::string& name, NamedCursor& consumer, const ledger::Cursor& cursor,
                    Rewind rewind);
  absl::Status check_hold(const std::string& name, const ledger::Cursor& committed) const;
  bool is_lost(const std::string& name) const;
  std::set<MemberId> all_streams() const;
  std::uint64_t next_counter() const { return memory_.keeper().latest().own.counter + 1; }
  void await(std::uint64_t counter, bool holds, OnDone on_done, Instant now);

  const Context& context_;
  Outbox& outbox_;
  Kept<&Memory::consumers> memory_;
  const Releases& releases_;
  std::map<std::string, Recent> recent_;
  std::deque<Change> unconfirmed_;
  std::uint64_t confirmed_ = 0;     // zero until a majority has heard this start
  std::uint64_t last_removal_ = 0;  // the counter that confirms it
  bool hurry_ = false, is_recollected_ = false;
};

}  // namespace tallyrun::custody
