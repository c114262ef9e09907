#include "multicast/repair/holders.h"

namespace tallyrun::multicast {

// A member that was caught altering is asked only when several draws find nobody else.
std::optional<MemberId> Holders::choose(const Need& need, const Gap& gap, Instant now) {
  std::optional<MemberId> holder = propose(need, gap, now);
  for (int draws = 0; holder && draws < 4 && is_distrusted(*holder, need, now); ++draws) {
    holder = anyone();
    if (!need.verified_only) continue;
    need.suppliers->sole = holder;
    need.suppliers->sole_useful_at = now;
  }
  return holder;
}

bool Holders::is_distrusted(MemberId holder, const Need& need, Instant now) const {
  return now < context_.peer(holder).misconduct.distrusted_until ||
         need.suppliers->altered.contains(holder, now);
}

std::optional<MemberId> Holders::propose(const Need& need, const Gap& gap, Instant now) {
  const auto if_direct = [&](std::optional<MemberId> member) {
    return member && context_.is_direct(context_.peer(*member), now) ? member : std::nullopt;
  };
  const std::optional<MemberId> origin = if_direct(need.origin);
  Suppliers& suppliers = *need.suppliers;
  const std::optional<MemberId> claimant = if_direct(suppliers.claimant);
  // Where somebody has lied, chance must pick, or the same liar would be asked for ever.
  if (need.verified_only) {
    if (if_direct(suppliers.sole) && now - suppliers.sole_useful_at < context_.timing.liveness())
      return suppliers.sole;
    const std::optional<MemberId> likely = origin ? origin : claimant;
    suppliers.sole_useful_at = now;
    return suppliers.sole = likely && random_.chance(0.6) ? likely : anyone();
  }
  // Now and then somebody else, who may have it by now.
  const bool scarce = now - suppliers.lacked_at < context_.timing.liveness();
  const std::optional<MemberId> supplier = if_direct(suppliers.latest);
  if (scarce && supplier && gap.attempts < 2 && supplier != gap.asked &&
      (gap.attempts > 0 || random_.chance(0.85)))
    return supplier;
  // Two neighbours, then those who must have it. Chance again, in case they are wrong.
  switch (gap.attempts % 5) {
    case 2:
      return origin ? origin : claimant ? claimant : anyone();
    case 3:
      return claimant ? claimant : anyone();
    case 4:
      return anyone();
    default:
      return nearest(need, gap, now);
  }
}

std::optional<MemberId> Holders::nearest(const Need& need, const Gap& gap, Instant now) const {
  std::optional<MemberId> best;
  Duration soonest = Duration::max();
  for (const MemberId id : context_.neighbours) {
    const Peer& peer = context_.peer(id);
    if (peer.path.round_trip() >= soonest) break;
    const bool doubtful = (peer.report.catching_up && id != need.origin) || is_distrusted(id, need, now) ||
                          peer.core.congested() || id == gap.asked;
    const Duration answer =
        peer.path.round_trip() + backlog(id, now) + (doubtful ? 2 * context_.timing.round_trip_max : 0s);
    if (answer >= soonest) continue;
    soonest = answer;
    best = id;
  }
  return best;
}

std::optional<MemberId> Holders::anyone() {
  if (context_.neighbours.empty()) return std::nullopt;
  return context_.neighbours[random_.below(context_.neighbours.size())];
}

// With few holders to choose from, each is asked for more than its share. It says so if it is busy.
Rate Holders::rate_of(MemberId holder) const {
  const auto holders = static_cast<double>(std::max<std::size_t>(1, context_.neighbours.size()));
  return std::max(context_.peer(holder).report.uplink * std::clamp(1.2 / holders, kRepairShare / 2, 0.9),
                  Rate{10'000});
}

void Holders::burden(MemberId holder, Duration span, Instant now) {
  busy_until_[index_of(holder)] =
      now + std::min(backlog(holder, now) + span, 3 * context_.timing.round_trip_max);
}

void Holders::on_answer(MemberId holder, Instant asked_at) {
  Instant& until = answered_until_[index_of(holder)];
  until = std::max(until, asked_at);
}

bool Holders::has_passed_over(const Gap& gap) const {
  if (!gap.asked) return false;
  const Peer& holder = context_.peer(*gap.asked);
  return holder.missed > gap.asked_at &&
         answered_until_[index_of(holder.id)] > gap.asked_at + context_.timing.round_trip_max / 15;
}

}  // namespace tallyrun::multicast
