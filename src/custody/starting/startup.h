#pragma once

#include "custody/checking/fork_detector.h"
#include "custody/starting/hindrance.h"
#include "custody/starting/plausibility.h"
#include "custody/starting/replay.h"

namespace tallyrun::custody {

// Finds out where this node's stream ends, which its own disk cannot say.
//
// It claims a new incarnation, and peers answer with what they know. If an intact majority knows nothing
// newer than the disk, the start is ordinary. Otherwise the node is recovering: it hears every member and
// fetches the longest tail. Then it rebuilds the retry state, and settles.
class Startup {
 public:
  Startup(Context& context, Keeper& keeper, Replicator& replicator, Checkpoints& checkpoints,
          Consumers& consumers, ForkDetector& fork_detector, RetryState& retries);

  // Also for a second time, provided that nothing has been saved since the first.
  void begin(Instant now);
  void on_note(MemberId peer, const Note& note, Instant now);
  // A peer holds another block than this node does. True if the node's own has been given up for it.
  [[nodiscard]] bool yield_to_peers(Instant now);
  // A member that is absent counts again if it turns up. One that is present is disbelieved for good.
  void waive(MemberId peer, Instant now);
  void poll(Instant now);
  Instant next_deadline() const;

  // Nothing until the incarnation is stored.
  std::optional<Claim> claim() const;
  ledger::Incarnation incarnation() const { return keeper_.latest().incarnation; }
  bool settled() const { return phase_ == Phase::kSettled; }
  // Of the last block that it has adopted.
  const ledger::Seal& seal() const { return replay_.seal(); }
  bool awaits(MemberId peer) const { return phase_ == Phase::kSurveying && !survey_.has_heard(peer); }
  bool ignores(MemberId peer) const { return overruled_.contains(peer); }
  Hindrance hindrance(Instant now) const;

 private:
  enum class Phase { kSurveying, kStoring, kSettled };
  // An honest member knows of one higher incarnation, and is content once that is outbid.
  static constexpr int kOutbidsHonestMax = 3;

  void bid_above(ledger::Incarnation known, Instant now);
  bool believes(MemberId peer, const Note& note);
  void distrust(MemberId peer, Instant now);
  void survey(Instant now);
  void fetch_own_stream(Offset until, Instant now);
  bool has_latest_checkpoint(const Survey::Tally& tally) const;
  const ledger::Checkpoint& replay_from() const;
  void confirm(const Survey::Tally& tally, Instant now);
  bool has_heard_enough(const Survey::Tally& tally, Instant now);
  bool has_roster_spread(const Survey::Tally& tally, Instant now);
  void settle(const Survey::Tally& tally, Instant now);
  ledger::Tip end() const { return context_.archive.extent(context_.self).end; }

  Context& context_;
  Keeper& keeper_;
  Replicator& replicator_;
  Checkpoints& checkpoints_;
  Consumers& consumers_;
  ForkDetector& fork_detector_;
  Replay replay_;
  Survey survey_;
  PlausibilityBound plausibility_;
  std::map<MemberId, int> outbids_;
  std::set<MemberId> overruled_;
  std::set<MemberId> accusers_;  // they know more of this node than its disk does
  Phase phase_ = Phase::kSurveying;
  Offset adopted_ = 0;
  Instant began_at_, survey_at_, inquire_at_;
  std::optional<Instant> majority_since_, spreading_until_;
  std::optional<Landmark> confirmed_checkpoint_;
  bool confirming_ = false, yielded_ = false, leapt_ = false;
};

}  // namespace tallyrun::custody
