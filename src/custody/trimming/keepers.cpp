#include "custody/trimming/keepers.h"

#include "ledger/keepers.h"
#include "quorum/counting.h"

namespace tallyrun::custody {
namespace {

// For each keeper. If a third of the members are away, too few are left in one stream of 10,000.
constexpr std::size_t kRanksEach = 4;
// After so many questions in vain, the next rank is asked as well.
constexpr int kAskingsMax = 4;

}  // namespace

void Keepers::follow_roster() {
  const ledger::Roster& roster = *context_.roster;
  roster_ = ledger::mark_of(roster.digest());
  for (const ledger::Member* origin : roster.everybody())
    rankings_[origin->id] = ledger::rank_keepers(roster, origin->id, kRanksEach * roster.keepers);
  for (auto& [id, peer] : peers_) peer.streams.clear();
  awaited_ = context_.peers;
  std::erase_if(awaited_, [&](MemberId peer) { return roster.find(peer)->suspended; });
}

// After a start, it may have forgotten what it has released, and lost what it has kept.
void Keepers::on_note(MemberId peer, const Note& note) {
  Peer& known = peers_[peer];
  if (std::exchange(known.incarnation, note.pulse.epoch) != note.pulse.epoch) known.streams.clear();
}

void Keepers::on_keeping(MemberId peer, const Keeping& keeping) {
  Peer& known = peers_[peer];
  if (keeping.incarnation < known.incarnation) return;
  for (const auto& [origin, word] : keeping.words) {
    const auto asked = known.streams.find(origin);
    if (asked == known.streams.end()) continue;
    asked->second.word = word;
    // By any other ranking, it may leave its copy to this node, or have done so since it answered.
    if (keeping.roster != roster_) asked->second.word.kept_from = UINT64_MAX;
  }
}

void Keepers::on_floor(MemberId origin) {
  if (is_keeper(origin)) return;
  for (auto& [id, peer] : peers_) {
    if (peer.streams.contains(origin) && std::ranges::count(ranking(origin), id) == 0)
      peer.streams.erase(origin);
  }
}

void Keepers::tick(Instant now) {
  constexpr std::size_t kPeersMin = 8, kTicksForAll = 8;
  const std::vector<MemberId>& ids = context_.peers;
  for (const MemberId id : ids) {
    Peer& peer = peers_[id];
    peer.is_live = context_.carrier.is_live(id, now);
    if (!peer.is_live) peer = {peer.incarnation};
  }
  away_ = awaited_;
  std::erase_if(away_, [&](MemberId id) { return peers_.at(id).is_live; });
  const std::size_t count = std::min(ids.size(), std::max(kPeersMin, ids.size() / kTicksForAll + 1));
  for (std::size_t asked = 0; asked < count; ++asked) {
    const MemberId id = ids[turn_++ % ids.size()];
    send_questions(id, peers_.at(id));
  }
}

void Keepers::send_questions(MemberId id, Peer& peer) {
  KeepingQuery query;
  for (const MemberId origin : std::exchange(peer.questions, {})) {
    Heard& heard = peer.streams[origin];
    heard.asked_in_vain = std::min(heard.asked_in_vain + 1, kAskingsMax);
    query.origins.push_back(origin);
    if (query.origins.size() == KeepingQuery::kStreamsMax) outbox_.send(id, std::exchange(query, {}));
  }
  if (!query.origins.empty()) outbox_.send(id, query);
}

Keeping::Word Keepers::word_of(MemberId peer, MemberId origin) const {
  const auto& streams = peers_.of(peer).streams;
  const auto found = streams.find(origin);
  return found != streams.end() ? found->second.word : Keeping::Word{};
}

// A copy that begins too late never counts: under another ranking, its holder may have relied on this node.
std::pair<std::uint64_t, bool> Keepers::said_above(MemberId origin, std::uint64_t Keeping::Word::*field,
                                                   ledger::Sequence from, std::uint64_t goal) {
  const std::size_t needed = context_.roster->keepers;
  std::vector<std::uint64_t> said;
  std::size_t hopeful = 0;
  for (const MemberId id : ranking(origin)) {
    if (id == context_.self || hopeful == needed) break;
    Heard& heard = peers_[id].streams[origin];
    const bool is_live = peers_.at(id).is_live;
    said.push_back(heard.word.kept_from <= from ? std::min(heard.word.*field, goal) : 0);
    if (said.back() == goal) {
      heard.asked_in_vain = 0;
    } else if (is_live) {
      ask(id, origin);
    }
    const bool has_stopped = !is_live || heard.asked_in_vain == kAskingsMax;
    hopeful += has_stopped ? 0 : 1;
  }
  return {quorum::reached_by(needed, std::move(said)), hopeful == needed};
}

ledger::Sequence Keepers::kept_above(MemberId origin, ledger::Sequence from, ledger::Sequence goal) {
  return is_keeper(origin) ? 0 : said_above(origin, &Keeping::Word::kept, from, goal).first;
}

// One may lie, or be away.
bool Keepers::are_whole(MemberId origin, ledger::Sequence goal) {
  int lacking = 0;
  for (const MemberId keeper : appointed(origin)) {
    if (keeper == context_.self) continue;
    const Keeping::Word word = word_of(keeper, origin);
    lacking += word.kept < goal || word.kept_from > 0 ? 1 : 0;
    ask(keeper, origin);
  }
  return lacking <= 1;
}

ledger::Sequence Keepers::released_by_all(MemberId origin, ledger::Sequence goal) {
  if (!away_.empty()) return 0;
  ledger::Sequence least = goal;
  for (const MemberId peer : awaited_) {
    const ledger::Sequence released = word_of(peer, origin).released;
    if (released < goal) ask(peer, origin);
    least = std::min(least, released);
  }
  return least;
}

bool Keepers::confirm(MemberId origin, const ledger::Tip& floor) {
  const auto [height, is_hopeful] = said_above(origin, &Keeping::Word::floor, UINT64_MAX, floor.height);
  return is_hopeful ? height == floor.height
                    : released_by_all(origin, floor.next_sequence) == floor.next_sequence;
}

bool Keepers::have_all_taken(MemberId origin, const ledger::Tip& floor) {
  std::vector<MemberId> keepers = ranking(origin);
  std::erase(keepers, context_.self);
  keepers.resize(std::min(keepers.size(), context_.roster->keepers));
  const auto has_taken = [&](MemberId keeper) { return word_of(keeper, origin).floor >= floor.height; };
  const bool have_some = std::erase_if(keepers, has_taken) > 0;
  for (const MemberId keeper : keepers) ask(keeper, origin);
  return have_some && keepers.empty();
}

bool Keepers::object(MemberId origin, const ledger::Tip& floor, ledger::Sequence needed,
                     std::span<const MemberId> witnesses) {
  const std::vector<MemberId> keepers = in_touch(origin);
  bool objects = keepers.empty();
  for (const MemberId keeper : keepers) {
    const Keeping::Word word = word_of(keeper, origin);
    if (word.floor >= floor.height) continue;
    ask(keeper, origin);
    objects |= word == Keeping::Word{} || word.kept > needed || std::ranges::count(witnesses, keeper) > 0;
  }
  return objects;
}

std::vector<MemberId> Keepers::in_touch(MemberId origin) const {
  std::vector<MemberId> keepers;
  for (const MemberId id : ranking(origin)) {
    if (peers_.of(id).is_live && keepers.size() < context_.roster->keepers) keepers.push_back(id);
  }
  return keepers;
}

std::span<const MemberId> Keepers::appointed(MemberId origin) const {
  return std::span{ranking(origin)}.first(std::min(context_.roster->keepers, ranking(origin).size()));
}

bool Keepers::is_keeper(MemberId origin) const {
  const std::vector<MemberId>& ranks = ranking(origin);
  const auto is_live = [&](MemberId id) { return peers_.of(id).is_live; };
  return std::cmp_less(std::count_if(ranks.begin(), std::ranges::find(ranks, context_.self), is_live),
                       context_.roster->keepers);
}

std::vector<MemberId> Keepers::holding_back(MemberId origin, ledger::Sequence goal) const {
  if (!away_.empty()) return away_;
  std::vector<MemberId> members = awaited_;
  std::erase_if(members, [&](MemberId peer) {
    const Keeping::Word word = word_of(peer, origin);
    return !peers_.of(peer).streams.contains(origin) || word.released >= goal || word.is_willing;
  });
  return members;
}

}  // namespace tallyrun::custody
