#include "custody/talking/standbys.h"

#include "quorum/catch_up.h"
#include "quorum/counting.h"

namespace tallyrun::custody {
namespace {

// No release that keeps silent about its level has a higher one.
constexpr ledger::FeatureLevel kLevelUnsaid = ledger::kLevelOfOrder;

}  // namespace

void Standbys::on_turned_away(MemberId peer, const Candidacy& candidacy, Instant now) {
  Standby& standby = standbys_[peer];
  standby = {candidacy, quorum::era_of(notes_.of(peer).pulse.epoch), now, true, standby.heir_to};
}

// After a switch of sites, the node that has stopped is the other one, and its last word stands. A new era
// alone shows no switch: that node may have rebooted.
void Standbys::on_note(MemberId peer, const Note& note) {
  const auto found = standbys_.find(peer);
  if (found == standbys_.end()) return;
  Standby& standby = found->second;
  if (note.stops_clear && standby.is_waiting && standby.candidacy.is_fit) standby.heir_to = note.pulse.epoch;
  if (!standby.heir_to || !note.settled || note.pulse.epoch <= *standby.heir_to) return;
  const std::uint64_t era = quorum::era_of(note.pulse.epoch);
  if (era > quorum::era_of(*std::exchange(standby.heir_to, std::nullopt)) && note.has_taken_over)
    standby = {{Posture::kStandingBy, false, ledger::kFeatureLevel}, era};
}

// A node that is turned away asks again within a lease.
void Standbys::tick(Instant now) {
  for (auto& [peer, standby] : standbys_)
    standby.is_waiting = standby.heard_at > now - 2 * context_.periods.lease();

  std::vector<ledger::FeatureLevel> levels;
  for (const MemberId voter : context_.other_voters) {
    if (notes_.of(voter).standby_level > 0 && context_.carrier.is_live(voter, now))
      levels.push_back(notes_.of(voter).standby_level);
  }
  std::ranges::sort(levels);
  own_level_ = levels.size() >= beyond_liars() ? std::optional{levels[beyond_liars() - 1]} : std::nullopt;
}

// A node learns only by being turned away that it stands by, and says what it has a lease later. Its silence
// changes nothing, unless it may have taken over, or the governors have given up its site.
void Standbys::fill_in(Note& note, MemberId peer) const {
  const auto found = standbys_.find(peer);
  const ledger::Member* member = context_.roster->find(peer);
  if (found == standbys_.end() || member == nullptr) return;
  const auto& [candidacy, era, heard_at, is_waiting, heir_to] = found->second;
  const bool still_holds =
      era == quorum::era_of(notes_.of(peer).pulse.epoch) && !member->other_addresses.empty();
  const bool has_no_batches = candidacy.posture == Posture::kStandingBy;
  note.has_standby = is_waiting && candidacy.is_fit && level_of(peer) >= context_.roster->feature_level;
  note.has_orphans |= !has_no_batches && (is_waiting || still_holds);
  note.is_standby_clear = has_no_batches && still_holds && candidacy.feature_level > 0;
  note.standby_level = level_of(peer).value_or(0);
}

std::optional<ledger::FeatureLevel> Standbys::level_of(MemberId member) const {
  if (member == context_.self) return own_level_;
  const auto found = standbys_.find(member);
  if (found == standbys_.end() || !found->second.is_waiting) return std::nullopt;
  const ledger::FeatureLevel said = found->second.candidacy.feature_level;
  return said > 0 ? said : kLevelUnsaid;
}

// Nobody knows which of several other sites has spoken. It may be one whose address has since been dropped.
bool Standbys::is_own_clear(ledger::Incarnation epoch) const {
  const auto has_third_site = [&](const ledger::Roster* step) {
    const ledger::Member* self = step->find(context_.self);
    return self != nullptr && self->other_addresses.size() > 1;
  };
  if (std::ranges::any_of(context_.roster->chain(), has_third_site)) return false;
  const auto says_so = [&](MemberId peer) {
    return notes_.of(peer).is_standby_clear && notes_.of(peer).echo.epoch == epoch;
  };
  const std::vector<MemberId>& witnesses =
      context_.other_voters.empty() ? context_.peers : context_.other_voters;
  return std::cmp_greater_equal(std::ranges::count_if(witnesses, says_so), beyond_liars());
}

std::size_t Standbys::beyond_liars() const {
  return quorum::hostile_max(context_.roster->voters().size()) + 1;
}

}  // namespace tallyrun::custody
