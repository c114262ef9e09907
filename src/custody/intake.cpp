#include "custody/intake.h"

namespace tallyrun::custody {
namespace {

// How long a check may take on a busy machine. So much of the stream is kept checked in advance, and a
// batch with less time to spare is passed over.
constexpr Duration kCheckTime = 20ms;
// A job is a few milliseconds of work.
constexpr std::size_t kJobBytesMax = 1 << 20;
constexpr std::size_t kJobBatchesMax = 32;

struct Unchecked {
  ledger::Batch batch;
  ledger::PublicKey key;

  std::optional<ledger::Digest> digest_if_signed(const Context& context) const {
    const ledger::Digest digest = ledger::batch_digest(context.network, context.self, batch);
    if (!ledger::verify(key, digest, batch.signature)) return std::nullopt;
    return digest;
  }
};

bool is_lasting(std::optional<Reason> reason) {
  return reason && reason != Reason::kRecovering && reason != Reason::kNoMajority;
}

}  // namespace

Intake::Intake(Context& context, const RetryState& retries, Saver& saver)
    : context_{context}, retries_{retries}, saver_{saver} {}

void Intake::set_door(Door door) {
  const Door before = std::exchange(door_, door);
  if (before.recovered == door.recovered && (before.closed == door.closed || !is_lasting(door.closed)))
    return;
  std::vector<Submission> waiting;
  while (!room_.empty()) waiting.push_back(room_.leave(room_.first()));
  for (Submission& submission : waiting) sort(std::move(submission));
}

void Intake::submit(Submission submission, Instant now) {
  const std::size_t size = submission.batch.payload.size();
  if (size == 0 || size > context_.settings.payload_bytes_max) {
    return refuse(std::move(submission), Reason::kBadSize);
  }
  context_.multicast.on_offered(ledger::encoded_size(submission.batch), now);
  sort(std::move(submission));
}

void Intake::sort(Submission submission) {
  if (door_.recovered) {
    if (producer_of(submission.batch) == nullptr)
      return refuse(std::move(submission), Reason::kUnknownProducer);
    if (is_taken(submission.number())) return check_retry(std::move(submission));
    if (!may_submit(submission.batch)) return refuse(std::move(submission), Reason::kUnknownProducer);
  }
  if (is_lasting(door_.closed)) return turn_away(std::move(submission), *door_.closed);
  if (has_room_for(submission)) return room_.enter(std::move(submission));
  if (room_.has_twin(submission.batch)) return refuse(std::move(submission), Reason::kUnchecked);
  turn_away(std::move(submission), Reason::kQueueFull);
}

bool Intake::is_taken(Number number) const {
  return saver_.is_saving(number) || retries_.find(number) != Known::kNeverSaved;
}

const ledger::Producer* Intake::producer_of(const ledger::Batch& batch) const {
  const ledger::Member* member = context_.roster->find_present_or_former(context_.self);
  return member != nullptr ? member->find(batch.producer) : nullptr;
}

bool Intake::may_submit(const ledger::Batch& batch) const {
  const ledger::Producer* producer = producer_of(batch);
  return producer != nullptr && !producer->revoked;
}

// One batch of any size fits.
bool Intake::has_room_for(const Submission& submission) const {
  return room_.empty() ||
         room_.memory_bytes() + submission.memory_bytes() <= context_.settings.waiting_bytes();
}

// Retries wait for no admission: they take nothing from the network.
void Intake::check_retry(Submission submission) {
  const std::size_t bytes = submission.memory_bytes();
  if (retry_bytes_ > context_.settings.waiting_bytes() / 4)
    return refuse(std::move(submission), Reason::kUnchecked);
  retry_bytes_ += bytes;
  Unchecked unchecked{submission.batch, producer_of(submission.batch)->key};
  context_.run(
      Lane::kCompute,
      [&context = context_, unchecked = std::move(unchecked)] { return unchecked.digest_if_signed(context); },
      [this, bytes, submission = std::move(submission)](std::optional<ledger::Digest> digest,
                                                        Instant) mutable {
        retry_bytes_ -= bytes;
        submission.digest = digest;
        if (!digest) return refuse(std::move(submission), Reason::kBadSignature);
        answer_retry(std::move(submission));
      });
}

void Intake::answer_retry(Submission submission) {
  constexpr std::size_t kAttemptsMax = 16;
  const Number number = submission.number();
  if (const ledger::Receipt* receipt = retries_.receipt_of(number)) {
    if (receipt->digest != submission.digest) return refuse(std::move(submission), Reason::kConflict);
    ++context_.counters.retries_answered;
    return submission.answer(Saved{*receipt});
  }
  if (Submission* first = saver_.find_saving(number);
      first != nullptr && first->callbacks.size() < kAttemptsMax) {
    if (first->digest != submission.digest) return refuse(std::move(submission), Reason::kConflict);
    ++context_.counters.retries_answered;
    return first->join(std::move(submission));
  }
  const Known known = retries_.find(number);
  refuse(std::move(submission), known == Known::kSaved       ? Reason::kAlreadySaved
                                : known == Known::kForgotten ? Reason::kTooOld
                                                             : Reason::kUnchecked);
}

void Intake::poll(Instant now) {
  while (!room_.empty() && room_.first_deadline().first < now) {
    turn_away(room_.leave(room_.first_deadline().second), door_.closed.value_or(Reason::kNetworkBusy));
  }
  draft_at_ = kNever;
  while (!door_.closed) {
    const multicast::Admission admission = context_.multicast.admission(room_.bytes(), now);
    rate_ = admission.rate;
    call_up(admission, now);
    draft_at_ = draft_at(admission);
    if (draft_at_ > now) break;
    draft(admission.block_bytes, now);
  }
}

Instant Intake::next_deadline() const {
  return room_.empty() ? kNever : std::min(draft_at_, room_.first_deadline().first + 1ns);
}

// Keeps the next two blocks checked. Under overload the head of the queue is always about to expire, so
// a batch that would not last until its turn is refused now, unchecked, provided that a later one would.
void Intake::call_up(const multicast::Admission& admission, Instant now) {
  const auto ahead = static_cast<double>(2 * admission.block_bytes) + admission.rate.bytes_in(kCheckTime);
  const Instant opens_at = admission.opens_at == kNever ? now : std::max(admission.opens_at, now);
  std::vector<Ticket> job;
  std::size_t job_bytes = 0;
  while (const std::optional<Ticket> ticket = room_.first_uncalled()) {
    const auto called = static_cast<double>(room_.called_bytes());
    if (called > ahead) break;
    const Instant turn = opens_at + admission.rate.time_for(called) + kCheckTime;
    const Submission& submission = *room_.find(*ticket);
    if (!may_submit(submission.batch)) {
      turn_away(room_.leave(*ticket), Reason::kUnknownProducer);
    } else if (room_.bytes() > 2 * ahead && submission.deadline < turn &&
               room_.find(room_.last())->deadline >= turn) {
      turn_away(room_.leave(*ticket), Reason::kNetworkBusy);
    } else {
      room_.call(*ticket);
      job.push_back(*ticket);
      job_bytes += submission.batch.payload.size();
    }
    if (job.size() >= kJobBatchesMax || job_bytes >= kJobBytesMax) {
      check(std::exchange(job, {}));
      job_bytes = 0;
    }
  }
  if (!job.empty()) check(std::move(job));
}

void Intake::check(std::vector<Ticket> tickets) {
  using Digests = std::vector<std::optional<ledger::Digest>>;
  std::vector<Unchecked> batches;
  for (const Ticket ticket : tickets) {
    const ledger::Batch& batch = room_.find(ticket)->batch;
    batches.push_back({batch, producer_of(batch)->key});
  }
  context_.run(
      Lane::kCompute,
      [&context = context_, batches = std::move(batches)] {
        Digests digests;
        for (const Unchecked& unchecked : batches) digests.push_back(unchecked.digest_if_signed(context));
        return digests;
      },
      [this, tickets = std::move(tickets)](const Digests& digests, Instant) {
        for (std::size_t index = 0; index < tickets.size(); ++index) {
          Submission* submission = room_.find(tickets[index]);
          if (submission == nullptr) continue;
          submission->digest = digests[index];
          if (!submission->digest) refuse(room_.leave(tickets[index]), Reason::kBadSignature);
        }
      });
}

// A block that is not full waits for company, and for the sync in progress, which it could not share anyway.
Instant Intake::draft_at(const multicast::Admission& admission) {
  if (room_.empty() || saver_.backlog_bytes() > context_.settings.saving_bytes()) return kNever;
  const Submission& first = *room_.find(room_.first());
  if (!first.digest) return kNever;
  if (room_.bytes() >= admission.block_bytes) return admission.opens_at;
  const Instant last_call = room_.first_deadline().first - kCheckTime;
  return std::max(admission.opens_at,
                  saver_.syncing() ? last_call : std::min(first.arrived + admission.linger, last_call));
}

void Intake::draft(std::size_t block_bytes, Instant now) {
  std::size_t bytes = 0;
  while (!room_.empty() && (bytes == 0 || bytes < block_bytes)) {
    const Submission& first = *room_.find(room_.first());
    const std::size_t size = ledger::encoded_size(first.batch);
    if (!first.digest || (bytes > 0 && bytes + size > context_.settings.payload_bytes_max)) break;
    Submission submission = room_.leave(room_.first());
    if (is_taken(submission.number())) {
      answer_retry(std::move(submission));
    } else {
      saver_.add(std::move(submission));
      bytes += size;
    }
  }
  if (bytes > 0) context_.multicast.on_admitted(saver_.close_block(), now);
}

// For want of room or of safety, which says nothing against the batch: it may even be saved already.
void Intake::turn_away(Submission submission, Reason reason) {
  if (code_of(reason) != absl::StatusCode::kUnavailable && reason != Reason::kHalted) {
    if (!door_.recovered) reason = Reason::kRecovering;
    if (door_.recovered && is_taken(submission.number())) reason = Reason::kUnchecked;
  }
  refuse(std::move(submission), reason);
}

void Intake::refuse(Submission submission, Reason reason) {
  const absl::StatusCode code = code_of(reason);
  Refusal refusal{reason};
  if (reason == Reason::kNetworkBusy || reason == Reason::kQueueFull) {
    refusal.retry_after = std::clamp<Duration>(rate_.time_for(static_cast<double>(room_.bytes())), 10ms, 5s);
  } else if (code == absl::StatusCode::kResourceExhausted || code == absl::StatusCode::kUnavailable) {
    refusal.retry_after = context_.periods.heartbeat;
  }
  last_refusal_ = reason;
  ++context_.counters.refusals.at(static_cast<std::size_t>(reason));
  submission.answer(refusal);
}

}  // namespace tallyrun::custody
