#include "quorum/tally.h"

namespace tallyrun::quorum {

Tally::Voice& Tally::at(Seat seat) {
  voices_.resize(std::max(voices_.size(), seat + 1));
  return voices_[seat];
}

void Tally::add(Seat seat, const Claim& claim, Height synced) {
  Voice& voice = at(seat);
  if (voice.is_heard && (voice.is_intact || !claim.is_intact)) return;
  const std::optional<Claim>& earlier = voice.open;
  const bool stands = earlier && synced < earlier->height && earlier->height < claim.height &&
                      (earlier->is_intact || !claim.is_intact);
  if (!stands) voice.open = claim;
}

void Tally::forget(Seat seat) {
  if (seat < voices_.size()) voices_[seat] = {};
}

void Tally::set_own(Seat seat, bool is_intact) { at(seat) = {.is_heard = true, .is_intact = is_intact}; }

Tally::Verdict Tally::judge(const JointConfiguration& configuration, const Covers& covers) {
  voices_.resize(configuration.voters.size());
  for (Seat seat = 0; seat < voices_.size(); ++seat) {
    const std::optional<Claim> claim = voices_[seat].open;
    if (claim && covers(seat, *claim)) voices_[seat] = {.is_heard = true, .is_intact = claim->is_intact};
  }
  Verdict weakest = Verdict::kQuorum;
  for (const VoterSet& set : configuration.sets) {
    const std::size_t heard = set.count([&](Seat seat) { return voices_[seat].is_heard; });
    const std::size_t intact = set.count([&](Seat seat) { return voices_[seat].is_intact; });
    if (heard >= set.quorum && intact >= set.blocking) continue;
    weakest = std::min(weakest, heard == set.seats.size() ? Verdict::kEveryVoter : Verdict::kTooFew);
  }
  return weakest;
}

}  // namespace tallyrun::quorum
