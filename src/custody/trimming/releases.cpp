#include "custody/trimming/releases.h"

namespace tallyrun::custody {
namespace {

ledger::Sequence sequence_in(const ReleaseMemory& memory, MemberId origin) {
  const auto found = memory.own.find(origin);
  return found == memory.own.end() ? ledger::kFirstSequence : found->second;
}

}  // namespace

void Releases::release(MemberId origin, ledger::Sequence next, Instant now) {
  if (next > sequence_in(memory_.latest(), origin))
    memory_.change(now + context_.periods.background()).own[origin] = next;
}

ledger::Sequence Releases::released(MemberId origin) const {
  return std::max(sequence_in(memory_.stored(), origin), floors_.is_ordered(origin) ? 0 : floor_at(origin));
}

// The governors' floor takes from a consumer only what this node no longer has.
ledger::Sequence Releases::holds_from(MemberId origin) const {
  ledger::Sequence floor = floor_at(origin);
  if (floors_.is_ordered(origin))
    floor = std::min(floor, context_.archive.extent(origin).begin.next_sequence);
  return std::max(sequence_in(memory_.latest(), origin), floor);
}

bool Releases::is_in_doubt(MemberId origin) const {
  return !memory_.latest().beyond_doubt.contains(origin) || memory_.keeper().latest().own.recovering;
}

bool Releases::has_first_disk() const {
  const Memory& memory = memory_.keeper().latest();
  return !memory.own.recovering && memory.ages.recovered_at == Duration{};
}

void Releases::doubt_all(Instant now) {
  memory_.change(now).beyond_doubt.clear();
  named_.clear();
  patient_until_ = kNever;
  can_hold_ = false;
  is_doubt_new_ = true;
}

bool Releases::is_suspended_in(const ledger::Roster& roster) const {
  const ledger::Member* self = roster.find(context_.self);
  return self != nullptr && self->suspended;
}

// It may have missed a whole suspension.
void Releases::follow_roster(Instant now) {
  const std::uint64_t seen = std::exchange(memory_.change(kNever).roster_version, context_.roster->version);
  for (const ledger::Roster* step : context_.roster->chain()) {
    if (step->version > seen && is_suspended_in(*step)) doubt_all(now);
  }
}

void Releases::on_note(MemberId origin, const Note& note) {
  if (is_in_doubt(origin) && note.settled && note.roster_version == context_.roster->version &&
      !is_suspended_in(*context_.roster))
    named_.try_emplace(origin, note.floor);
}

void Releases::tick(Instant now) {
  std::erase_if(named_, [&](const auto& entry) {
    const bool is_reached = floors_.stored(entry.first).checkpoint.tip.height >= entry.second;
    if (is_reached) memory_.change(kNever).beyond_doubt.insert(entry.first);
    return is_reached;
  });
  // On the other disk than the floors, so that it can take them again if it loses its replicas.
  for (const MemberId origin : context_.origins) release(origin, released(origin), now);
  patient_until_ = std::min(patient_until_, now + context_.periods.lease() / 2);
  can_hold_ =
      can_hold_ || now >= patient_until_ || std::ranges::none_of(context_.peers, [&](MemberId origin) {
        return is_in_doubt(origin) && (is_doubt_new_ || context_.carrier.is_live(origin, now));
      });
}

}  // namespace tallyrun::custody
