#pragma once

#include "custody/keeping/memory.h"
#include "custody/state/context.h"
#include "custody/talking/note.h"

namespace tallyrun::custody {

// Which named consumers a starting node has had, by the attestations that its peers hand back.
//
// A confirmed consumer is in an attestation that some majority has synced, but nobody knows which majority.
// So the list is whole only if every majority that may have confirmed one has more witnesses than may be
// hostile. A witness has answered, has kept its memory, and shows nothing that cannot be verified.
class Recollection {
 public:
  Recollection(const Context& context, const OwnMemory& disk) : context_{context}, on_disk_{disk.counter} {}

  // `is_fresh`: it answers this start. No other note takes back what such a one has said.
  void on_note(MemberId peer, const Note& note, bool is_fresh);
  // With kAnyConsumer, if there may have been others.
  std::set<ConsumerTag> consumers() const;
  // False if all who knew of a later commit than the disk's may have lost their memory, or have left.
  bool would_know_of_old_disk() const;
  // True once, if a retired key says that the disk is old. That proves nothing, but it may be so.
  [[nodiscard]] bool take_rumour() { return std::exchange(has_rumour_, false); }

 private:
  struct Testimony {
    std::optional<Attestation> kept;
    bool is_believed = true, intact = false, is_fresh = false;
  };

  bool believe(const Attestation& attestation);
  bool is_signed_by_retired_key(const Attestation& attestation) const;
  std::vector<const ledger::Roster*> rosters_since_attestation() const;
  std::size_t count_witnesses(const ledger::Roster& roster) const;
  bool has_witness_in_every_majority(const ledger::Roster& roster) const;

  const Context& context_;
  const std::uint64_t on_disk_;  // the counter
  std::map<MemberId, Testimony> testimonies_;
  // They differ if a start has gone on without knowing of an earlier one's last deeds.
  Attestation of_last_start_, of_highest_counter_;
  bool has_rumour_ = false, had_rumour_ = false;
};

}  // namespace tallyrun::custody
