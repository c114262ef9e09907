#pragma once

#include <map>

#include "custody/saving/saver.h"
#include "custody/talking/note.h"
#include "custody/trimming/floors.h"
#include "custody/trimming/given_up.h"
#include "custody/trimming/lists.h"
#include "custody/trimming/uptake.h"

namespace tallyrun::custody {

inline absl::Status closed_before_batch() {
  return absl::FailedPreconditionError("this member was removed, and its stream is closed before that batch");
}

// How far this node's stream has spread, by its peers' notes, and who waits for it to spread further.
// A note counts only if the block that it names is on this node's log.
class Spread {
 public:
  struct Progress {
    ledger::Sequence consumed = 0, held = 0;
  };

  struct Waiter {
    Instant deadline;
    OnDone on_done;
    std::function<bool()> has_left;  // for any thread; null if it never leaves
    bool knows_commit = false;       // so the receipt is true, though its batch may be trimmed

    Instant next_look(Instant now) const { return has_left ? std::min(deadline, now + 250ms) : deadline; }
  };

  Spread(const Context& context, const RetryState& retries, const Saver& saver, const Floors& floors,
         const Lists& lists)
      : context_{context}, retries_{retries}, saver_{saver}, floors_{floors}, lists_{lists} {}

  void follow_roster();
  // `settled`: on this incarnation. Until then, what the peer holds may be of another history.
  void on_note(MemberId peer, const Note& note, bool settled, Instant now);
  // The batches before `next` are.
  void on_committed(ledger::Sequence next) { changed_ |= std::exchange(committed_, next) != next; }
  ledger::Sequence committed() const { return committed_; }
  void await(const ledger::Receipt& receipt, Level level, Waiter waiter, Instant now);
  // The node begins another start, in which those batches may lose their places.
  void dismiss();
  void poll(Instant now);
  Instant next_deadline() const { return expiry_; }

  Progress of(MemberId peer) const { return peers_.of(peer).progress; }
  // Its copy may end in blocks that this node has gone on without.
  bool is_astray(MemberId peer) const { return peers_.of(peer).is_astray; }
  const Uptake& uptake() const { return uptake_; }
  // Of a member that was removed.
  bool is_beyond_end(ledger::Sequence sequence) const;
  bool is_commit_awaited() const { return !for_commit_.calls.empty(); }
  bool is_awaited() const { return !for_majority_.calls.empty() || !for_all_.calls.empty(); }

 private:
  struct Peer {
    Progress progress;
    std::optional<ledger::Reach> on_log;         // the last that it named, if that was
    bool looking_up = false, overtaken = false;  // by later news
    bool may_have_skipped = false;               // up to a floor that this node does not go by
    bool is_astray = false;
    std::optional<ledger::Sequence>
        silent_from;  // where the log ended when it was last heard, or first awaited
    Instant heard_at = kLongAgo;
    std::vector<MemberId> passed;  // as in its last note
  };
  // Those who await one level.
  struct Queue {
    struct Call {
      ledger::Incarnation incarnation = 0;
      Waiter waiter;
    };
    Level level;
    std::multimap<ledger::Sequence, Call> calls;
  };

  void look_up(MemberId peer, const Note& note);
  void credit(MemberId peer, const Note& note, bool is_on_log, Instant now);
  Uptake::Word judge(const Peer& known, const Note& note, bool is_on_log);
  ledger::Sequence held_by(std::size_t count, std::span<const MemberId> among) const;
  ledger::Sequence held_by_majority() const;
  ledger::Sequence held_by_all() const;
  void follow_floor();
  void count_passed(Instant now);
  void release(Queue& queue, ledger::Sequence held);
  void refuse_beyond_end(Queue& queue);
  void expire(Queue& queue, Instant now);

  const Context& context_;
  const RetryState& retries_;
  const Saver& saver_;
  const Floors& floors_;
  const Lists& lists_;
  MemberMap<Peer> peers_;
  Uptake uptake_{context_};
  GivenUp given_up_{context_};
  ledger::Sequence committed_ = 0;
  ledger::Sequence past_lag_ = 0;  // the voters have given up the batches before it, under a longest lag
  std::vector<MemberId> passed_;   // by the word of a quorum; sorted
  std::uint64_t roster_version_ = 0;
  Queue for_majority_{Level::kHeldByMajority}, for_all_{Level::kDeliveredToAll},
      for_commit_{Level::kCommitted};
  std::size_t lookups_ = 0;
  bool changed_ = false;
  Instant expiry_ = kNever;
};

}  // namespace tallyrun::custody
