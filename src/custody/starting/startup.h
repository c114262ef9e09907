#pragma once

#include "custody/checking/fork_detector.h"
#include "custody/saving/saver.h"
#include "custody/starting/canvass.h"
#include "custody/starting/continuity.h"
#include "custody/starting/evidence.h"
#include "custody/starting/replay.h"
#include "custody/starting/survey.h"

namespace tallyrun::custody {

// What a start is waiting for, in words for the operator.
struct Hindrance {
  std::string text;
  std::vector<MemberId> members;
};

// Finds out where this node's stream ends, which its own disk cannot say.
//
// It claims a new incarnation, and peers answer with what they know. If the continuity shows that the disk is
// the last, an intact majority is enough; otherwise it hears every member. If one shows something newer than
// the disk, the node is recovering, and fetches the longest tail. Then it rebuilds the retry state, has
// a recovery's cutoff countersigned, and settles. Evidence that comes later, but before the first save, makes
// it begin again.
class Startup {
 public:
  // What a start has found out about its disk.
  enum class Verdict {
    kLast,      // by the continuity
    kWaived,    // the last, by the operator's word
    kUnproven,  // nobody has shown anything newer
    kOld,       // or empty
  };
  // What it changes in the memory is stored together with the end of the start.
  using OnSettling = std::function<void(Verdict verdict, Instant now)>;

  Startup(const Context& context, Outbox& outbox, Random& random, Kept<&Memory::own> memory,
          Continuity& continuity, const Saver& saver, Replicator& replicator, Fences& fences,
          const Floors& floors, ForkDetector& fork_detector, CutoffBook& cutoffs, RetryState& retries,
          OnSettling on_settling)
      : context_{context},
        outbox_{outbox},
        random_{random},
        memory_{memory},
        continuity_{continuity},
        saver_{saver},
        replicator_{replicator},
        fences_{fences},
        floors_{floors},
        fork_detector_{fork_detector},
        cutoffs_{cutoffs},
        on_settling_{std::move(on_settling)},
        replay_{context, retries} {}

  void begin(Instant now);
  void on_note(MemberId peer, const Note& note, Instant now);
  // A peer shows this as a block of this node's.
  void on_seal(MemberId peer, const ledger::Seal& shown, Instant now);
  void on_countersignature(MemberId peer, const Countersignature& countersignature) {
    canvass_.on_countersignature(peer, countersignature);
  }
  // It has gone on without that block, if it lies beyond the log. The two seals need not prove that to
  // others.
  std::optional<Fork> fork_shown_by(const ledger::Seal& shown) const;
  // True if the node has given up its own block, `fork.one`, for the other.
  [[nodiscard]] bool yields(const Fork& fork, Instant now);
  // A waiver is the operator's word that the disk is the last. It is refused where the node knows better, or
  // where a mistake could replace a batch that a majority holds.
  absl::Status check_waiver(const std::vector<MemberId>& members) const;
  // A member that is absent counts again if it turns up; after its second waiver, only if it brings proof.
  // One that is present, or is waived a third time, is disbelieved for good. The node itself stands for a
  // past that nobody remembers.
  void waive(MemberId peer, Instant now);
  // The operator may have meant a member that was absent, and does not know that it is back. True only once
  // for each member, so that none escapes a waiver by coming and going.
  [[nodiscard]] bool objects_to_waiver(MemberId peer, Instant now);
  // Once it has settled.
  std::uint64_t raise_counter(Instant now) { return ++memory_.change(now).counter; }
  // A clean stop, once nothing is being saved. The start goes no further, and the counter rises for the last
  // time.
  void stop(Instant now);
  bool is_stopped() const { return stopped_; }
  void poll(Instant now);
  Instant next_deadline() const { return phase_ == Phase::kSurveying && !stopped_ ? survey_at_ : kNever; }

  // Nothing until the incarnation is stored.
  std::optional<Claim> claim() const;
  ledger::Incarnation incarnation() const { return memory_.latest().incarnation; }
  bool settled() const { return phase_ == Phase::kSettled; }
  // In this start or an earlier one. Over half of its elders then knew of it.
  bool has_ever_settled() const { return memory_.latest().counter > 0 || evidence_.counter() > 0; }
  // The retry state covers the whole log. This needs no peer.
  bool has_read_log() const { return replay_.has_reached(end().offset); }
  // An old disk may end in blocks that were replaced since, so no more than this is handed to others.
  Offset vouches_until() const { return settled() ? UINT64_MAX : vouched_; }
  // While it waits: how far the log is known to have reached a peer's disk, from an earlier run or by the
  // word of a member who vouches for this disk. Zero if it is not.
  ledger::Sequence shared() const { return held_; }
  // Of the last block that it has adopted.
  const ledger::Seal& seal() const { return replay_.seal(); }
  bool awaits(MemberId peer) const { return phase_ == Phase::kSurveying && !survey_.has_heard(peer); }
  // Each member has answered this start, or is waived, and none has a newer roster.
  bool has_heard_everybody(Instant now) const;
  Hindrance hindrance(Instant now) const;

 private:
  enum class Phase { kSurveying, kStoring, kSettled };
  struct Presence {
    Instant since = kLongAgo, heard_at = kLongAgo;
    bool was_asked_about = false;  // the operator has waived it, or tried to
    int waivers = 0;
  };

  bool recovering() const { return memory_.latest().recovering; }
  bool needs_everybody(const Survey::Tally& tally) const;
  bool has_no_past() const;
  bool needs_cutoff() const;
  std::string_view advice_on_waivers(const std::vector<MemberId>& silent) const;
  bool may_doubt() const;
  bool listens_to(MemberId peer) const;
  bool is_of_this_process(const Attestation& kept) const;
  bool is_reverted(const Attestation& kept) const;
  void end_waiver(MemberId peer, const Note& note, Instant now);
  void end_waivers();
  void on_evidence(MemberId peer, Instant now);
  void doubt(std::string_view why, Instant now);
  void bid_above(ledger::Incarnation known, Instant now);
  void survey(Instant now);
  Offset held_by_peers(const Survey::Tally& tally) const;
  void fetch_own_stream(Offset until, Instant now);
  bool stands_on_floor() const;
  const ledger::Checkpoint& replay_from() const;
  void inquire(const Survey::Tally& tally, Instant now);
  void confirm(const Survey::Tally& tally);
  bool has_roster_spread(const Survey::Tally& tally, Instant now);
  void settle(const Survey::Tally& tally, Instant now);
  const ledger::Checkpoint& floor() const { return floors_.known(context_.self).checkpoint; }
  ledger::Tip end() const { return context_.archive.extent(context_.self).end; }

  const Context& context_;
  Outbox& outbox_;
  Random& random_;
  Kept<&Memory::own> memory_;
  Continuity& continuity_;
  const Saver& saver_;
  Replicator& replicator_;
  Fences& fences_;
  const Floors& floors_;
  ForkDetector& fork_detector_;
  CutoffBook& cutoffs_;
  const OnSettling on_settling_;
  Replay replay_;
  Survey survey_{context_};
  Canvass canvass_{context_, cutoffs_};
  Evidence evidence_{context_, memory_.latest()};
  const bool follows_failed_start_ = incarnation() != continuity_.run();
  ledger::Sequence held_ = 0;
  MemberMap<Presence> presences_;
  std::set<ledger::Incarnation> bids_;
  std::set<MemberId> overruled_;
  std::set<MemberId> late_witnesses_;  // each may make the node begin again only once
  Phase phase_ = Phase::kSurveying;
  ledger::Incarnation run_ = 0;                // before the present one
  std::vector<ledger::Incarnation> attempts_;  // between the two
  Offset adopted_ = 0, vouched_ = 0;
  std::uint64_t first_counter_ = 0;  // of this run
  std::uint64_t floor_seen_ = 0;
  Instant began_at_, survey_at_, inquire_at_;
  std::optional<Instant> spreading_until_;
  std::optional<Landmark> confirmed_floor_;
  bool is_remembered_ = false;  // some member has said that its memory of this node is intact
  bool was_misled_ = false;     // it has adopted blocks that a member named, and nobody supplied
  bool stopped_ = false;
  bool confirming_ = false;
  std::optional<ledger::Incarnation> yielded_;  // which had written the blocks that it gave up
};

}  // namespace tallyrun::custody
