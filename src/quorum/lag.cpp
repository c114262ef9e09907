#include "quorum/lag.h"

#include "quorum/counting.h"

namespace tallyrun::quorum {

void Lag::on_word(MemberId voter, MemberId origin, Height height, bool is_intact) {
  std::vector<Word>& words = words_[voter];
  words.resize(std::max(words.size(), index_of(origin) + 1));
  Word& word = words[index_of(origin)];
  word = {word.is_given ? std::min(word.latest, height) : height, height, true, is_intact};
}

void Lag::add_streams(std::size_t before, std::size_t now) {
  for (auto& [voter, words] : words_) {
    if (words.size() == before) words.resize(now, {.is_given = true, .is_intact = true});
  }
}

bool Lag::is_anybody_beyond(MemberId origin, Height height) const {
  return std::ranges::any_of(words_, [&](const auto& entry) {
    return index_of(origin) < entry.second.size() && entry.second[index_of(origin)].latest > height;
  });
}

bool Lag::is_intact(MemberId voter, MemberId origin) const {
  const std::vector<Word>& words = words_.of(voter);
  return index_of(origin) < words.size() && words[index_of(origin)].is_intact;
}

bool Lag::is_behind(const JointConfiguration& configuration, MemberId origin, Height synced) const {
  bool may_be_behind = true;
  for (const VoterSet& set : configuration.sets) {
    std::size_t others = 0, ahead = 0, unknown = 0;
    for (const Seat seat : set.seats) {
      if (configuration.voters[seat] == self_) continue;
      const std::vector<Word>& words = words_.of(configuration.voters[seat]);
      const Word word = index_of(origin) < words.size() ? words[index_of(origin)] : Word{};
      ++others;
      ahead += word.due > synced ? 1 : 0;
      unknown += word.due <= synced && !word.is_intact ? 1 : 0;
    }
    if (ahead >= set.weak_quorum) return true;
    // Of two voters, the other's word is all that there is.
    may_be_behind &= ahead + unknown >= set.quorum || (ahead > 0 && ahead == others);
  }
  return may_be_behind;
}

std::vector<Height> Lag::heights(const JointConfiguration& configuration, const VoterSet& set,
                                 MemberId origin) const {
  std::vector<Height> named;
  for (const Seat seat : set.seats) {
    const std::vector<Word>& words = words_.of(configuration.voters[seat]);
    if (index_of(origin) < words.size() && words[index_of(origin)].is_intact)
      named.push_back(words[index_of(origin)].latest);
  }
  return named;
}

// Those that do not say may have voted for anything, and so may this node on a disk that it has lost.
std::optional<Height> Lag::committed_at_most(const JointConfiguration& configuration, MemberId origin) const {
  Height most = 0;
  for (const VoterSet& set : configuration.sets) {
    std::vector<Height> named = heights(configuration, set, origin);
    const std::size_t unknown = set.seats.size() - named.size();
    if (unknown >= set.quorum) return std::nullopt;
    most = std::max(most, reached_by(set.quorum - unknown, std::move(named)));
  }
  return most;
}

Height Lag::held_at_least(const JointConfiguration& configuration, MemberId origin) const {
  const VoterSet& set = configuration.sets.back();
  return reached_by(set.weak_quorum, heights(configuration, set, origin));
}

}  // namespace tallyrun::quorum
