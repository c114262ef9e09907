#pragma once

#include "custody/keeping/keeper.h"
#include "custody/trimming/floor_tally.h"

namespace tallyrun::custody {

// The roster from which on it has been awaited without a break; zero if that is the first.
std::uint64_t admission_of(const ledger::Roster& roster, MemberId member);

// Below which batches this node grants its consumers no hold, since its watermarks may go there.
//
// A signature outlasts the disk that made it. So an announcement is first published in a list, an attestation
// then names that list, and only when a quorum has stored the attestation may a watermark follow. A node that
// has lost its disk thereby learns which list it must fetch back.
//
// Voters that have not heard of a newcomer, or of a member's reinstatement, may sign floors without it. They
// can use only watermarks from before that roster, so it announces as much as a voter had when it got the
// roster.
class Announcements {
 public:
  Announcements(const Context& context, Kept<&Memory::announcements> memory, const LastNotes& notes,
                Lists& lists, const Floors& floors, const FloorTally& tally)
      : context_{context}, memory_{memory}, notes_{notes}, lists_{lists}, floors_{floors}, tally_{tally} {}

  // Only once the node knows its consumers. `has_caught_up`: it has all that was committed before its start.
  void tick(bool has_caught_up, Instant now);

  // The first batch that the others still keep for a consumer of this node.
  ledger::Sequence holds_from(MemberId origin) const;
  // False while it cannot tell that yet.
  bool can_hold() const {
    return (is_known() && !awaits_floors_) || context_.roster->find(context_.self) == nullptr;
  }
  bool is_known() const { return !is_lost() && memory_.latest().roster_version >= admitted_in(); }
  ledger::Sequence announced(MemberId origin) const;
  // As much as a newcomer must announce, as far as this node's watermarks are concerned.
  ledger::Sequence announced_at_admission(MemberId origin) const;

  void announce(MemberId origin, ledger::Sequence next);
  // All so far is in that list.
  void on_published(const ledger::ListVersion& version);
  // Nothing more should be announced until a quorum has stored that.
  bool is_pending() const { return pending_.has_value(); }
  // As far as a watermark may go.
  ledger::Sequence confirmed(MemberId origin) const;

  // For the attester.

  const ledger::ListVersion& to_attest() const { return memory_.latest().attested; }
  bool needs_attesting() const { return pending_ && *pending_ <= to_attest(); }
  void on_attested(const ledger::ListVersion& version);
  // The disk is old or empty: the node has attested that list since.
  void on_gone_back(const ledger::ListVersion& attested, Instant now);

 private:
  bool is_lost() const { return memory_.latest().version < memory_.latest().attested; }
  std::uint64_t admitted_in() const;
  void recover(bool has_caught_up, Instant now);
  void follow_voters(Instant now);
  void note_admissions();

  const Context& context_;
  Kept<&Memory::announcements> memory_;
  const LastNotes& notes_;
  Lists& lists_;
  const Floors& floors_;
  const FloorTally& tally_;
  std::optional<ledger::ListVersion> pending_;
  AnnouncementMemory::Sequences published_, confirmed_;
  AnnouncementMemory::Sequences caught_up_to_;  // when it first had, with its list still lost
  Instant waits_since_ = kNever;
  // A floor may have passed this node without its word.
  bool awaits_floors_ = memory_.keeper().latest().own.recovering;
};

}  // namespace tallyrun::custody
