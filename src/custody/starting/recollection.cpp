#include "custody/starting/recollection.h"

#include "quorum/counting.h"

namespace tallyrun::custody {

void Recollection::on_note(MemberId peer, const Note& note, bool is_fresh) {
  if (!note.answer) return;
  Testimony& testimony = testimonies_[peer];
  if (testimony.is_fresh && !is_fresh) return;
  testimony.is_fresh = is_fresh;
  testimony.intact = note.answer->intact;
  if (std::exchange(testimony.kept, note.kept) == note.kept) return;
  testimony.is_believed = !note.kept || believe(*note.kept);
  if (testimony.is_believed || had_rumour_) return;
  has_rumour_ = had_rumour_ = note.kept->counter > on_disk_ && is_signed_by_retired_key(*note.kept);
}

bool Recollection::believe(const Attestation& attestation) {
  if (attestation == of_last_start_) return true;
  if (!attestation.is_signed_by(context_.self, *context_.roster)) return false;
  const auto rank = [](const Attestation& it) { return std::pair{it.incarnation, it.counter}; };
  if (rank(attestation) > rank(of_last_start_)) of_last_start_ = attestation;
  if (attestation.counter > of_highest_counter_.counter) of_highest_counter_ = attestation;
  return true;
}

bool Recollection::is_signed_by_retired_key(const Attestation& attestation) const {
  const ledger::Member* self = context_.roster->find(context_.self);
  return self != nullptr && ledger::verify(self->keys_at(0), attestation.digest(context_.network, self->id),
                                           attestation.signature);
}

std::set<ConsumerTag> Recollection::consumers() const {
  for (const ledger::Roster* roster : rosters_since_attestation()) {
    if (!has_witness_in_every_majority(*roster)) return {kAnyConsumer};
  }
  std::set<ConsumerTag> tags{of_last_start_.consumers.begin(), of_last_start_.consumers.end()};
  tags.insert(of_highest_counter_.consumers.begin(), of_highest_counter_.consumers.end());
  return tags;
}

// Each witness is taken at its word, or a hostile one could cast doubt on a disk that is current. A node that
// was alone has only its disk to go by.
bool Recollection::would_know_of_old_disk() const {
  return std::ranges::all_of(rosters_since_attestation(), [&](const ledger::Roster* roster) {
    return roster->members.size() == 1 || 2 * count_witnesses(*roster) >= roster->members.size();
  });
}

// Whatever was confirmed after the last attestation, was so under its roster or a later one.
std::vector<const ledger::Roster*> Recollection::rosters_since_attestation() const {
  std::vector<const ledger::Roster*> rosters;
  for (const ledger::Roster* roster = context_.roster.get(); roster; roster = roster->parent.roster.get()) {
    if (roster->find(context_.self)) rosters.push_back(roster);
    if (roster->version <= of_last_start_.roster_version) break;
  }
  return rosters;
}

std::size_t Recollection::count_witnesses(const ledger::Roster& roster) const {
  return std::ranges::count_if(testimonies_, [&](const auto& entry) {
    return entry.second.intact && entry.second.is_believed && roster.find(entry.first) != nullptr;
  });
}

// This node is part of each, and is no witness itself. A hostile witness may show an older attestation.
bool Recollection::has_witness_in_every_majority(const ledger::Roster& roster) const {
  const std::size_t members = roster.members.size(), hostile_max = quorum::hostile_max(members);
  return 2 * (members - count_witnesses(roster) + hostile_max) <= members;
}

}  // namespace tallyrun::custody
