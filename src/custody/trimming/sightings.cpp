#include "custody/trimming/sightings.h"

namespace tallyrun::custody {

void Sightings::tick(Instant now) {
  const Duration retention = context_.roster->retention;
  // Of those that are past the retention, the newest says all.
  while (sightings_.size() > 1 && now - sightings_[1].at >= retention) sightings_.pop_front();
  is_full_ = std::ranges::any_of(context_.origins, [&](MemberId it) { return replicator_.cannot_store(it); });
  if (!is_full_) words_.clear();
  if (!is_full_ || now < ask_at_) return;
  ask_at_ = now + context_.periods.background();
  ask();
  if (words_.empty()) return;
  // The last is kept up to date until it is a whole step after the one before it.
  const std::size_t count = sightings_.size();
  if (count > 1 &&
      sightings_[count - 1].at - sightings_[count - 2].at < retention / Periods::kStepsInRetention)
    sightings_.pop_back();
  std::vector<Offset> ends(context_.id_limit);
  for (const MemberId origin : context_.origins) ends[index_of(origin)] = held_by_weak_quorum(origin);
  sightings_.push_back({now, std::move(ends)});
}

void Sightings::ask() {
  if (ask_from_ >= context_.id_limit) ask_from_ = 0;
  for (const MemberId peer : context_.peers) {
    if (context_.is_voter(peer)) outbox_.send(peer, HoldingsQuery{member_at(ask_from_)});
  }
  ask_from_ += Holdings::kStreamsMax;
}

void Sightings::on_holdings(MemberId peer, const Holdings& holdings) {
  const std::size_t first = index_of(holdings.first);
  if (!is_full_ || !context_.is_voter(peer) || first + holdings.synced.size() > context_.id_limit) return;
  std::vector<Offset>& word = words_[peer];
  word.resize(context_.id_limit);
  std::ranges::copy(holdings.synced, word.begin() + static_cast<std::ptrdiff_t>(first));
}

Offset Sightings::held_by_weak_quorum(MemberId origin) const {
  const std::size_t quorum = context_.roster->weak_quorum();
  std::vector<Offset> held(quorum);
  for (const auto& [peer, word] : words_) {
    if (context_.is_voter(peer) && index_of(origin) < word.size()) held.push_back(word[index_of(origin)]);
  }
  std::ranges::sort(held, std::greater{});
  return held[quorum - 1];
}

Offset Sightings::past_retention(MemberId origin, Instant now) const {
  if (!is_full_ || sightings_.empty()) return 0;
  const auto& [at, ends] = sightings_.front();
  return now - at >= context_.roster->retention && index_of(origin) < ends.size() ? ends[index_of(origin)]
                                                                                  : 0;
}

}  // namespace tallyrun::custody
