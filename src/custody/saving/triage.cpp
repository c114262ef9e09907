#include "custody/saving/triage.h"

namespace tallyrun::custody {
namespace {

bool is_lasting(std::optional<Reason> reason) {
  return reason && reason != Reason::kRecovering && reason != Reason::kNoMajority &&
         reason != Reason::kNotReplicated && reason != Reason::kDiskSlow && reason != Reason::kNetworkBusy;
}

// In earlier releases, a rival or void roster could give an id to another key. It could take none of the
// first roster.
bool may_share_id(const ledger::Producer& producer, const Context& context) {
  const std::vector<const ledger::Roster*> chain = context.roster->chain();
  const ledger::Member* const founder = chain.front()->find(context.self);
  return !producer.rival_keys.empty() ||
         (std::ranges::any_of(chain, [](const ledger::Roster* step) { return !step->replaces.empty(); }) &&
          !(founder && founder->find(producer.id)));
}

}  // namespace

Digests check_signatures(const ledger::Roster& roster, MemberId origin,
                         std::span<const ledger::Batch> batches) {
  const ledger::Member& member = *roster.find_present_or_former(origin);
  const std::vector<ledger::Digest> digests = ledger::batch_digests(roster.network, origin, batches);
  std::vector<ed25519::Claim> claims;
  claims.reserve(batches.size());
  for (const ledger::Batch& batch : batches)
    claims.push_back({member.find(batch.producer)->key, digests[claims.size()], batch.signature});
  ed25519::Verifier verifier{std::move(claims)};
  Digests of_signed(batches.size());
  for (std::size_t index = 0; index < batches.size(); ++index) {
    const ledger::Batch& batch = batches[index];
    if (verifier.is_valid(index) ||
        ledger::verify(member.find(batch.producer)->rival_keys, digests[index], batch.signature))
      of_signed[index] = digests[index];
  }
  return of_signed;
}

void Triage::set_door(Door door) {
  const Door before = std::exchange(door_, door);
  if (before.recovered == door.recovered && before.is_leaving == door.is_leaving &&
      (before.closed == door.closed || !is_lasting(door.closed)))
    return;
  std::vector<Submission> waiting;
  while (!room_.empty()) waiting.push_back(room_.leave(room_.first()));
  for (Submission& submission : waiting) sort(std::move(submission));
}

void Triage::submit(Submission submission, Instant now) {
  const std::size_t size = submission.batch.payload.size();
  if (size == 0 || size > context_.settings.payload_bytes_max) {
    return refuse(std::move(submission), Reason::kBadSize);
  }
  context_.carrier.on_offered(ledger::encoded_size(submission.batch), now);
  sort(std::move(submission));
}

void Triage::sort(Submission submission) {
  if (door_.recovered) {
    if (producer_of(submission.batch) == nullptr)
      return refuse(std::move(submission), Reason::kUnknownProducer);
    if (is_taken(submission.number())) return check_retry(std::move(submission));
    if (!may_submit(submission.batch) && !door_.may_be_old)
      return refuse(std::move(submission), Reason::kUnknownProducer);
  }
  if (door_.is_leaving && !submission.is_orphan) return turn_away(std::move(submission), Reason::kLeft);
  // A halted node is about to have read its log.
  if (is_lasting(door_.closed) && (door_.recovered || !door_.forked))
    return turn_away(std::move(submission), *door_.closed);
  if (has_room()) return room_.enter(std::move(submission));
  if (room_.has_twin(submission.batch)) return refuse(std::move(submission), Reason::kUnchecked);
  turn_away(std::move(submission), Reason::kQueueFull);
}

bool Triage::is_taken(ledger::Number number) const { return !saver_.is_free(number); }

// Refusals leave gaps, so under overload many numbers are overtaken.
bool Triage::is_left_behind(ledger::Number number) const {
  return is_taken(number) && retries_.find(number) != ledger::Known::kSaved && !saver_.is_saving(number);
}

const ledger::Producer* Triage::producer_of(const ledger::Batch& batch) const {
  const ledger::Member* member = context_.roster->find_present_or_former(context_.self);
  return member != nullptr ? member->find(batch.producer) : nullptr;
}

bool Triage::may_submit(const ledger::Batch& batch) const {
  const ledger::Producer* producer = producer_of(batch);
  return producer != nullptr && producer->may_sign_under(context_.roster->version);
}

// The last batch may overdraw it, so that a large one has the same chance as a small one.
bool Triage::has_room() const {
  return room_.empty() || room_.memory_bytes() + retry_bytes_ < context_.settings.waiting_bytes();
}

// A quarter of the queue's memory comes on top for them, however full it is.
bool Triage::has_room_for_retry() const {
  const std::size_t budget = context_.settings.waiting_bytes();
  return retry_bytes_ <= budget / 4 + budget - std::min(budget, room_.memory_bytes());
}

// Retries wait for no admission: they take nothing from the network.
void Triage::check_retry(Submission submission) {
  if (is_left_behind(submission.number())) return answer_retry(std::move(submission));
  const std::size_t bytes = submission.memory_bytes();
  if (!has_room_for_retry()) return refuse(std::move(submission), Reason::kUnchecked);
  retry_bytes_ += bytes;
  auto check = [roster = context_.roster, self = context_.self, batch = submission.batch] {
    return check_signatures(*roster, self, {&batch, 1}).front();
  };
  context_.run(Executor::kCompute, std::move(check),
               [this, bytes, submission = std::move(submission)](std::optional<ledger::Digest> digest,
                                                                 Instant) mutable {
                 retry_bytes_ -= bytes;
                 submission.digest = digest;
                 if (!digest) return refuse(std::move(submission), Reason::kBadSignature);
                 answer_retry(std::move(submission));
               });
}

void Triage::answer_retry(Submission submission) {
  constexpr std::size_t kAttemptsMax = 16;
  const ledger::Number number = submission.number();
  const ledger::Receipt* receipt = retries_.receipt_of(number);
  if (receipt != nullptr && receipt->digest == submission.digest) {
    if (const std::optional<Reason> reason = objection_to(*receipt))
      return refuse(std::move(submission), *reason);
    ++outbox_.counters.retries_answered;
    return submission.answer(Saved{.receipt = *receipt, .repeat = true});
  }
  if (Submission* first = saver_.find_saving(number);
      first != nullptr && first->callbacks.size() < kAttemptsMax) {
    // A rival is no conflict yet: its write may fail.
    if (first->digest != submission.digest) return refuse(std::move(submission), Reason::kUnchecked);
    ++outbox_.counters.retries_answered;
    return first->join(std::move(submission));
  }
  const ledger::Known known = retries_.find(number);
  if (receipt == nullptr && known == ledger::Known::kSaved) {
    // Of producers that have shared an id, nobody can tell which has used the number.
    const ledger::Producer* producer = producer_of(submission.batch);
    const bool is_its_own = producer == nullptr || !may_share_id(*producer, context_);
    return refuse(std::move(submission),
                  is_its_own && !may_have_forgotten_beyond_end() ? Reason::kAlreadySaved : Reason::kTooOld);
  }
  // What this side of a fork has not saved, the other may have.
  if (door_.forked) return refuse(std::move(submission), door_.closed.value_or(Reason::kHalted));
  if (door_.may_be_old) return refuse(std::move(submission), Reason::kRecovering);
  if (receipt != nullptr)
    return refuse_for_good(std::move(submission), Reason::kConflict, receipt->sequence + 1);
  // Overtaken only by what is saved, for a write may yet fail.
  if (known == ledger::Known::kNeverSaved && !saver_.is_saving(number) &&
      retries_.numbers().find(number) == ledger::Known::kForgotten)
    return refuse_for_good(std::move(submission), Reason::kOvertaken, saved());
  refuse(std::move(submission), known == ledger::Known::kForgotten ? Reason::kTooOld : Reason::kUnchecked);
}

// A removed member's log may go beyond the end of its stream. Or it is old, and the stream has gone another
// way, which may have the batch in another place. The read is cheap for a node that has nothing else to do.
std::optional<Reason> Triage::objection_to(const ledger::Receipt& receipt) const {
  const ledger::StreamEnd* end = context_.end_of(context_.self);
  if (end == nullptr) return std::nullopt;
  const bool is_inside = receipt.sequence < end->tip.next_sequence;
  if (is_inside && receipt.sequence < committed_) return std::nullopt;
  const absl::StatusOr<ledger::Tip> held = context_.archive.tip_at(context_.self, end->tip.offset);
  if (!held.ok() || *held != end->tip) return Reason::kRecovering;
  return is_inside ? std::nullopt : std::optional{Reason::kLeft};
}

bool Triage::may_have_forgotten_beyond_end() const {
  const ledger::StreamEnd* end = context_.end_of(context_.self);
  return end != nullptr && saved() > end->tip.next_sequence &&
         retries_.receipt_at(end->tip.next_sequence) == nullptr;
}

// The batch may be an orphan somewhere, or another node of this member may have taken over and saved it. If
// what excludes it then never committed, its payload would be read twice.
void Triage::refuse_for_good(Submission submission, Reason reason, ledger::Sequence rests_on) {
  if (rests_on <= committed_) return refuse(std::move(submission), reason);
  if (!has_room_for_retry()) return refuse(std::move(submission), Reason::kUnchecked);
  submission.batch.payload = {};
  retry_bytes_ += submission.memory_bytes();
  verdicts_expire_at_ = std::min(verdicts_expire_at_, submission.deadline);
  verdicts_.push_back({std::move(submission), reason, rests_on});
}

void Triage::poll(Instant now) {
  if (verdicts_.empty() ||
      (door_.recovered && verdicts_.front().rests_on > committed_ && now < verdicts_expire_at_))
    return;
  verdicts_expire_at_ = kNever;
  for (Verdict& verdict : std::exchange(verdicts_, {})) {
    const bool holds = door_.recovered && verdict.rests_on <= committed_;
    if (holds || !door_.recovered || verdict.submission.deadline <= now) {
      retry_bytes_ -= verdict.submission.memory_bytes();
      refuse(std::move(verdict.submission), holds ? verdict.reason : Reason::kUnchecked);
    } else {
      // Each sweep visits them all, so deadlines are kept only roughly.
      verdicts_expire_at_ = std::min(verdicts_expire_at_, std::max(verdict.submission.deadline, now + 10ms));
      verdicts_.push_back(std::move(verdict));
    }
  }
}

// For want of room or of safety, which says nothing against the batch: it may even be saved already.
void Triage::turn_away(Submission submission, Reason reason) {
  if (code_of(reason) != absl::StatusCode::kUnavailable) {
    if (!door_.recovered) reason = Reason::kRecovering;
    if (door_.recovered && is_taken(submission.number())) reason = Reason::kUnchecked;
  }
  refuse(std::move(submission), reason);
}

void Triage::refuse(Submission submission, Reason reason) {
  // After these a client takes the batch for one that no attempt has saved.
  if (door_.may_be_replaced && (reason == Reason::kUnknownProducer || reason == Reason::kLeft))
    reason = Reason::kUnchecked;
  const absl::StatusCode code = code_of(reason);
  Refusal refusal{reason};
  if (reason == Reason::kNetworkBusy || reason == Reason::kQueueFull) {
    refusal.retry_after = std::clamp<Duration>(rate_.time_for(static_cast<double>(room_.bytes())), 10ms, 5s);
  } else if (code == absl::StatusCode::kResourceExhausted || code == absl::StatusCode::kUnavailable) {
    // Those that were turned away together would otherwise come back together, and be turned away again.
    refusal.retry_after = context_.periods.heartbeat / 2 + random_.up_to(context_.periods.heartbeat);
  }
  last_refusal_ = reason;
  ++outbox_.counters.refusals.at(static_cast<std::size_t>(reason));
  submission.answer(refusal);
}

}  // namespace tallyrun::custody
