#include "engine/roll_call.h"

namespace tallyrun::engine {

using custody::Holdings;

void RollCall::watch(MemberId origin, Standard standard) {
  Count& count = counts_[origin];
  count.standard = standard;
  count.words.resize(context_.id_limit);
}

std::optional<bool> RollCall::finds_more(MemberId origin) const {
  const auto count = counts_.find(origin);
  return count == counts_.end() ? std::nullopt : std::optional{count->second.finds_more};
}

void RollCall::tick(Instant now) {
  if (counts_.empty()) return;
  for (auto& [origin, count] : counts_) {
    std::size_t witnesses = 0;
    bool is_intact = false;
    for (const MemberId peer : context_.peers) {
      if (!is_witness(peer, origin, count, now)) continue;
      ++witnesses;
      is_intact |= count.words[index_of(peer)].intact > parts_.syncer.synced(origin).offset;
    }
    count.finds_more = witnesses >= count.standard.witnesses && (is_intact || witnesses > 1);
  }
  ask_around(now);
}

// The origin of an invalid block holds more, but nobody takes that.
bool RollCall::is_asked(MemberId peer, MemberId origin, const Count& count) const {
  if (peer == origin) return !parts_.feed.stream(origin).is_invalid();
  return count.standard.witnesses == 1 || context_.is_voter(peer);
}

bool RollCall::holds_more(const Word& word, MemberId origin) const {
  return word.synced > parts_.syncer.synced(origin).offset;
}

bool RollCall::is_witness(MemberId peer, MemberId origin, const Count& count, Instant now) const {
  const Word& word = count.words[index_of(peer)];
  const bool is_presumed = count.standard.presumes_more;
  // In a busy stream, some member is always a moment ahead.
  const bool is_ahead = holds_more(word, origin) && !vigil_.is_gone(peer) &&
                        (is_presumed || now - word.ahead_since > context_.periods.exchange());
  const bool is_awaited = is_presumed && word.heard_at == kLongAgo && !vigil_.is_silent(peer);
  return (is_ahead || is_awaited) && is_asked(peer, origin, count);
}

// One question for each peer in a tick.
void RollCall::ask_around(Instant now) {
  const auto next = counts_.lower_bound(ask_from_);
  const auto first = next != counts_.end() ? next : counts_.begin();
  ask_from_ = member_at(index_of(first->first) + Holdings::kStreamsMax);
  const auto last = counts_.lower_bound(ask_from_);
  const Instant lease_ago = now - context_.periods.lease();
  for (const MemberId peer : context_.peers) {
    const auto is_due = [&](const auto& entry) {
      const auto& [origin, count] = entry;
      return count.words[index_of(peer)].heard_at < lease_ago && is_asked(peer, origin, count);
    };
    const auto may_be_damaged = [&](const auto& entry) {
      const auto& [origin, count] = entry;
      const Word& word = count.words[index_of(peer)];
      return count.standard.witnesses == 1 && !word.is_intact_known && holds_more(word, origin);
    };
    if (!parts_.multicast.is_live(peer, now)) continue;
    const bool with_damage = std::any_of(first, last, is_due);
    if (with_damage || std::any_of(first, last, may_be_damaged))
      parts_.outbox.send(peer, custody::HoldingsQuery{first->first, with_damage});
  }
}

void RollCall::on_holdings(MemberId peer, const Holdings& holdings, Instant now) {
  for (auto entry = counts_.lower_bound(holdings.first); entry != counts_.end(); ++entry) {
    auto& [origin, count] = *entry;
    const std::size_t place = index_of(origin) - index_of(holdings.first);
    if (place >= holdings.synced.size()) return;
    if (index_of(peer) >= count.words.size()) continue;
    Word& word = count.words[index_of(peer)];
    const Offset named = holdings.synced[place];
    word.is_intact_known = !holdings.with_damage;
    if (word.is_intact_known) {
      word.intact = named < word.synced ? named : UINT64_MAX;
      continue;
    }
    if (!holds_more(word, origin)) word.ahead_since = now;
    word.synced = named;
    word.heard_at = now;
  }
}

}  // namespace tallyrun::engine
