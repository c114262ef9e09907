#include "custody/saving/drafter.h"

namespace tallyrun::custody {
namespace {

// How long a check may take on a busy machine. So much of the stream is kept checked in advance, and a
// batch with less time to spare is passed over.
constexpr Duration kCheckTime = 20ms;
// A job is a few milliseconds of work.
constexpr std::size_t kJobBytesMax = 1 << 20;
constexpr std::size_t kJobBatchesMax = 128;

}  // namespace

void Drafter::poll(Instant now) {
  while (!room_.empty() && room_.first_deadline().first < now) {
    triage_.turn_away(room_.leave(room_.first_deadline().second),
                      triage_.door().closed.value_or(Reason::kNetworkBusy));
  }
  draft_at_ = kNever;
  for (std::uint64_t left = triage_.door().allowed_bytes; !triage_.door().closed && left > 0;) {
    const streams::Admission admission = context_.carrier.admission(room_.bytes(), now);
    triage_.set_rate(admission.rate);
    call_up(admission, now);
    draft_at_ = draft_at(admission);
    if (draft_at_ > now) break;
    left -= std::min(left, draft(std::min(admission.block_bytes, left), now));
  }
}

Instant Drafter::next_deadline() const {
  return std::min(triage_.next_deadline(),
                  room_.empty() ? kNever : std::min(draft_at_, room_.first_deadline().first + 1ns));
}

// Keeps the next two blocks checked. Under overload the head of the queue is always about to expire, so
// a batch that would not last until its turn is refused now, unchecked, provided that a later one would.
void Drafter::call_up(const streams::Admission& admission, Instant now) {
  const auto ahead = static_cast<double>(2 * admission.block_bytes) + admission.rate.bytes_in(kCheckTime);
  const Instant opens_at = admission.opens_at == kNever ? now : std::max(admission.opens_at, now);
  std::vector<Id> job;
  std::size_t job_bytes = 0;
  while (const std::optional<Id> id = room_.first_uncalled()) {
    const auto called = static_cast<double>(room_.called_bytes());
    if (called > ahead) break;
    const Instant turn = opens_at + admission.rate.time_for(called) + kCheckTime;
    const Submission& submission = *room_.find(*id);
    if (!triage_.may_submit(submission.batch)) {
      triage_.turn_away(room_.leave(*id), Reason::kUnknownProducer);
    } else if (triage_.is_left_behind(submission.number())) {
      triage_.answer_retry(room_.leave(*id));
    } else if (room_.bytes() > 2 * ahead && submission.deadline < turn &&
               room_.find(room_.last())->deadline >= turn) {
      triage_.turn_away(room_.leave(*id), Reason::kNetworkBusy);
    } else {
      room_.call(*id);
      job.push_back(*id);
      job_bytes += submission.batch.payload.size();
    }
    if (job.size() >= kJobBatchesMax || job_bytes >= kJobBytesMax) {
      check(std::exchange(job, {}));
      job_bytes = 0;
    }
  }
  if (!job.empty()) check(std::move(job));
}

void Drafter::check(std::vector<Id> ids) {
  std::vector<ledger::Batch> batches;
  batches.reserve(ids.size());
  for (const Id id : ids) batches.push_back(room_.find(id)->batch);
  context_.run(
      Executor::kCompute,
      [roster = context_.roster, self = context_.self, batches = std::move(batches)] {
        return check_signatures(*roster, self, batches);
      },
      [this, ids = std::move(ids)](const Digests& digests, Instant) {
        for (std::size_t index = 0; index < ids.size(); ++index) {
          Submission* submission = room_.find(ids[index]);
          if (submission == nullptr) continue;
          submission->digest = digests[index];
          if (!submission->digest) triage_.refuse(room_.leave(ids[index]), Reason::kBadSignature);
        }
      });
}

// A block that is not full waits for company, and for the sync in progress, which it could not share anyway.
Instant Drafter::draft_at(const streams::Admission& admission) {
  if (room_.empty() || saver_.backlog_bytes() > context_.settings.saving_bytes()) return kNever;
  const Submission& first = *room_.find(room_.first());
  if (!first.digest) return kNever;
  if (room_.bytes() >= admission.block_bytes) return admission.opens_at;
  const Instant last_call = room_.first_deadline().first - kCheckTime;
  return std::max(admission.opens_at,
                  saver_.syncing() ? last_call : std::min(first.arrived + admission.linger, last_call));
}

std::size_t Drafter::draft(std::size_t block_bytes, Instant now) {
  std::size_t bytes = 0, batches = 0;
  while (!room_.empty() && (bytes == 0 || bytes < block_bytes) && batches < ledger::kBlockBatchesMax) {
    const Submission& first = *room_.find(room_.first());
    const std::size_t size = ledger::encoded_size(first.batch);
    if (!first.digest || (bytes > 0 && bytes + size > context_.settings.payload_bytes_max)) break;
    Submission submission = room_.leave(room_.first());
    if (triage_.is_taken(submission.number())) {
      triage_.answer_retry(std::move(submission));
    } else if (!triage_.may_submit(submission.batch)) {
      triage_.refuse(std::move(submission), Reason::kUnknownProducer);  // revoked since it was checked
    } else {
      saver_.add(std::move(submission));
      bytes += size;
      ++batches;
    }
  }
  if (bytes > 0) context_.carrier.on_admitted(saver_.close_block(), batches, now);
  return bytes;
}

}  // namespace tallyrun::custody
