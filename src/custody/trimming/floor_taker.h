#pragma once

#include "custody/trimming/ages.h"
#include "custody/trimming/consumers.h"
#include "custody/trimming/floor_tally.h"
#include "custody/trimming/peer_copies.h"

namespace tallyrun::custody {

// Chooses the checkpoint at which each copy is to begin, at or below what a weak quorum's floors have
// reached.
//
// Usually that is one of the node's own, as far as its consumers and its retention allow. A copy that ends
// too soon, is damaged or is of another history takes a peer's. Its seal proves neither its offset nor its
// sequence, so a weak quorum must have named its very tip.
class FloorTaker {
 public:
  // Is given the seal of a floor that may not lie on this node's chain. It may prove a fork.
  using OnStray = std::function<void(const ledger::Seal& seal)>;

  FloorTaker(const Context& context, Outbox& outbox, Random& random, Downloads& downloads, const Ages& ages,
             const Consumers& consumers, const Announcements& announcements, const FloorTally& tally,
             Lists& lists, Checkpoints& checkpoints, Floors& floors, PeerCopies& copies, OnStray on_stray)
      : context_{context},
        outbox_{outbox},
        random_{random},
        downloads_{downloads},
        ages_{ages},
        consumers_{consumers},
        announcements_{announcements},
        tally_{tally},
        lists_{lists},
        checkpoints_{checkpoints},
        floors_{floors},
        copies_{copies},
        on_stray_{std::move(on_stray)} {}

  void on_request(MemberId peer, const FragmentRequest& request, Instant now);
  void on_fetched(MemberId origin, ByteView document, Instant now);
  void tick(Instant now);

  // A voter names a floor beyond this node's copy, and too few agree.
  bool awaits_proof(MemberId origin) const { return unproven_.contains(origin); }
  bool awaits_proof() const { return !unproven_.empty(); }

 private:
  // The floors had reached `height` with that change of the lists.
  struct Storing {
    std::uint64_t height = 0;
    Lists::Serial change = 0;
    std::uint64_t stored = 0;  // the last such height whose lists are written
  };
  struct Unproven {
    ledger::Tip end;  // of the copy
    Instant since;
  };

  bool is_outdone() const;
  void fetch_floors_of(MemberId voter, Instant now);
  std::uint64_t reached_on_disk(MemberId origin);
  void take_own(MemberId origin, Instant now);
  void seek_anothers(MemberId origin, Instant now);
  bool is_proven(MemberId origin, const ledger::Tip& tip, std::span<const MemberId> voters,
                 Instant now) const;
  bool is_vouched_by_elders(MemberId origin, const ledger::Tip& tip, std::span<const MemberId> voters,
                            Instant now) const;
  void await_proof(MemberId origin, std::span<const MemberId> voters, Instant now);

  const Context& context_;
  Outbox& outbox_;
  Random& random_;
  Downloads& downloads_;
  const Ages& ages_;
  const Consumers& consumers_;
  const Announcements& announcements_;
  const FloorTally& tally_;
  Lists& lists_;
  Checkpoints& checkpoints_;
  Floors& floors_;
  PeerCopies& copies_;
  const OnStray on_stray_;
  MemberMap<Storing> storing_;             // by origin
  std::map<MemberId, Unproven> unproven_;  // by origin
  std::size_t turn_ = 0;                   // among the voters
  std::int64_t askings_ = 0;
  Instant ask_at_ = kLongAgo, outdone_since_ = kNever;
};

}  // namespace tallyrun::custody
