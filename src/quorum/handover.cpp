#include "quorum/handover.h"

#include "quorum/counting.h"

namespace tallyrun::quorum {
namespace {

// A weak quorum, but for one case: with a quorum of two among three, a voter may hear only one other, and
// none may be faulty.
std::size_t witnesses_of(const Configuration& configuration) {
  return configuration.voters.size() == 3 && configuration.quorum == 2 ? 1 : configuration.weak_quorum();
}

std::set<MemberId> former_members_of(const ledger::Roster& roster) {
  std::set<MemberId> members;
  for (const ledger::Member& former : roster.former_members) members.insert(former.id);
  return members;
}

}  // namespace

void Handover::follow(const ledger::Roster& roster) {
  const std::vector<ledger::Digest> before = std::exchange(digests_, {});
  history_.clear();
  removed_by_.clear();
  for (const ledger::Roster* step : roster.chain()) {
    for (const ledger::Member& former : step->former_members) {
      if (step->is_last_resort() && step->parent.roster->find(former.id)) excused_.insert(former.id);
    }
    const Configuration configuration = Configuration::of(*step);
    if (!history_.empty() && configuration == history_.back()) continue;
    ledger::Digest digest = configuration.digest();
    if (!digests_.empty())
      digest = ledger::Hasher{"tallyrun handover v1", roster.network}
                   .bytes(digests_.back())
                   .bytes(digest)
                   .finish();
    history_.push_back(configuration);
    digests_.push_back(digest);
    removed_by_.push_back(former_members_of(*step));
  }
  if (digests_ != before) words_.clear();
  removed_ = former_members_of(roster);
  settle(settled_);
}

void Handover::recall_settled(const ledger::Digest& digest) {
  const auto found = std::ranges::find(digests_, digest);
  if (found != digests_.end()) settle(static_cast<Generation>(found - digests_.begin()));
}

// The voters that were removed since an earlier digest still count under it.
std::optional<JointConfiguration> Handover::recall(const ledger::Digest& digest, Generation settled) const {
  const auto last = static_cast<Generation>(std::ranges::find(digests_, digest) - digests_.begin());
  if (last > latest()) return std::nullopt;
  const Generation first = std::min({settled, settled_, last});
  const auto sets = std::span{history_}.subspan(first, last - first + 1);
  return last == latest() ? JointConfiguration::of(sets, digest, removed_, excused_)
                          : JointConfiguration::of(sets, digest, removed_by_[last]);
}

// As with a commit, a node sees the quorum for itself, or takes the word of so many that one is honest. No
// set of voters is believed about a later one, since it may be long past and mostly hostile.
bool Handover::on_word(MemberId voter, const Word& word) {
  const Word taken{std::min(word.settled, latest()), word.is_ready || word.settled >= latest()};
  if (!is_underway() || std::exchange(words_[voter], taken) == taken) return false;
  Generation known = settled_;
  for (Generation generation = settled_ + 1; generation <= latest(); ++generation) {
    std::vector<Generation> named;
    for (const MemberId its : history_[generation].voters) named.push_back(words_[its].settled);
    known = std::max(known,
                     std::min(generation, reached_by(witnesses_of(history_[generation]), std::move(named))));
  }
  const VoterSet& newest = joint_.sets.back();
  if (newest.count([&](Seat seat) { return words_[joint_.voters[seat]].is_ready; }) >= newest.quorum)
    known = latest();
  if (known == settled_) return false;
  settle(known);
  return true;
}

void Handover::settle(Generation generation) {
  settled_ = generation;
  joint_ = JointConfiguration::of(std::span{history_}.subspan(settled_), digests_.back(), removed_, excused_);
}

}  // namespace tallyrun::quorum
