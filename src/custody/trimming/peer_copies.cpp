#include "custody/trimming/peer_copies.h"

#include "quorum/counting.h"

namespace tallyrun::custody {

Keeping::Word PeerCopies::own_word(MemberId origin, std::span<const store::Damage> damage) const {
  const Feed::Stream stream = feed_.stream(origin);
  const store::Extent copy = context_.archive.extent(origin);
  const bool is_sound = std::ranges::count(damage, origin, &store::Damage::origin) == 0 && !stream.halted;
  Range offered{copy.whole_from().offset, copy.durable.offset};
  for (const auto& [damaged, range] : damage) {
    if (damaged == origin) offered = offered.within({0, range.begin});
  }
  if (!floors_.is_ordered(origin) || copy.whole_from().height >= floors_.height(origin) || stream.halted)
    offered = {};
  return {.kept = is_sound ? std::clamp(stream.committed, ledger::kFirstSequence, copy.durable.next_sequence)
                           : ledger::kFirstSequence,
          .floor = floors_.height(origin),
          .kept_from = is_sound ? copy.begin.next_sequence : UINT64_MAX,
          .offered_from = offered.begin,
          .offered_until = offered.end};
}

void PeerCopies::on_query(MemberId peer, const KeepingQuery& query, ledger::Incarnation epoch) {
  const std::vector<store::Damage> damage = context_.archive.proven_damage();
  Keeping keeping{.incarnation = epoch};
  for (const MemberId origin : query.origins) keeping.words[origin] = own_word(origin, damage);
  outbox_.send(peer, keeping);
}

// After a start, it may have lost what it has kept.
void PeerCopies::on_note(MemberId peer, const Note& note) {
  Peer& known = peers_[peer];
  if (std::exchange(known.incarnation, note.pulse.epoch) != note.pulse.epoch) known.words.clear();
}

void PeerCopies::on_keeping(MemberId peer, const Keeping& keeping) {
  Peer& known = peers_[peer];
  for (const auto& [origin, word] : keeping.words) {
    if (keeping.incarnation >= known.incarnation && known.words.contains(origin)) known.words[origin] = word;
  }
}

void PeerCopies::tick(Instant now) {
  constexpr std::size_t kPeersMin = 8, kTicksForAll = 8;
  const std::vector<MemberId>& ids = context_.peers;
  for (const MemberId id : ids) {
    Peer& peer = peers_[id];
    peer.is_away = !context_.carrier.is_live(id, now);
    if (peer.is_away) peer = {peer.incarnation, true};
  }
  const std::size_t count = std::min(ids.size(), std::max(kPeersMin, ids.size() / kTicksForAll + 1));
  for (std::size_t asked = 0; asked < count; ++asked) {
    const MemberId id = ids[turn_++ % ids.size()];
    KeepingQuery query;
    for (const MemberId origin : std::exchange(peers_.at(id).questions, {})) {
      query.origins.push_back(origin);
      if (query.origins.size() == KeepingQuery::kStreamsMax) outbox_.send(id, std::exchange(query, {}));
    }
    if (!query.origins.empty()) outbox_.send(id, query);
  }
}

Keeping::Word PeerCopies::ask(MemberId peer, MemberId origin) {
  peers_[peer].questions.insert(origin);
  return peers_[peer].words[origin];
}

ledger::Sequence PeerCopies::committed_elsewhere(MemberId origin, ledger::Sequence goal) {
  std::vector<ledger::Sequence> said;
  for (const MemberId voter : context_.other_voters) said.push_back(std::min(ask(voter, origin).kept, goal));
  return quorum::reached_by(context_.roster->weak_quorum(), std::move(said));
}

std::optional<MemberId> PeerCopies::who_says(MemberId origin,
                                             absl::FunctionRef<bool(const Keeping::Word&)> says_so) {
  std::optional<MemberId> found;
  for (const MemberId peer : context_.awaited) {
    const Keeping::Word word = ask(peer, origin);
    if (word == Keeping::Word{} ? !peers_.of(peer).is_away : says_so(word)) found = peer;
  }
  return found;
}

bool PeerCopies::is_anybody_away() const {
  return std::ranges::any_of(context_.awaited, [&](MemberId peer) { return peers_.of(peer).is_away; });
}

bool PeerCopies::is_anybody_in_touch() const {
  return std::ranges::any_of(context_.awaited, [&](MemberId peer) { return !peers_.of(peer).is_away; });
}

}  // namespace tallyrun::custody
