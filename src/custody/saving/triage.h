#pragma once

#include "custody/saving/saver.h"
#include "custody/saving/waiting_room.h"

namespace tallyrun::custody {

// The digest of each batch that its producer has signed. The roster must know the producers. On any thread.
using Digests = std::vector<std::optional<ledger::Digest>>;
Digests check_signatures(const ledger::Roster& roster, MemberId origin,
                         std::span<const ledger::Batch> batches);

// Sorts each offered batch: it waits in the room for the Drafter, is found to be a retry, or is refused.
// A batch that may be saved is never refused.
class Triage {
 public:
  struct Door {
    // The retry state is complete. Until then batches only wait, since any of them may be a retry.
    bool recovered = false;
    // Why nothing may be saved now.
    std::optional<Reason> closed = Reason::kRecovering;
    // The stream has forked, so nothing can be said of a number that holds for both sides.
    bool forked = false;
    // The log may be an old one. It can show that a batch is saved, but not that it is not.
    bool may_be_old = false;
    // The member's other node may have taken over, and saved batches under a roster that this one lacks.
    bool may_be_replaced = false;
    // Nothing but orphans may be saved any more.
    bool is_leaving = false;
    // It closes once so much more is admitted.
    std::uint64_t allowed_bytes = UINT64_MAX;
  };

  Triage(const Context& context, Outbox& outbox, Random& random, const RetryState& retries, Saver& saver)
      : context_{context}, outbox_{outbox}, random_{random}, retries_{retries}, saver_{saver} {}

  // Before submit, and before the Drafter is polled.
  void set_door(Door door);
  void submit(Submission submission, Instant now);
  // The batches before `next` are.
  void on_committed(ledger::Sequence next) { committed_ = next; }
  void poll(Instant now);
  Instant next_deadline() const { return verdicts_expire_at_; }

  const Door& door() const { return door_; }
  // The first sequence that is not.
  ledger::Sequence saved() const { return saver_.saved().next_sequence; }
  ledger::Sequence committed() const { return committed_; }
  const WaitingRoom& room() const { return room_; }
  std::optional<Reason> last_refusal() const { return last_refusal_; }

  // For the Drafter, which empties the room, and must ask again about what may have changed meanwhile.
  WaitingRoom& room() { return room_; }
  void set_rate(Rate rate) { rate_ = rate; }
  bool is_taken(ledger::Number number) const;
  // Overtaken, or too old to tell. No signature would change that answer, so none is checked.
  bool is_left_behind(ledger::Number number) const;
  bool may_submit(const ledger::Batch& batch) const;
  void answer_retry(Submission submission);
  void turn_away(Submission submission, Reason reason);
  void refuse(Submission submission, Reason reason);

 private:
  // A refusal after which the client signs the payload again, under a new number.
  struct Verdict {
    Submission submission;
    Reason reason{};
    ledger::Sequence rests_on = 0;
  };

  void sort(Submission submission);
  std::optional<Reason> objection_to(const ledger::Receipt& receipt) const;
  bool may_have_forgotten_beyond_end() const;
  void refuse_for_good(Submission submission, Reason reason, ledger::Sequence rests_on);
  const ledger::Producer* producer_of(const ledger::Batch& batch) const;
  bool has_room() const;
  bool has_room_for_retry() const;
  void check_retry(Submission submission);

  const Context& context_;
  Outbox& outbox_;
  Random& random_;
  const RetryState& retries_;
  Saver& saver_;
  Door door_;
  WaitingRoom room_;
  ledger::Sequence committed_ = 0;
  std::deque<Verdict> verdicts_;  // which wait for a commit
  Instant verdicts_expire_at_ = kNever;
  std::size_t retry_bytes_ = 0;  // of those, and of retries that are being checked
  Rate rate_;                    // at which the room empties, for the hints of refusals
  std::optional<Reason> last_refusal_;
};

}  // namespace tallyrun::custody
