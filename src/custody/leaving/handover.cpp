#include "custody/leaving/handover.h"

#include "quorum/catch_up.h"

namespace tallyrun::custody {

// Anew for every roster, since one that this node has skipped may have let it stay.
void Handover::follow_roster() {
  estate_.clear();
  inherited_ = {};
  if (!context_.is_leaving(context_.self)) return;
  estate_.resize(context_.id_limit);
  for (const MemberId origin : context_.origins) estate_[index_of(origin)] = held(origin);
}

Offset Handover::held(MemberId origin) const {
  const ledger::StreamEnd* end = context_.end_of(origin);
  return std::min(context_.archive.extent(origin).durable.offset,
                  end != nullptr ? end->tip.offset : UINT64_MAX);
}

// Nobody takes any more of such a copy.
bool Handover::is_stopped(MemberId origin) const {
  return keeper_.has_forked(origin) || commits_.is_halted(origin);
}

// What it has dropped as orphans since, nobody inherits.
void Handover::tick() {
  if (estate_.empty()) return;
  for (const MemberId origin : context_.origins)
    estate_[index_of(origin)] = std::min(estate_[index_of(origin)], held(origin));
  for (const MemberId peer : context_.stayers) ask(peer);
}

void Handover::ask(MemberId peer) {
  if (inherited_.of(peer) < estate_.size()) outbox_.send(peer, HoldingsQuery{member_at(inherited_.of(peer))});
}

void Handover::on_query(MemberId peer, const HoldingsQuery& query) {
  Holdings holdings{.first = query.first};
  const std::size_t end = std::min(index_of(query.first) + Holdings::kStreamsMax, context_.id_limit);
  for (std::size_t index = index_of(query.first); index < end; ++index)
    holdings.synced.push_back(context_.archive.extent(member_at(index)).durable.offset);
  // Damage is no copy, and may even be the ruin of another history.
  for (const auto& [origin, range] : context_.archive.damage()) {
    if (origin < query.first || index_of(origin) >= end) continue;
    Offset& synced = holdings.synced[index_of(origin) - index_of(query.first)];
    synced = std::min(synced, range.begin);
  }
  outbox_.send(peer, holdings);
}

void Handover::on_holdings(MemberId peer, const Holdings& holdings) {
  std::size_t& next = inherited_[peer];
  if (index_of(holdings.first) != next || holdings.synced.empty()) return;
  for (const Offset synced : holdings.synced) {
    if (next == estate_.size() || (synced < estate_[next] && !is_stopped(member_at(next)))) return;
    ++next;
  }
  ask(peer);
}

// They must have the roster too. Should this node restart without it, its start then hears of it.
std::vector<MemberId> Handover::lacking(ledger::Sequence next) const {
  std::vector<MemberId> peers = context_.stayers;
  std::erase_if(peers, [&](MemberId peer) {
    return spread_.of(peer).held >= next && inherited_.of(peer) == estate_.size() &&
           notes_.of(peer).roster_version >= context_.roster->version;
  });
  return peers;
}

bool Handover::may_hold_orphans_of(MemberId origin) const {
  if (is_stopped(origin)) return false;
  if (origin == context_.self ? orphans_.may_hold_own() : orphans_.may_hold_any_of(origin)) return true;
  const store::Extent extent = context_.archive.extent(origin);
  const ledger::Tip settled =
      std::ranges::max(commits_.point(origin), extent.whole_from(), {}, &ledger::Tip::offset);
  if (origin != context_.self) return estate_.at(index_of(origin)) > settled.offset;
  // A voter writes blocks for the order until it is released, so some are always under way.
  return context_.roster->order_from ? extent.end.next_sequence > settled.next_sequence
                                     : extent.end.offset > settled.offset;
}

bool Handover::has_told_of_orphans(MemberId peer) const {
  return notes_.of(peer).has_orphans || spread_.is_astray(peer);
}

// A member could say so for ever, and is then suspended.
bool Handover::may_get_orphans_from(MemberId peer, Instant now) const {
  return peer != context_.self && context_.carrier.is_live(peer, now) &&
         !context_.roster->find(peer)->suspended && has_told_of_orphans(peer);
}

// Only a disk that goes back leaves its orphans with others alone. After the retention they would be set
// aside.
std::vector<MemberId> Handover::absent_holders(Instant now) const {
  if (!ages_.may_have_gone_back()) return {};
  std::vector<MemberId> peers = context_.awaited;
  std::erase_if(peers, [&](MemberId peer) {
    const bool was_heard = notes_.of(peer).echo.epoch == keeper_.latest().own.epoch;
    return was_heard && (context_.carrier.is_live(peer, now) || !has_told_of_orphans(peer));
  });
  return peers;
}

// Every other disk begins an era. So does a reboot, which no node can tell from a copy of its disk.
bool Handover::awaits_other_site() const {
  const ledger::Member* self = context_.roster->find(context_.self);
  const ledger::Incarnation epoch = keeper_.latest().own.epoch;
  return self != nullptr && !self->other_addresses.empty() && quorum::era_of(epoch) > 0 &&
         !standbys_.is_own_clear(epoch);
}

std::vector<MemberId> Handover::unsettled(Instant now) const {
  std::vector<MemberId> members;
  for (const ledger::Member& member : context_.roster->members) {
    if (may_hold_orphans_of(member.id) || may_get_orphans_from(member.id, now)) members.push_back(member.id);
  }
  return members;
}

bool Handover::is_done(ledger::Sequence next, Instant now) const {
  return !context_.stayers.empty() && unsettled(now).empty() && absent_holders(now).empty() &&
         !awaits_other_site() &&
         context_.stayers.size() - lacking(next).size() >= context_.majority_stayers();
}

bool Handover::holds_all_of(MemberId peer) const {
  return context_.is_leaving(peer) && notes_.of(peer).final &&
         notes_.of(peer).roster_version == context_.roster->version &&
         notes_.of(peer).saved == context_.archive.extent(peer).durable.next_sequence;
}

std::optional<Sequences> Handover::beyond_end() const {
  const ledger::StreamEnd* end = context_.end_of(context_.self);
  const ledger::Sequence next = context_.archive.extent(context_.self).end.next_sequence;
  if (end == nullptr || next <= end->tip.next_sequence) return std::nullopt;
  return Sequences{end->tip.next_sequence, next - 1};
}

}  // namespace tallyrun::custody
