#pragma once

#include "custody/talking/downloads.h"
#include "custody/trimming/floors.h"
#include "custody/trimming/keepers.h"

namespace tallyrun::custody {

// An origin has lost its log, and every copy that is left begins above the floor. It needs a new floor, where
// the longest of them begins. So it fetches that copy's base, and proposes it like any checkpoint.
//
// That succeeds if all have released what is gone, as when full keepers have erased it. Otherwise the keepers
// have lost batches that a member needs, and only the governors may give those up.
class Remnants {
 public:
  Remnants(const Context& context, Outbox& outbox, Downloads& downloads, const LastNotes& notes,
           Keepers& keepers, Floors& floors)
      : context_{context},
        outbox_{outbox},
        downloads_{downloads},
        notes_{notes},
        keepers_{keepers},
        floors_{floors} {}

  void tick(bool is_recovering, Instant now);

  // As the origin.
  void on_base(ByteView document);
  void on_signed(MemberId voter, const Keeping::Signed& word);
  // Null if there is none.
  const ledger::Checkpoint* proposal() const { return proposal_ ? &proposal_->checkpoint : nullptr; }
  // What its recovery waits for, if it is this.
  std::optional<std::string> hindrance() const;

  // As a holder: no member in touch has what lies before this node's base.
  bool is_longest_copy(MemberId origin) const { return longest_.contains(origin); }

 private:
  ledger::Sequence first_missing() const;
  void seek_floor(Instant now);

  const Context& context_;
  Outbox& outbox_;
  Downloads& downloads_;
  const LastNotes& notes_;
  Keepers& keepers_;
  Floors& floors_;
  std::optional<std::pair<MemberId, ledger::Sequence>> remnant_;  // its holder, and its first batch
  ledger::Sequence needed_ = 0;
  Instant advanced_at_, found_at_;
  std::optional<ledger::Floor> proposal_;
  std::set<MemberId> longest_;
};

}  // namespace tallyrun::custody
