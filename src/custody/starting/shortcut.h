// Spares a node with an empty log the wait for its whole history.
//
// It asks the voters for recent checkpoints of its own stream that are committed. If a weak quorum names the
// same, the log goes on from there, and the start needs only what follows. The blocks before are a hole,
// which the mender fills from its end backwards. Until then the node leads its stream, but neither votes on
// it nor counts as caught up. See journal/a-long-log.md.
#pragma once

#include "custody/delivering/replicator.h"
#include "custody/keeping/keeper.h"
#include "custody/talking/downloads.h"
#include "custody/talking/roster_agreement.h"
#include "custody/trimming/floors.h"

namespace tallyrun::custody {

class Shortcut {
 public:
  // With the origin log: the checkpoint, for as long as there may be a hole before it.
  static constexpr std::string_view kRecord = "foothold";

  Shortcut(const Context& context, Outbox& outbox, Random& random, const Keeper& keeper,
           const RosterAgreement& agreement, Downloads& downloads, const Floors& floors, const Feed& feed,
           Replicator& replicator);

  // Called by a start that has blocks to fetch. False while it should not begin with the oldest.
  [[nodiscard]] bool lets_fetch(Instant now);
  void on_reply(MemberId voter, const FootholdReply& reply);
  void on_fetched(ByteView document);
  void tick();

  // The log has a hole, or is about to.
  bool is_underway() const { return stored_.tip.height > 0; }
  // The checkpoint that the log has skipped to, while it lacks blocks before that. Otherwise null.
  const ledger::Checkpoint* taken() const;
  // That is its hole, and no attempt to fetch it has failed. So it is no news for the operator.
  bool is_filling(const store::Damage& hole) const;
  // Of those blocks, as of the last tick.
  std::uint64_t bytes_missing() const { return bytes_missing_; }

 private:
  store::Extent log() const { return context_.archive.extent(context_.self); }
  bool is_possible() const;
  bool is_worthwhile(const ledger::Tip& tip) const;
  std::vector<MemberId> who_names(const ledger::Tip& tip) const;
  bool is_vouched_for(const ledger::Tip& tip) const {
    return who_names(tip).size() >= context_.roster->weak_quorum();
  }
  std::optional<ledger::Tip> best_offer(std::size_t voters_min) const;
  bool awaits_floor() const;
  void ask(Instant now);
  bool is_worth_waiting(Instant now) const;
  void fetch_best(Instant now);
  void take(const ledger::Checkpoint& checkpoint, Instant now);
  void store(ledger::Checkpoint checkpoint);

  const Context& context_;
  Outbox& outbox_;
  Random& random_;
  const Keeper& keeper_;
  const RosterAgreement& agreement_;
  Downloads& downloads_;
  const Floors& floors_;
  const Feed& feed_;
  Replicator& replicator_;
  ledger::Checkpoint stored_;                  // at height zero if there is none
  std::optional<ledger::Checkpoint> fetched_;  // and checked
  std::map<MemberId, FootholdReply> replies_;  // by voter
  std::map<MemberId, Instant> asked_at_;       // likewise
  Instant began_at_ = kNever;
  std::uint64_t bytes_missing_ = 0;
  bool is_busy_ = false;  // with a job
};

}  // namespace tallyrun::custody
