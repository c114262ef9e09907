#include "custody/orphans/rescuer.h"

namespace tallyrun::custody {
namespace {

// So that a parcel which many members hold is fetched only once.
constexpr std::size_t kVerdictsMax = 1024;
// Of the parcels that wait. One of any size may come on top.
constexpr std::size_t kWaitingBytesMax = 4 * OrphanFiles::kParcelBytesMax;

constexpr std::string_view kPastRetention = "it is older than the retention";

bool may_pass(Reason reason) {
  return code_of(reason) == absl::StatusCode::kResourceExhausted ||
         code_of(reason) == absl::StatusCode::kUnavailable || reason == Reason::kHalted;
}

}  // namespace

bool Rescuer::can_judge() const {
  const Triage::Door& door = triage_.door();
  return door.recovered && !door.forked && !door.may_be_old;
}

bool Rescuer::would_take_from(MemberId holder) const {
  std::size_t bytes = 0;
  for (const Shared& rescue : rescues_) {
    if (rescue->holder == holder) return false;
    bytes += rescue->bytes.size();
  }
  return can_judge() && bytes <= kWaitingBytesMax;
}

const OrphanVerdict* Rescuer::verdict_on(const ledger::Digest& parcel) const {
  const auto found = std::ranges::find(verdicts_, parcel, &OrphanVerdict::parcel);
  return found == verdicts_.end() ? nullptr : &*found;
}

void Rescuer::on_offer(MemberId holder, const OrphanOffer& offer, Instant now) {
  if (const OrphanVerdict* verdict = verdict_on(offer.parcel)) return outbox_.send(holder, *verdict);
  if (!would_take_from(holder)) return;
  downloads_.fetch({Subject::Kind::kOrphans, context_.self}, holder,
                   std::max(OrphanFiles::kParcelBytesMax, context_.settings.block_bytes_max()), now);
}

void Rescuer::on_fetched(MemberId holder, Slice parcel, Instant now) {
  if (!would_take_from(holder)) return;
  rescues_.push_back(std::make_shared<Rescue>(Rescue{holder, std::move(parcel)}));
  advance(now);
}

void Rescuer::advance(Instant now) {
  if (!can_judge()) rescues_.clear();
  if (rescues_.empty() || rescues_.front()->pending > 0) return;
  const Shared rescue = rescues_.front();
  if (!rescue->parcel) {
    return find(rescue, &Rescue::parcel,
                [&context = context_, roster = context_.roster, holder = rescue->holder,
                 bytes = rescue->bytes] { return open_parcel(context, *roster, holder, bytes); });
  }
  if (verdict_on(rescue->parcel->digest) != nullptr) return rescues_.pop_front();
  if (!rescue->searched) return search(rescue, now);
  for (Parcel::Orphan& orphan : std::exchange(rescue->parcel->orphans, {}))
    judge(rescue, std::move(orphan), now);
  if (rescue->pending > 0 || !rescue->parcel->orphans.empty()) return;
  if (!rescue->rests_on) rescue->rests_on = triage_.saved();
  if (triage_.committed() < *rescue->rests_on) return;
  rescue->set_aside.empty() ? conclude(rescue) : keep_aside(rescue);
}

// After a failure the next holder has its turn, and this one offers again.
template <typename Found, typename Read>
void Rescuer::find(const Shared& rescue, std::optional<Found> Rescue::*found, Read read) {
  ++rescue->pending;
  context_.run(Executor::kOriginReads, std::move(read),
               [this, rescue, found](absl::StatusOr<Found> result, Instant now) {
                 --rescue->pending;
                 if (!result.ok()) std::erase(rescues_, rescue);
                 if (result.ok()) (*rescue).*found = *std::move(result);
                 advance(now);
               });
}

void Rescuer::search(const Shared& rescue, Instant now) {
  std::set<ledger::Number> forgotten;
  ledger::Incarnation epoch = UINT64_MAX;
  for (const Parcel::Orphan& orphan : rescue->parcel->orphans) {
    const ledger::Number number = number_of(orphan.hashed.batch);
    if (retries_.receipt_of(number) != nullptr || retries_.find(number) == ledger::Known::kNeverSaved)
      continue;
    forgotten.insert(number);
    epoch = std::min(epoch, orphan.epoch);
  }
  if (forgotten.empty()) {
    rescue->searched.emplace();
    return advance(now);
  }
  find(rescue, &Rescue::searched,
       [&context = context_, epoch, forgotten, bytes_max = context_.settings.replay_bytes] {
         return search_log(context, epoch, forgotten, bytes_max);
       });
}

void Rescuer::judge(const Shared& rescue, Parcel::Orphan orphan, Instant now) {
  const ledger::Number number = number_of(orphan.hashed.batch);
  const auto searched = rescue->searched->find(number);
  const ledger::Receipt* saved =
      searched != rescue->searched->end() ? &searched->second : retries_.receipt_of(number);
  if (saved != nullptr) {
    if (saved->digest != orphan.hashed.digest) ++rescue->set_aside[describe(Reason::kConflict)];
    return;
  }
  const auto age =
      std::chrono::floor<std::chrono::milliseconds>(context_.settings.wall_clock()) - orphan.saved_at;
  if (orphan.saved_at != ledger::WallTime{} && !triage_.is_taken(number) &&
      age > std::chrono::floor<std::chrono::milliseconds>(context_.roster->retention)) {
    ++rescue->set_aside[kPastRetention];
    return;
  }
  Submission submission{.batch = orphan.hashed.batch,
                        .arrived = now,
                        .deadline = now + context_.periods.lease(),
                        .is_orphan = true};
  submission.callbacks.emplace_back([this, rescue, orphan = std::move(orphan)](const Outcome& outcome) {
    --rescue->pending;
    if (const auto* refusal = std::get_if<Refusal>(&outcome)) {
      may_pass(refusal->reason) ? rescue->parcel->orphans.push_back(orphan)
                                : void(++rescue->set_aside[describe(refusal->reason)]);
    } else if (!std::get<Saved>(outcome).repeat) {
      ++rescue->saved;
      ++outbox_.counters.orphans_saved;
    }
  });
  ++rescue->pending;
  triage_.submit(std::move(submission), now);
}

// The holder keeps the parcel too, so this copy is only for the origin's convenience.
void Rescuer::keep_aside(const Shared& rescue) {
  ++rescue->pending;
  const auto on_kept = [this, rescue](const absl::StatusOr<OrphanFiles::File>& file, Instant) {
    const std::string holder = context_.name_of(rescue->holder);
    const std::string place = file.ok()
                                  ? fmt::format("see `tallyrun resubmit {}`", file->path)
                                  : fmt::format("only {} has them: {}", holder, file.status().ToString());
    for (const auto& [reason, count] : rescue->set_aside) {
      outbox_.counters.orphans_set_aside += count;
      outbox_.alarm(
          kOrphans, rescue->holder,
          fmt::format("{} of the batches that {} has handed back are set aside, and not saved again ({}); {}",
                      count, holder, reason, place));
    }
    conclude(rescue);
  };
  context_.run(
      Executor::kSync,
      [&files = files_, self = context_.self, bytes = rescue->bytes] {
        return files.keep_aside(self, bytes.view());
      },
      on_kept);
}

void Rescuer::conclude(const Shared& rescue) {
  const std::string holder = context_.name_of(rescue->holder);
  if (rescue->saved > 0) {
    outbox_.warn(
        kOrphans, rescue->holder,
        fmt::format(
            "{} batches that were lost with a disk have come back from {}, and are committed at new places",
            rescue->saved, holder));
  }
  if (rescue->parcel->is_flawed) {
    outbox_.warn(
        kOrphans, rescue->holder,
        fmt::format("{} has handed back blocks that are damaged, or not signed by a valid key of this member",
                    holder));
  }
  verdicts_.push_back({rescue->parcel->digest, rescue->parcel->is_flawed || !rescue->set_aside.empty()});
  if (verdicts_.size() > kVerdictsMax) verdicts_.pop_front();
  outbox_.send(rescue->holder, verdicts_.back());
  std::erase(rescues_, rescue);
}

}  // namespace tallyrun::custody
