#include "quorum/tally.h"

namespace tallyrun::quorum {
namespace {

// Of a voice or a claim.
bool is_sure(const auto& word) { return word.is_intact && word.doubt == Tally::Doubt::kNone; }
int worth(const auto& word) { return (word.is_intact ? 1 : 0) + (is_sure(word) ? 1 : 0); }

}  // namespace

Tally::Voice& Tally::at(Seat seat) {
  voices_.resize(std::max(voices_.size(), seat + 1));
  return voices_[seat];
}

void Tally::add(Seat seat, const Claim& claim, Height synced) {
  Voice& voice = at(seat);
  if (voice.is_heard && worth(voice) >= worth(claim)) return;
  const std::optional<Claim>& earlier = voice.open;
  const bool stands = earlier && synced < earlier->height && earlier->height < claim.height &&
                      worth(*earlier) >= worth(claim);
  if (!stands) voice.open = claim;
}

void Tally::forget(Seat seat) {
  if (seat < voices_.size()) voices_[seat] = {};
}

void Tally::set_own(Seat seat, bool is_intact, Doubt doubt) {
  at(seat) = {.is_heard = true, .is_intact = is_intact, .doubt = doubt};
}

Tally::Verdict Tally::judge(const JointConfiguration& configuration, const Covers& covers) {
  voices_.resize(configuration.voters.size());
  for (Seat seat = 0; seat < voices_.size(); ++seat) {
    const std::optional<Claim> claim = voices_[seat].open;
    if (claim && covers(seat, *claim))
      voices_[seat] = {.is_heard = true, .is_intact = claim->is_intact, .doubt = claim->doubt};
  }
  Verdict weakest = Verdict::kQuorum;
  for (const VoterSet& set : configuration.sets) {
    const std::size_t heard = set.count([&](Seat seat) { return voices_[seat].is_heard; });
    const std::size_t intact = set.count([&](Seat seat) { return voices_[seat].is_intact; });
    const std::size_t sure = set.count([&](Seat seat) { return is_sure(voices_[seat]); });
    if (heard >= set.quorum && (sure >= set.blocking || intact >= std::max(set.quorum, set.blocking)))
      continue;
    const std::size_t doubted = set.count([&](Seat seat) { return voices_[seat].doubt != Doubt::kNone; });
    const std::size_t spare = set.count(
        [&](Seat seat) { return !voices_[seat].is_intact && voices_[seat].doubt == Doubt::kSpare; });
    const bool may_miss_quorum = heard > 1 && spare > 0 && doubted >= set.quorum;
    weakest = std::min(
        weakest, heard == set.seats.size() && !may_miss_quorum ? Verdict::kEveryVoter : Verdict::kTooFew);
  }
  return weakest;
}

}  // namespace tallyrun::quorum
