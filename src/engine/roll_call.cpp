#include "engine/roll_call.h"

namespace tallyrun::engine {

using custody::Holdings;

void RollCall::watch(MemberId origin, bool is_there, bool is_below_floor, Instant now) {
  if (!is_open(origin)) return;
  Count& count = counts_[origin];
  const Duration step = context_.periods.heartbeat;
  count.age += step;
  count.idle = is_below_floor || arrives(origin, count, now) ? Duration{} : count.idle + step;
  const bool is_in_doubt = !is_there || !is_announced(origin) || count.idle > context_.periods.lease() ||
                           count.is_waived || parts_.keeper.has_forked(origin);
  if (count.words.empty() && !is_in_doubt) return;
  count.words.resize(context_.id_limit);
  count.asking += step;
}

void RollCall::tick(Instant now) {
  for (const auto& [origin, count] : counts_) {
    if (count.words.empty() || may_find_more(origin, count, now)) continue;
    (is_announced(origin) || count.is_waived ? closed_for_good_ : closed_).insert(origin);
  }
  std::erase_if(counts_, [&](const auto& entry) { return !is_open(entry.first); });
  ask_around(now);
}

bool RollCall::is_open(MemberId origin) const {
  return !is_closed_for_good(origin) &&
         (!closed_.contains(origin) || is_announced(origin) || parts_.remote_damage.is_vouched_for(origin));
}

bool RollCall::has_lasted(MemberId origin) const {
  return counts_.contains(origin) && counts_.at(origin).age > patience();
}

// A block that has been turned away is gathered again and again. One that waits for room will pass, and so
// will one at a fence, while somebody is there to supply it.
bool RollCall::arrives(MemberId origin, const Count& count, Instant now) const {
  const custody::Replicator& replicator = parts_.replicator;
  const Instant lately = now - context_.periods.exchange();
  if (replicator.grew_at(origin) > lately || replicator.is_underway(origin, now) || awaits_disk(origin))
    return true;
  if (replicator.is_at_gate(origin))
    return !parts_.keeper.latest().peer(origin).settled && has_supplier(origin, count);
  return !replicator.flaw(origin) && parts_.multicast.has_gathered(origin, lately);
}

bool RollCall::has_supplier(MemberId origin, const Count& count) const {
  return std::ranges::any_of(context_.peers, [&](MemberId peer) {
    const bool holds = index_of(peer) < count.words.size() && holds_more(count.words[index_of(peer)], origin);
    return (holds || peer == origin) && !vigil_.is_silent(peer);
  });
}

bool RollCall::awaits_disk(MemberId origin) const {
  return !parts_.replicator.idle(origin) || !parts_.replicator.could_take(origin) ||
         parts_.syncer.is_waiting(origin);
}

bool RollCall::holds_more(const Word& word, MemberId origin) const {
  const ledger::StreamEnd* end = context_.end_of(origin);
  const Offset wanted = std::min(word.synced, end != nullptr ? end->tip.offset : UINT64_MAX);
  return word.heard_at != kLongAgo && wanted > parts_.syncer.synced(origin).offset;
}

bool RollCall::may_find_more(MemberId origin, const Count& count, Instant now) const {
  // What the others hold may be another history.
  if (parts_.keeper.has_forked(origin) ||
      parts_.feed.stream(origin).disputes.contains(custody::Feed::Ground::kRetiredKey))
    return false;
  // Holdings end at any damage, and that takes a moment to find once the stream has stopped.
  const bool has_just_grown = parts_.replicator.grew_at(origin) > now - 3 * context_.periods.exchange();
  if ((has_just_grown || parts_.remote_damage.is_vouched_for(origin)) && !count.is_waived) return true;
  const bool trusts_few = count.idle < patience() && !count.is_waived;
  if (trusts_few && is_announced(origin)) return true;
  std::size_t voters = 0;
  for (const MemberId peer : context_.peers) {
    const Word& word = count.words[index_of(peer)];
    if (trusts_few && holds_more(word, origin)) return true;
    if (vigil_.is_silent(peer)) continue;
    const bool has_spoken = word.heard_at != kLongAgo || (peer == origin && is_announced(origin));
    if (!has_spoken && count.asking < patience()) return true;
    if (holds_more(word, origin) && context_.is_voter(peer)) ++voters;
  }
  return voters >= context_.roster->weak_quorum();
}

// One question for each peer in a tick. Whoever holds more is asked again, since its blocks may be void.
void RollCall::ask_around(Instant now) {
  if (counts_.empty()) return;
  const auto next = counts_.lower_bound(ask_from_);
  const auto first = next != counts_.end() ? next : counts_.begin();
  ask_from_ = member_at(index_of(first->first) + Holdings::kStreamsMax);
  const auto last = counts_.lower_bound(ask_from_);
  for (const MemberId peer : context_.peers) {
    const auto is_due = [&](const auto& entry) {
      const auto& [origin, count] = entry;
      if (count.words.empty()) return false;
      const Word& word = count.words[index_of(peer)];
      return word.heard_at == kLongAgo ||
             (holds_more(word, origin) && now - word.heard_at > context_.periods.lease());
    };
    if (parts_.multicast.is_live(peer, now) && std::any_of(first, last, is_due))
      parts_.outbox.send(peer, custody::HoldingsQuery{first->first});
  }
}

void RollCall::on_holdings(MemberId peer, const Holdings& holdings, Instant now) {
  for (auto entry = counts_.lower_bound(holdings.first); entry != counts_.end(); ++entry) {
    auto& [origin, count] = *entry;
    const std::size_t place = index_of(origin) - index_of(holdings.first);
    if (place >= holdings.synced.size()) return;
    if (index_of(peer) >= count.words.size()) continue;
    Word& word = count.words[index_of(peer)];
    word = {std::min(word.synced, holdings.synced[place]), now};
  }
}

}  // namespace tallyrun::engine
