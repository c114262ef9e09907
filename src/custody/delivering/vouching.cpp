// The record is (origin roster_version first last)*, where `last` is zero while it may still grow.
#include "custody/delivering/vouching.h"

#include "base/try.h"

namespace tallyrun::custody {
namespace {

constexpr std::string_view kRecord = ReservationsRecord::kName;
// Empty, and in the origin log: the other has been written, and so is lost if it is not there.
constexpr std::string_view kTrace = "has-reserved";

std::size_t count_withdrawn(const ledger::Roster* roster, MemberId origin) {
  const ledger::Member* member = roster != nullptr ? roster->find_present_or_former(origin) : nullptr;
  if (member == nullptr) return 0;
  const auto is_revoked = [&](const ledger::Producer& it) {
    return it.revoked_in && *it.revoked_in <= roster->version;
  };
  return member->retired_keys.size() + std::ranges::count_if(member->producers, is_revoked);
}

}  // namespace

Vouching::Vouching(const Context& context)
    : context_{context}, has_trace_{!absl::IsNotFound(context.archive.get(kTrace).status())} {
  const absl::StatusOr<Bytes> found = context.archive.get(kRecord, store::Store::kReplicas);
  if (absl::IsDataLoss(found.status()) || (!found.ok() && has_trace_)) reserve_all();
  const auto record = parse_record<ReservationsRecord>(found.value_or(Bytes{}));
  for (auto [origin, reservation] : record.value_or(ReservationsRecord{}).reservations) {
    if (reservation.last == 0) reservation.last = context.archive.extent(origin).end.height;
    reservations_[origin] = reservation;
  }
}

// Without the record, any block may have been taken under any roster.
void Vouching::reserve_all() {
  for (const MemberId origin : context_.archive.origins()) {
    const store::Extent extent = context_.archive.extent(origin);
    if (origin != context_.self && extent.begin != extent.end)
      reservations_[origin] = {.roster_version = 1, .first = 1, .last = extent.end.height};
  }
  on_changed();
}

// An origin's lease is not renewed by members with a newer roster. That takes one lease, and the other two
// are for its last blocks to spread.
Instant Vouching::grace_ends_at() const {
  constexpr int kLeasesOfGrace = 3;
  return renewed_at_ + kLeasesOfGrace * context_.periods.own_lease();
}

void Vouching::on_taken(MemberId origin, std::uint64_t height, Instant now) {
  if (now < grace_ends_at()) return;
  const auto [known, is_new] =
      reservations_.try_emplace(origin, Reservation{context_.roster->version, height, height});
  Reservation& reservation = known->second;
  if (!is_new && reservation.first <= height && is_outdated(origin, reservation.roster_version)) return;
  const bool is_wider = is_new || height < reservation.first;
  reservation.first = std::min(reservation.first, height);
  reservation.last = std::max(reservation.last, height);
  if (is_wider) on_changed();
}

void Vouching::on_changed() {
  ReservationsRecord all{reservations_};
  for (auto& [origin, reservation] : all.reservations) {
    if (!is_outdated(origin, reservation.roster_version)) reservation.last = 0;
  }
  Bytes record = encode_record(all);
  const std::lock_guard lock{mutex_};
  unstored_ = std::move(record);
}

// It writes the latest, so that one write serves all the appends that wait.
absl::Status Vouching::store() {
  std::unique_lock lock{mutex_};
  const std::optional<Bytes> record = unstored_;
  if (!record) return absl::OkStatus();
  lock.unlock();
  TALLYRUN_TRY(context_.archive.put(kRecord, *record, store::Store::kReplicas));
  lock.lock();
  if (unstored_ == record) unstored_.reset();
  return absl::OkStatus();
}

void Vouching::leave_trace() {
  if (has_trace_ || reservations_.empty() || !context_.archive.get(kRecord, store::Store::kReplicas).ok())
    return;
  has_trace_ = true;
  context_.run(
      Executor::kSync, [&archive = context_.archive] { return archive.put(kTrace, {}); },
      [this](const absl::Status& status, Instant) { has_trace_ = !absl::IsResourceExhausted(status); });
}

// A block stands for all before it, so the reservation has no end.
std::uint64_t Vouching::reservation(MemberId origin, std::uint64_t height) const {
  const auto found = reservations_.find(origin);
  return found != reservations_.end() && height >= found->second.first ? found->second.roster_version : 0;
}

bool Vouching::is_outdated(MemberId origin, std::uint64_t roster_version) const {
  const ledger::Roster* then = context_.roster.get();
  while (then != nullptr && then->version > roster_version) then = then->parent.roster.get();
  return count_withdrawn(then, origin) < count_withdrawn(context_.roster.get(), origin);
}

// One that is outdated stays until those blocks are trimmed, for which every member must have taken them.
void Vouching::tick(Instant now) {
  const auto is_lifted = [&](const auto& entry) {
    const auto& [origin, reservation] = entry;
    return is_outdated(origin, reservation.roster_version)
               ? context_.archive.extent(origin).begin.height >= reservation.last
               : now < grace_ends_at();
  };
  const bool has_new_roster =
      std::exchange(roster_version_, context_.roster->version) != context_.roster->version;
  if (std::erase_if(reservations_, is_lifted) > 0 || (has_new_roster && !reservations_.empty())) on_changed();
  leave_trace();
  if (const std::lock_guard lock{mutex_}; !unstored_ || std::exchange(is_storing_, true)) return;
  context_.run(
      Executor::kReplicas, [this] { return store(); },
      [this](const absl::Status&, Instant) { is_storing_ = false; });
}

}  // namespace tallyrun::custody
