#pragma once

#include "custody/saving/saver.h"
#include "custody/saving/waiting_room.h"

namespace tallyrun::custody {

// Decides what becomes of each offered batch: it is admitted at the multicast's pace, found to be a retry,
// or refused. A batch that may be saved is never refused.
class Intake {
 public:
  struct Door {
    // The retry state is complete. Until then batches only wait, since any of them may be a retry.
    bool recovered = false;
    // Why nothing may be saved now.
    std::optional<Reason> closed = Reason::kRecovering;
  };

  Intake(Context& context, const RetryState& retries, Saver& saver);

  // Before submit and poll.
  void set_door(Door door);
  void submit(Submission submission, Instant now);
  void poll(Instant now);
  Instant next_deadline() const;

  const WaitingRoom& room() const { return room_; }
  std::optional<Reason> last_refusal() const { return last_refusal_; }

 private:
  using Id = WaitingRoom::Id;
  struct Unchecked {
    ledger::Batch batch;
    ledger::PublicKey key;

    std::optional<ledger::Digest> digest_if_signed(const Context& context) const;
  };

  void sort(Submission submission);
  bool is_taken(ledger::Number number) const;
  const ledger::Producer* producer_of(const ledger::Batch& batch) const;
  bool may_submit(const ledger::Batch& batch) const;
  bool has_room_for(const Submission& submission) const;

  void check_retry(Submission submission);
  void answer_retry(Submission submission);
  void call_up(const streams::Admission& admission, Instant now);
  void check(std::vector<Id> ids);
  Instant draft_at(const streams::Admission& admission);
  void draft(std::size_t block_bytes, Instant now);

  void turn_away(Submission submission, Reason reason);
  void refuse(Submission submission, Reason reason);

  Context& context_;
  const RetryState& retries_;
  Saver& saver_;
  Door door_;
  WaitingRoom room_;
  std::size_t retry_bytes_ = 0;  // of retries that are being checked
  Rate rate_;
  Instant draft_at_ = kNever;
  std::optional<Reason> last_refusal_;
};

}  // namespace tallyrun::custody
