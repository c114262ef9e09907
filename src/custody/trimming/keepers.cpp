#include "custody/trimming/keepers.h"

#include "ledger/keepers.h"
#include "quorum/configuration.h"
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

// After a start, it may have forgotten what it has released, and lost what it has kept. Its own stream may
// go on with other batches than the others have spoken of.
void Keepers::on_note(MemberId peer, const Note& note) {
  Peer& known = peers_[peer];
  if (std::exchange(known.incarnation, note.pulse.epoch) == note.pulse.epoch) return;
  known.streams.clear();
  for (auto& [id, other] : peers_) {
    const auto heard = other.streams.find(peer);
    if (heard == other.streams.end() || heard->second.word == Keeping::Word{}) continue;
    heard->second.word.released = 0;
    heard->second.word.may_be_astray = true;
  }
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
  true_since_.erase(origin);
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
    const ledger::Sequence kept_from = heard.word.may_be_astray ? UINT64_MAX : heard.word.kept_from;
    said.push_back(kept_from <= from ? std::min(heard.word.*field, goal) : 0);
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

// One keeper may lie, or be away. A stand-in's copy is as good as a keeper's.
std::vector<MemberId> Keepers::awaited_heirs(MemberId origin, ledger::Sequence from, ledger::Sequence goal) {
  // A newcomer begins at the floor, so what all have released is dispensable only if that follows.
  if (from < goal && (from > 0 || may_floor_rise(origin)))
    from = std::max(from, released_by_all(origin, goal));
  if (from >= goal) return {};
  std::ptrdiff_t missing = std::ssize(appointed(origin)) - 1;
  std::vector<MemberId> heirs;
  for (const MemberId id : ranking(origin)) {
    if (missing <= 0) break;
    const Keeping::Word word = word_of(id, origin);
    if (id == context_.self || (word.kept >= goal && word.kept_from <= from)) {
      --missing;
    } else if (std::ranges::count(appointed(origin), id) > 0) {
      heirs.push_back(id);
    }
    if (id != context_.self) ask(id, origin);
  }
  return missing > 0 ? heirs : std::vector<MemberId>{};
}

// One that is fetching calls its copy damaged. Those before this node that have trimmed may have no room.
std::optional<int> Keepers::turn_to_stand_in(MemberId origin) {
  const std::vector<MemberId>& ranks = ranking(origin);
  const auto own_rank = std::ranges::find(ranks, context_.self);
  if (own_rank == ranks.end()) return std::nullopt;
  int missing = static_cast<int>(context_.roster->keepers), coming = 0, trimmed = 0;
  std::vector<MemberId> doubtful;
  for (const MemberId id : std::span{ranks.begin(), own_rank}) {
    if (!peers_.of(id).is_live) continue;
    const auto& [word, asked_in_vain] = peers_[id].streams[origin];
    if (word == Keeping::Word{}) {
      coming += asked_in_vain < kAskingsMax ? 1 : 0;
    } else if (word.kept_from == 0) {
      if (--missing == 0) return std::nullopt;
      continue;
    } else {
      ++(word.kept_from == UINT64_MAX ? coming : trimmed);
    }
    doubtful.push_back(id);
  }
  for (const MemberId id : doubtful) ask(id, origin);
  return missing > coming ? std::optional{trimmed / (missing - coming)} : std::nullopt;
}

bool Keepers::can_supply(MemberId origin, const ledger::Tip& floor, ledger::Sequence goal) {
  const auto has_it = [&](MemberId peer) {
    const Keeping::Word word = word_of(peer, origin);
    return word.floor <= floor.height && word.kept_from <= floor.next_sequence && word.kept >= goal;
  };
  if (std::ranges::any_of(context_.peers, has_it)) return true;
  for (const MemberId peer : context_.peers) ask(peer, origin);
  return false;
}

std::optional<MemberId> Keepers::who_says(MemberId origin,
                                          absl::FunctionRef<bool(const Keeping::Word&)> says_so) {
  std::optional<MemberId> found;
  for (const MemberId peer : awaited_) {
    ask(peer, origin);
    const Keeping::Word word = word_of(peer, origin);
    if (word == Keeping::Word{} ? peers_.of(peer).is_live : says_so(word)) found = peer;
  }
  return found;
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

ledger::Sequence Keepers::committed_elsewhere(MemberId origin, ledger::Sequence goal) {
  const auto configuration = quorum::Configuration::of(*context_.roster);
  std::vector<ledger::Sequence> said;
  for (const MemberId voter : configuration.voters) {
    said.push_back(std::min(word_of(voter, origin).kept, goal));
    if (said.back() < goal && voter != context_.self) ask(voter, origin);
  }
  return quorum::reached_by(configuration.weak_quorum(), std::move(said));
}

bool Keepers::confirm(MemberId origin, const ledger::Tip& floor) {
  const auto [height, is_hopeful] = said_above(origin, &Keeping::Word::floor, UINT64_MAX, floor.height);
  return is_hopeful ? height == floor.height
                    : released_by_all(origin, floor.next_sequence) == floor.next_sequence;
}

// A copy that is damaged may have any batch.
std::optional<std::pair<MemberId, ledger::Sequence>> Keepers::first_copy_after(MemberId origin,
                                                                               ledger::Sequence needed,
                                                                               bool counts_damaged) {
  const auto may_have_it = [&](MemberId peer) {
    if (!peers_.of(peer).is_live) return false;
    const Keeping::Word word = word_of(peer, origin);
    const bool has_it = word.kept_from <= needed && needed < word.kept;
    if (!has_it || origin == context_.self) ask(peer, origin);
    return has_it || word == Keeping::Word{} || (counts_damaged && word.kept_from == UINT64_MAX);
  };
  const std::vector<MemberId> keepers = in_touch(origin);
  if (keepers.empty() || std::ranges::count_if(keepers, may_have_it) > 0 ||
      std::ranges::count_if(context_.peers, may_have_it) > 0)
    return std::nullopt;
  std::pair<MemberId, ledger::Sequence> first{context_.self, UINT64_MAX};
  for (const MemberId peer : context_.peers) {
    const ledger::Sequence from = word_of(peer, origin).kept_from;
    if (needed < from && from < first.second) first = {peer, from};
  }
  return first;
}

bool Keepers::has_another_released(MemberId origin, ledger::Sequence goal) {
  std::vector<MemberId> keepers = in_touch(origin);
  std::erase(keepers, origin);
  if (std::ranges::any_of(keepers, [&](MemberId it) { return word_of(it, origin).released >= goal; }))
    return true;
  for (const MemberId keeper : keepers) ask(keeper, origin);
  return false;
}

bool Keepers::have_no_floor_above(MemberId origin, std::uint64_t height) {
  std::vector<MemberId> keepers = in_touch(origin);
  std::erase(keepers, origin);
  const bool have_some = std::erase_if(keepers, [&](MemberId keeper) {
                           const Keeping::Word word = word_of(keeper, origin);
                           return word != Keeping::Word{} && word.floor <= height;
                         }) > 0;
  for (const MemberId keeper : keepers) ask(keeper, origin);
  return have_some && keepers.empty();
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

bool Keepers::has_weak_quorum_taken(MemberId origin, const ledger::Tip& floor) {
  std::vector<MemberId> voters = context_.other_voters;
  const auto has_taken = [&](MemberId voter) { return word_of(voter, origin).floor >= floor.height; };
  if (std::erase_if(voters, has_taken) >= context_.roster->weak_quorum()) return true;
  for (const MemberId voter : voters) ask(voter, origin);
  return false;
}

bool Keepers::can_honest_voter_supply(MemberId origin, const ledger::Tip& floor, ledger::Sequence needed) {
  const auto has_it = [&](MemberId voter) {
    const Keeping::Word word = word_of(voter, origin);
    return word.floor < floor.height && word.kept_from <= needed && needed < word.kept;
  };
  for (const MemberId voter : context_.other_voters) ask(voter, origin);
  return std::cmp_greater(std::ranges::count_if(context_.other_voters, has_it),
                          quorum::hostile_max(context_.roster->voters().size()));
}

bool Keepers::object(MemberId origin, const ledger::Tip& floor, ledger::Sequence needed,
                     std::span<const MemberId> witnesses) {
  const std::vector<MemberId> keepers = in_touch(origin);
  const auto has_taken = [&](MemberId it) {
    return context_.is_voter(it) && word_of(it, origin).floor >= floor.height;
  };
  const bool is_true = witnesses.empty() && std::cmp_greater_equal(std::ranges::count_if(keepers, has_taken),
                                                                   context_.roster->weak_quorum());
  // Or a hostile origin could hold this floor up until the node takes its early one.
  if (is_true &&
      turn_ - true_since_.try_emplace(origin, turn_).first->second >= kAskingsMax * context_.peers.size())
    return false;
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

bool Keepers::may_hear_only_liars() const {
  const auto is_live = [&](MemberId id) { return peers_.of(id).is_live; };
  return std::cmp_less_equal(std::ranges::count_if(context_.peers, is_live),
                             quorum::hostile_max(context_.roster->voters().size()));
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

std::vector<MemberId> Keepers::willing_in_vain(MemberId origin, ledger::Sequence floor) const {
  std::vector<MemberId> members = awaited_;
  std::erase_if(members, [&](MemberId peer) {
    const Keeping::Word word = word_of(peer, origin);
    return !word.is_willing || word.released > floor;
  });
  return members;
}

}  // namespace tallyrun::custody
