#pragma once

#include <set>

#include "custody/talking/downloads.h"
#include "custody/talking/roster_agreement.h"
#include "custody/trimming/elders_word.h"

namespace tallyrun::custody {

// Fetches a floor from whoever names a higher one, and checks it against the present voters. After a change
// of roster a copy may have too few signatures that count. Its holders then make up for that with their own,
// which each collects at once, before any of them can be lost.
class FloorFetcher {
 public:
  FloorFetcher(const Context& context, Outbox& outbox, Downloads& downloads, const RosterAgreement& agreement,
               Floors& floors, EldersWord& elders_word)
      : context_{context},
        outbox_{outbox},
        downloads_{downloads},
        agreement_{agreement},
        floors_{floors},
        elders_word_{elders_word} {}

  void on_heard_of(MemberId origin, std::uint64_t height, MemberId holder, Instant now);
  void on_fetched(MemberId holder, MemberId origin, ByteView document);
  void follow_roster();
  void tick(Instant now);

  // Whether the highest floor that this node has lately seen does not count. Other members should be asked.
  bool is_unproven(MemberId origin) const { return unproven_.contains(origin); }
  // The same, if that is a floor which it has never seen proven.
  bool awaits_proof(MemberId origin) const {
    return is_unproven(origin) && unproven_.at(origin).shown.height > floors_.height(origin);
  }
  // The highest that a member has named, and that is not fetched while the roster is in doubt. Or zero.
  std::uint64_t height_put_off(MemberId origin) const { return put_off_.of(origin); }

 private:
  struct Checked {
    ledger::Floor floor;
    bool binds_origin = false;  // that has signed it, or is a member and can still object
  };
  struct Countersignature {
    ledger::Digest of{};
    ledger::Signature signature{};
  };
  struct Unproven {
    std::map<MemberId, Countersignature> countersignatures;  // by holder
    ledger::Tip shown;                                       // the highest
    bool is_held = false;                                    // this node's own copy is among them
    bool is_shown = false;                                   // again, within this lease
    std::optional<ledger::Tip> end_before;                   // of this node's copy, a lease ago
  };

  void check(MemberId holder, ledger::Floor floor);
  void on_checked(MemberId holder, Checked checked, Instant now);

  const Context& context_;
  Outbox& outbox_;
  Downloads& downloads_;
  const RosterAgreement& agreement_;
  Floors& floors_;
  EldersWord& elders_word_;
  std::map<MemberId, std::set<MemberId>> asked_;  // by origin: who has sent a copy within this lease
  std::map<MemberId, Unproven> unproven_;         // by origin
  MemberMap<std::uint64_t> put_off_;              // by origin
  Instant ask_again_at_ = kLongAgo;
};

}  // namespace tallyrun::custody
