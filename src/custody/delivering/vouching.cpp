#include "custody/delivering/vouching.h"

namespace tallyrun::custody {
namespace {

std::size_t count_withdrawn(const ledger::Roster* roster, MemberId origin) {
  const ledger::Member* member = roster != nullptr ? roster->find_present_or_former(origin) : nullptr;
  if (member == nullptr) return 0;
  const auto is_revoked = [&](const ledger::Producer& it) {
    return it.revoked_in && *it.revoked_in <= roster->version;
  };
  return member->retired_keys.size() + std::ranges::count_if(member->producers, is_revoked);
}

}  // namespace

// An origin's lease is not renewed by members with a newer roster. That takes one lease, and the other two
// are for its last blocks to spread.
Instant Vouching::grace_ends_at() const {
  constexpr int kLeasesOfGrace = 3;
  return renewed_at_ + kLeasesOfGrace * context_.periods.lease();
}

void Vouching::on_taken(MemberId origin, std::uint64_t height, Instant now) {
  if (now < grace_ends_at()) return;
  const auto known = memory_.latest().find(origin);
  const bool is_new = known == memory_.latest().end();
  if (!is_new && known->second.first <= height && is_outdated(origin, known->second.roster_version)) return;
  Reservation& reservation = memory_.change(is_new ? now : kNever)
                                 .try_emplace(origin, Reservation{context_.roster->version, height, height})
                                 .first->second;
  reservation.first = std::min(reservation.first, height);
  reservation.last = std::max(reservation.last, height);
}

// A block stands for all before it, so the reservation has no end.
std::uint64_t Vouching::reservation(MemberId origin, std::uint64_t height) const {
  const auto found = memory_.latest().find(origin);
  return found != memory_.latest().end() && height >= found->second.first ? found->second.roster_version : 0;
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
  if (std::ranges::any_of(memory_.latest(), is_lifted)) std::erase_if(memory_.change(kNever), is_lifted);
}

}  // namespace tallyrun::custody
