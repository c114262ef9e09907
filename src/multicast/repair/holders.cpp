#include "multicast/repair/holders.h"

namespace tallyrun::multicast {
namespace {

// Whom each attempt asks: two neighbours, then those who must have it, then anyone, in case they are wrong.
enum class Turn { kNearest, kOrigin, kClaimant, kAnyone };
constexpr std::array kTurns{Turn::kNearest, Turn::kNearest, Turn::kOrigin, Turn::kClaimant, Turn::kAnyone};
Turn turn_of(int attempts) { return kTurns[static_cast<std::size_t>(attempts) % kTurns.size()]; }

// Chance has a part in each choice, or a member that lies or is always busy could be asked for ever.
constexpr double kOriginAsSole = 0.6, kScarceSourceFirst = 0.85, kBusyExcused = 0.75, kOutOfReachFirst = 0.6;
constexpr int kDrawsForTrusted = 4;
constexpr int kExcusesMax =
    16;  // for one gap. An honest holder that is busy so often is no better than a liar
constexpr double kUseWithRoom = 0.7;  // of our downlink

}  // namespace

void Holders::count_laggards(Instant now) {
  const auto lags = [&](const Peer& peer) { return peer.report.muted && context_.is_live(peer, now); };
  laggards_ = 1 + (context_.report.muted ? std::ranges::count_if(context_.peers, lags) : 0);
}

std::optional<MemberId> Holders::choose(const Need& need, const Gap& gap, Instant now) {
  if (need.verified_only) return sole_supplier(need, now);
  std::optional<MemberId> holder = propose(need, gap, now);
  for (int draws = 0; holder && draws < kDrawsForTrusted && is_distrusted(*holder, need, now); ++draws)
    holder = anyone();
  return holder;
}

// Forwarders carry control messages ahead of all data, and only so many. So this is a last resort, and takes
// a small part of the narrowest uplink that may be on the way.
std::optional<MemberId> Holders::out_of_reach(const Need& need, const Gap& gap, Instant now) {
  constexpr int kAttemptsFirst = 24, kAttemptsOnceSupplied = 2;
  constexpr double kUplinkShare = 0.025;
  if (gap.attempts < kAttemptsOnceSupplied || now < forward_at_) return std::nullopt;
  const auto is_fit = [&](MemberId it) {
    return it != context_.self() && context_.is_live(context_.peer(it), now) && !if_direct(it, now) &&
           !is_distrusted(it, need, now);
  };
  std::optional<MemberId> holder = need.suppliers->latest();
  if (holder && !is_fit(*holder)) holder.reset();
  const bool is_due = gap.attempts >= kAttemptsFirst || (holder && !need.verified_only);
  if (!is_due || !is_fit(need.origin) || !random_.chance(kOutOfReachFirst)) return std::nullopt;
  if (!holder || !random_.chance(kScarceSourceFirst)) holder = need.origin;

  Rate narrowest = context_.peer(*holder).report.uplink;
  for (const MemberId id : context_.neighbours)
    narrowest = std::min(narrowest, context_.peer(id).report.uplink);
  const Rate least = Rate::of(kForwardedRequestBytes, context_.timing.heartbeat);
  const Rate rate = holder == need.suppliers->latest() ? std::max(least, narrowest * kUplinkShare) : least;
  forward_at_ = now + rate.time_for(kForwardedRequestBytes);
  return holder;
}

std::optional<MemberId> Holders::sole_supplier(const Need& need, Instant now) {
  const Timing& timing = context_.timing;
  SoleSupplier& sole = need.suppliers->sole();
  if (const std::optional<MemberId> present = if_askable(sole.member(timing, now), need, now)) return present;
  sole.end_turn(timing, now);
  std::optional<MemberId> next = surest(need, now);
  if (!next || !random_.chance(kOriginAsSole)) next = anyone();
  const auto is_unfit = [&](MemberId it) {
    return is_distrusted(it, need, now) || sole.is_resting(it, timing, now);
  };
  for (int draws = 0; next && draws < kDrawsForTrusted && is_unfit(*next); ++draws) next = anyone();
  sole.appoint(next, now);
  return next;
}

// Not where our own downlink may be dropping them, and second copies would make that worse.
std::optional<MemberId> Holders::second_to(MemberId first, const Need& need, const Gap& gap,
                                           Instant now) const {
  const Report& own = context_.report;
  const bool has_room = own.downlink_used <= own.downlink * kUseWithRoom;
  if (need.verified_only || !own.sees_loss || !has_room || context_.neighbours.empty()) return std::nullopt;
  const auto is_within = [&](MemberId member, Duration round_trip) {
    return context_.peer(member).path.round_trip() <= round_trip;
  };
  const bool can_ask_again = gap.attempts == 0 && is_within(need.origin, context_.timing.one_way()) &&
                             is_within(context_.neighbours.front(), context_.timing.remote());
  if (can_ask_again) return std::nullopt;
  const std::optional<MemberId> second = nearest(need, {.asked = first}, now);
  const Duration second_try =
      2 * context_.peer(first).path.round_trip() + context_.timing.answer_slack(/*is_small=*/true);
  return second != first && is_within(*second, second_try) ? second : std::nullopt;
}

// A busy neighbour's turn is repeated, but not for ever. The attempts include the one that was refused.
bool Holders::counts_busy(const Gap& gap) {
  if (gap.excuses >= kExcusesMax) return true;
  return turn_of(gap.attempts) > Turn::kOrigin && !random_.chance(kBusyExcused);
}

bool Holders::is_distrusted(MemberId holder, const Need& need, Instant now) const {
  return now < context_.peer(holder).misconduct.distrusted_until || need.suppliers->has_altered(holder, now);
}

std::optional<MemberId> Holders::if_direct(std::optional<MemberId> member, Instant now) const {
  return member && context_.is_direct(context_.peer(*member), now) ? member : std::nullopt;
}

// In a large network the neighbours are the hubs. If they supply only false blocks, or none, it is worth
// exchanging keys with the origin, which is then asked until they supply some again. A liar
// gains nothing by that but callers of its own.
std::optional<MemberId> Holders::if_askable(std::optional<MemberId> member, const Need& need,
                                            Instant now) const {
  if (!member || *member == context_.self()) return std::nullopt;
  const bool is_starved =
      !context_.report.is_hub() && (need.is_hopeless || need.suppliers->latest() == member);
  const bool is_last_hope = member == need.origin && (is_starved || need.suppliers->sole().is_beset());
  return is_last_hope && context_.is_live(context_.peer(*member), now) ? member : if_direct(member, now);
}

std::optional<MemberId> Holders::surest(const Need& need, Instant now) const {
  return if_askable(need.origin, need, now) ? need.origin : if_direct(need.suppliers->claimant(), now);
}

std::optional<MemberId> Holders::propose(const Need& need, const Gap& gap, Instant now) {
  if (if_direct(gap.holder, now) && backlog(*gap.holder, now) < context_.timing.round_trip_max)
    return gap.holder;
  // Asking the neighbours first for every part of a stream that few have would get hardly any.
  const bool is_scarce = need.suppliers->is_scarce(now - context_.timing.liveness());
  const auto source = is_scarce ? if_askable(need.suppliers->latest(), need, now) : std::nullopt;
  if (source && source != gap.asked &&
      (gap.attempts == 1 || (gap.attempts == 0 && random_.chance(kScarceSourceFirst))))
    return source;
  const Turn turn = turn_of(gap.attempts);
  // A smaller backlog is still in the holders' page caches, and comes sooner from all of them at once.
  constexpr Offset kBacklogOnDiskBytes = 128 << 20;
  if (gap.attempts == 0 && gap.range.size() > kBacklogOnDiskBytes) return for_backlog(need, gap, now);
  if (turn == Turn::kNearest) return nearest(need, gap, now);
  const std::optional<MemberId> named = turn == Turn::kOrigin     ? surest(need, now)
                                        : turn == Turn::kClaimant ? if_direct(need.suppliers->claimant(), now)
                                                                  : std::nullopt;
  return named ? named : anyone();
}

// A holder reads a whole block from its disk for any part of it. So neighbouring requests go to the same one,
// until another would answer clearly sooner (journal/reading-old-blocks.md).
std::optional<MemberId> Holders::for_backlog(const Need& need, const Gap& gap, Instant now) {
  const std::optional<MemberId> best = nearest(need, gap, now);
  std::optional<MemberId>& last = backlog_holders_[need.origin];
  if (!best || !if_direct(last, now) ||
      answer_time(*last, need, gap, now) >
          answer_time(*best, need, gap, now) + 2 * context_.timing.answer_burst())
    last = best;
  return last;
}

Duration Holders::answer_time(MemberId holder, const Need& need, const Gap& gap, Instant now) const {
  const Peer& peer = context_.peer(holder);
  const bool doubtful = (peer.report.catching_up && holder != need.origin) ||
                        is_distrusted(holder, need, now) || peer.core.congested() || holder == gap.asked;
  return peer.path.round_trip() + context_.timing.wait_unusual(peer.report.lateness) + backlog(holder, now) +
         (doubtful ? context_.timing.doubt_penalty() : 0s);
}

std::optional<MemberId> Holders::nearest(const Need& need, const Gap& gap, Instant now) const {
  std::optional<MemberId> best;
  Duration soonest = Duration::max();
  for (const MemberId id : context_.neighbours) {
    const Peer& peer = context_.peer(id);
    if (peer.path.round_trip() >= soonest) break;
    const Duration answer = answer_time(id, need, gap, now);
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

// Half of what it gives to repairs. With few holders, each is asked for more, and says so if it is busy.
// Laggards share it. Or those of a region would all spend their requests on the nearest few, and be refused.
Rate Holders::rate_of(MemberId holder) const {
  constexpr double kOfAll = 1.2, kOfOneMax = 0.9;  // parts of an uplink
  constexpr Rate kLeast{10'000};  // so that a holder whose report says nothing is still asked
  const auto holders = static_cast<double>(std::max<std::size_t>(1, context_.neighbours.size()));
  const double alone = std::clamp(kOfAll / holders, kRepairShare / 2, kOfOneMax);
  const double shared = kOfOneMax / static_cast<double>(laggards_);
  return std::max(context_.peer(holder).report.uplink * std::min(alone, shared), kLeast);
}

void Holders::burden(MemberId holder, Duration span, Instant now) {
  busy_until_[index_of(holder)] =
      now + std::min(backlog(holder, now) + span, context_.timing.holder_backlog_max());
}

void Holders::on_answer(MemberId holder, Instant asked_at) {
  Instant& until = answered_until_[index_of(holder)];
  until = std::max(until, asked_at);
}

bool Holders::has_passed_over(const Gap& gap) const {
  if (!gap.asked) return false;
  const Peer& holder = context_.peer(*gap.asked);
  return holder.missed > gap.asked_at &&
         answered_until_[index_of(holder.id)] > gap.asked_at + context_.timing.answer_reordering();
}

}  // namespace tallyrun::multicast
