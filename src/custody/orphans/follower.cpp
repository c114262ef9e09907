#include "custody/orphans/follower.h"

#include "custody/orphans/search.h"

namespace tallyrun::custody {
namespace {

constexpr std::size_t kWaitersMax = 4096;

}  // namespace

void Follower::follow(Call call, Instant now) {
  if (waiters_.size() >= kWaitersMax)
    return call.on_receipt(absl::ResourceExhaustedError("too many calls are waiting"));
  Waiter waiter{std::move(call)};
  if (!answer(waiter, now)) waiters_.push_back(std::move(waiter));
}

void Follower::tick(Instant now) {
  for (auto waiter = waiters_.begin(); waiter != waiters_.end();)
    waiter = answer(*waiter, now) ? waiters_.erase(waiter) : std::next(waiter);
}

bool Follower::answer(Waiter& waiter, Instant now) {
  const auto tell = [&](absl::StatusOr<ledger::Receipt> result) {
    waiter.on_receipt(std::move(result));
    return true;
  };
  const Triage::Door& door = triage_.door();
  if (!door.recovered) return tell(absl::UnavailableError("the node is still starting"));
  const ledger::Receipt* saved = retries_.receipt_of(waiter.number);
  if (saved != nullptr && saved->digest == waiter.receipt.digest) return tell(*saved);
  if (door.forked)
    return tell(absl::FailedPreconditionError(
        "this member's stream has forked, and the other history may have the batch"));
  if (waiter.excluded_by && *waiter.excluded_by <= triage_.committed()) {
    return tell(absl::AbortedError(
        "the batch is not in the stream, and its number is taken or overtaken; sign it under a new one"));
  }
  if (!door.may_be_old && is_revoked(waiter.number.first) &&
      retries_.numbers().find(waiter.number) == ledger::Known::kNeverSaved)
    return tell(absl::FailedPreconditionError("the batch has lost its place, and its key is revoked"));
  if (waiter.has_left && waiter.has_left()) return tell(absl::CancelledError("the caller waits no more"));
  if (waiter.deadline <= now) {
    return tell(absl::DeadlineExceededError(
        "the batch has lost its place with a disk, and has no new one yet; send it again, unchanged"));
  }
  if (waiter.excluded_by || retries_.numbers().find(waiter.number) == ledger::Known::kNeverSaved)
    return false;
  if (saved != nullptr || retries_.find(waiter.number) == ledger::Known::kNeverSaved) {
    waiter.excluded_by = triage_.saved();
    return false;
  }
  if (is_searching_) return false;
  search(std::move(waiter));
  return true;
}

bool Follower::is_revoked(ledger::ProducerId id) const {
  const ledger::Member* self = context_.roster->find_present_or_former(context_.self);
  const ledger::Producer* producer = self != nullptr ? self->find(id) : nullptr;
  return producer != nullptr && !producer->may_sign_under(context_.roster->version);
}

void Follower::search(Waiter waiter) {
  is_searching_ = true;
  auto read = [&context = context_, epoch = waiter.receipt.incarnation, number = waiter.number,
               bytes_max = context_.settings.replay_bytes] {
    return search_log(context, epoch, {number}, bytes_max);
  };
  context_.run(Executor::kOriginReads, read,
               [this, waiter = std::move(waiter)](const absl::StatusOr<Receipts>& found, Instant) mutable {
                 is_searching_ = false;
                 if (!found.ok()) return waiter.on_receipt(absl::UnavailableError(found.status().message()));
                 if (found->empty())
                   return waiter.on_receipt(absl::OutOfRangeError("the batch's number is too old to tell"));
                 const ledger::Receipt& saved = found->begin()->second;
                 if (saved.digest == waiter.receipt.digest) return waiter.on_receipt(saved);
                 waiter.excluded_by = saved.sequence + 1;
                 waiters_.push_back(std::move(waiter));
               });
}

}  // namespace tallyrun::custody
