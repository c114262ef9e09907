#include "custody/leaving/shortfalls.h"

namespace tallyrun::custody {
namespace {

using Kind = StreamFault::Kind;
using Stop = Feed::Stream::Stop;

// Until the readers are told. Bytes that are on their way prove nothing yet, so they buy only some time.
constexpr int kLeasesOfSilence = 2, kLeasesOfArrivals = 20;
// A node that keeps nothing for its consumers has gone on to the floor by then.
constexpr int kLeasesOfKeeping = 3;

}  // namespace

void Shortfalls::tick(Instant now) {
  lost_tails_.tick(now);
  for (const ledger::Member& former : context_.roster->former_members) {
    if (const ledger::StreamEnd* end = context_.end_of(former.id); end && former.id != context_.self)
      follow(former.id, *end, now);
  }
  std::erase_if(shortfalls_, [&](const auto& entry) {
    const bool is_open = context_.end_of(entry.first) == nullptr;
    if (is_open) feed_.set(entry.first, &Feed::Stream::short_of_end, std::nullopt);
    return is_open;
  });
}

void Shortfalls::follow(MemberId origin, const ledger::StreamEnd& end, Instant now) {
  const ledger::Tip held = context_.archive.extent(origin).end;
  if (held.offset >= end.tip.offset && held.next_sequence >= end.tip.next_sequence) {
    if (shortfalls_.erase(origin) > 0) feed_.set(origin, &Feed::Stream::short_of_end, std::nullopt);
    return;
  }
  Shortfall& shortfall = shortfalls_[origin];
  const bool has_moved = std::exchange(shortfall.end, end) != end;
  if (std::exchange(shortfall.held, held) != held || has_moved) shortfall.since = shortfall.changed_at = now;
  // The node's own troubles are told elsewhere, and so are forks and invalid blocks.
  const bool could_take = replicator_.could_take(origin), lags = merely_lags(origin, shortfall, now);
  if (!could_take || lags || replicator_.flaw(origin)) shortfall.missing_since = now;
  const auto is_live = [&](MemberId peer) { return context_.carrier.is_live(peer, now); };
  if (!could_take || !lags || std::ranges::none_of(context_.peers, is_live)) shortfall.lagging_since = now;
  const std::optional<Stop> told = feed_.stream(origin).short_of_end;
  if (replicator_.is_underway(origin, now) && !(told && told->kind == Kind::kIncomplete) &&
      now - (end.trimmed ? shortfall.changed_at : std::max(shortfall.changed_at, shortfall.missing_since)) <
          context_.periods.lease() * kLeasesOfArrivals)
    shortfall.since = now;

  std::optional<Stop> stop = stop_of(origin, shortfall, now);
  if (stop == told) return;
  if (stop) outbox_.alarm("roster", stop->why);
  feed_.set(origin, &Feed::Stream::short_of_end, std::move(stop));
}

std::optional<Stop> Shortfalls::stop_of(MemberId origin, const Shortfall& shortfall, Instant now) const {
  const auto has_lasted = [&](Instant since, int leases) {
    return now - std::max(since, shortfall.since) >= context_.periods.lease() * leases;
  };
  const std::string name = context_.name_of(origin);
  const ledger::Sequence end = shortfall.end.tip.next_sequence, held = shortfall.held.next_sequence;
  if (shortfall.end.trimmed) {
    if (!has_lasted(shortfall.since, kLeasesOfKeeping) || replicator_.cannot_store(origin))
      return std::nullopt;
    return Stop{.kind = Kind::kIncomplete,
                .why = fmt::format("the roster has the stream of {} erased before batch {}, so this node's "
                                   "copy, which ends before batch {}, may never grow; it is kept until the "
                                   "node's start has ended and its named consumers have passed it",
                                   name, end, held)};
  }
  // A copy that is astray usually ends in orphans, which the node is about to drop.
  const bool is_astray = !shortfall.end.tip.may_follow(shortfall.held);
  if (has_lasted(is_astray ? shortfall.since : shortfall.missing_since, kLeasesOfSilence)) {
    return Stop{.kind = Kind::kIncomplete,
                .why = fmt::format("the stream of {0} ends before batch {1}, but this node's copy ends "
                                   "before batch {2}, and {3}; the governors can give up the rest with "
                                   "`tallyrun roster close {0} --shorten`",
                                   name, end, held,
                                   is_astray ? "is of another history" : "no member has supplied more")};
  }
  // Peers that have more may have it damaged, so a node that seems only to lag may wait for ever.
  if (!has_lasted(shortfall.lagging_since, kLeasesOfSilence)) return std::nullopt;
  return Stop{.kind = Kind::kStalled,
              .why = fmt::format("the stream of {} is stalled before batch {}; it ends before batch {}", name,
                                 held, end)};
}

// The complaint was about another copy, and readers must not be told it until the next tick.
void Shortfalls::on_growth(MemberId origin, const ledger::Tip& end) {
  const auto found = shortfalls_.find(origin);
  if (found != shortfalls_.end() && found->second.held != end)
    feed_.set(origin, &Feed::Stream::short_of_end, std::nullopt);
}

// The fork detector asks peers at random about such a stream.
void Shortfalls::on_chain_reply(MemberId peer, const ChainReply& reply) {
  lost_tails_.on_chain_reply(reply);
  if (const auto found = shortfalls_.find(reply.query.origin); found != shortfalls_.end())
    found->second.peers_ends[peer] = reply.synced;
}

// If most peers have more, or none is in reach, the end is not known to be missing.
bool Shortfalls::merely_lags(MemberId origin, const Shortfall& shortfall, Instant now) const {
  int heard = 0, ahead = 0;
  for (const auto& [peer, end] : shortfall.peers_ends) {
    if (!context_.is_peer(peer) || !context_.carrier.is_live(peer, now)) continue;
    ++heard;
    if (end > shortfall.held.offset) ++ahead;
  }
  return heard == 0 ? !context_.peers.empty() : 2 * ahead > heard && !replicator_.stuck(origin);
}

}  // namespace tallyrun::custody
