#pragma once

#include <set>

#include "custody/delivering/replicator.h"
#include "custody/talking/downloads.h"
#include "custody/talking/roster_agreement.h"
#include "custody/trimming/keepers.h"
#include "custody/trimming/releases.h"
#include "custody/trimming/stalls.h"

namespace tallyrun::custody {

// Fetches a floor from whoever names a higher one, and checks it against the present voters. After a change
// of roster a copy may have too few signatures that count. Its holders then make up for that with their own,
// which each collects at once, before any of them can be lost.
//
// The signatures do not prove that every member has released it, so it takes a floor only in these cases:
//
//   - It has released it, and the keepers confirm it.
//   - It lacks blocks below it, and every keeper has taken it.
//   - It may have released it on another disk, or was not asked, and no keeper in touch has what it lacks. A
//     keeper that only says so is passed over after a lease, if a weak quorum has taken it, or if the
//     origin has signed and all who offer those blocks may lie. It must hear more peers than may lie.
//   - It has signed it itself, as its origin.
class FloorFetcher {
 public:
  // Is given the seal of a floor that this node has not released. It may prove a fork.
  using OnStray = std::function<void(const ledger::Seal& seal)>;

  FloorFetcher(const Context& context, Outbox& outbox, Downloads& downloads, const RosterAgreement& agreement,
               const Keeper& keeper, const Replicator& replicator, const Releases& releases, Keepers& keepers,
               Floors& floors, OnStray on_stray)
      : context_{context},
        outbox_{outbox},
        downloads_{downloads},
        agreement_{agreement},
        keeper_{keeper},
        replicator_{replicator},
        releases_{releases},
        keepers_{keepers},
        floors_{floors},
        on_stray_{std::move(on_stray)} {}

  void on_heard_of(MemberId origin, std::uint64_t height, MemberId holder, Instant now);
  void on_fetched(MemberId holder, MemberId origin, ByteView document);
  // The fetching of its stream begins anew, which is no keeper's fault.
  void on_start_of(MemberId origin) { stalls_.forget(origin); }
  void follow_roster();
  void tick(Instant now);

  // Where the highest floor lies that it has checked, and may not take yet. Or zero.
  ledger::Sequence shown(MemberId origin) const;
  // Whether the highest floor that this node has lately seen does not count. Other members should be asked.
  bool is_unproven(MemberId origin) const { return unproven_.contains(origin); }
  // The same, if that is a floor which it has never seen proven.
  bool awaits_proof(MemberId origin) const {
    return is_unproven(origin) && unproven_.at(origin).shown.height > floors_.height(origin);
  }

 private:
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
  void on_checked(MemberId holder, ledger::Floor floor, Instant now);
  bool is_from_before_admission(const ledger::Floor& floor) const;
  void offer(ledger::Floor floor, Instant now);
  bool may_take(const ledger::Floor& floor, Instant now);
  bool is_withheld(const ledger::Checkpoint& floor, std::uint64_t missing_bytes, Instant now);
  void take_best(MemberId origin, Instant now);

  const Context& context_;
  Outbox& outbox_;
  Downloads& downloads_;
  const RosterAgreement& agreement_;
  const Keeper& keeper_;
  const Replicator& replicator_;
  const Releases& releases_;
  Keepers& keepers_;
  Floors& floors_;
  const OnStray on_stray_;
  // By origin and height: the lowest and the highest. So neither a stale nor a premature one blocks the
  // other.
  MemberMap<std::map<std::uint64_t, ledger::Floor>> offered_;
  Stalls stalls_{context_};
  std::map<MemberId, std::set<MemberId>> asked_;  // by origin: who has sent a copy within this lease
  std::map<MemberId, Unproven> unproven_;         // by origin
  Instant ask_again_at_ = kLongAgo;
};

}  // namespace tallyrun::custody
