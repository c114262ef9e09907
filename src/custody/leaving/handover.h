// A planned removal. Once the roster marks a member as leaving, it saves no more, and no origin counts on its
// copies from then on. When a majority of those who stay holds all that it has saved, and all that it held of
// the other streams at that moment, its notes say that its stream is final. The roster that then removes it
// can end the stream exactly there, so no saved batch is lost, and none that a majority held loses that.
//
// What is not committed may yet become an orphan. So the leaver also stays until all that it held is
// committed or handed back, and until it has saved again its own orphans, of every member in touch. Those of
// its own batches that it has set aside hold it up until the operator has dealt with their files.
//
// Silence does not show that a disk has none of its batches. So it also waits for every disk that may have
// some, unless the governors give that up.
#pragma once

#include "custody/committing/commits.h"
#include "custody/keeping/keeper.h"
#include "custody/orphans/holder.h"
#include "custody/talking/standbys.h"
#include "custody/trimming/ages.h"
#include "custody/trimming/spread.h"

namespace tallyrun::custody {

class Handover {
 public:
  Handover(const Context& context, Outbox& outbox, const Keeper& keeper, const LastNotes& notes,
           const Standbys& standbys, const Ages& ages, const Spread& spread, const Commits& commits,
           const OrphanHolder& orphans)
      : context_{context},
        outbox_{outbox},
        keeper_{keeper},
        notes_{notes},
        standbys_{standbys},
        ages_{ages},
        spread_{spread},
        commits_{commits},
        orphans_{orphans} {}

  // Before any note names that roster.
  void follow_roster();
  void tick();
  void on_query(MemberId peer, const HoldingsQuery& query);
  void on_holdings(MemberId peer, const Holdings& holdings);

  // Whether this node, which saves no more and has saved the batches before `next`, may call that final.
  bool is_done(ledger::Sequence next, Instant now) const;
  // Those who stay, and are not known to hold all that this node hands over.
  std::vector<MemberId> lacking(ledger::Sequence next) const;
  // The origins whose orphans it may hold, itself among them, and the peers that may hold its own.
  std::vector<MemberId> unsettled(Instant now) const;
  // The peers out of touch that may hold its orphans.
  std::vector<MemberId> absent_holders(Instant now) const;
  // A node at its other address may have saved, and has not said that the stream lacks nothing of that.
  bool awaits_other_site() const;
  // Whether that peer has called its stream final, and this node has synced all of it.
  bool holds_all_of(MemberId peer) const;
  // If this node has been removed, and its stream is closed: the batches that it saved beyond the end.
  std::optional<Sequences> beyond_end() const;

 private:
  void ask(MemberId peer);
  Offset held(MemberId origin) const;
  bool is_stopped(MemberId origin) const;
  bool may_hold_orphans_of(MemberId origin) const;
  bool has_told_of_orphans(MemberId peer) const;
  bool may_get_orphans_from(MemberId peer, Instant now) const;

  const Context& context_;
  Outbox& outbox_;
  const Keeper& keeper_;
  const LastNotes& notes_;
  const Standbys& standbys_;
  const Ages& ages_;
  const Spread& spread_;
  const Commits& commits_;
  const OrphanHolder& orphans_;
  std::vector<Offset> estate_;        // by origin: what this node had synced when it got the roster
  MemberMap<std::size_t> inherited_;  // by peer: how many streams of that it holds, from the first on
};

}  // namespace tallyrun::custody
