// The vote on one entry of the roster log. A stream has its origin for a leader, but anybody may bring a
// roster, so this takes two phases, as in PBFT and Tendermint:
//
//   1. In each round a voter prevotes for at most one motion.
//   2. A quorum's prevotes lock that motion. A voter that has the lock while still in its round precommits.
//   3. A quorum's precommits of one round commit it.
//
// A voter gives up a locked motion only for one with a later lock. So after a commit no other can be locked.
// The first round has no leader, since a rival is rare. In later ones the voters take turns to choose.
#pragma once

#include <functional>

#include "base/time.h"
#include "quorum/ballot_state.h"
#include "quorum/joint.h"

namespace tallyrun::quorum {

class Ballot {
 public:
  struct Host {
    std::function<std::optional<ledger::Signature>(const ledger::Digest&)> sign;
    std::function<bool(MemberId, const ledger::Digest&, const ledger::Signature&)> verify;
    // Its voter has not started again, and this node knows the starts that it knew.
    std::function<bool(MemberId voter, const BallotWord&)> stands;
    // Asked before each prevote for a motion that has no lock. It is backed if every quorum has a voter that
    // has prevoted for it.
    std::function<bool(const Motion&, bool is_backed)> approves;
  };
  struct Conditions {
    bool is_current = false;  // the node has caught up since its start
    bool is_stored = false;   // its disk has state()
    Duration exchange{};      // for a question and its answer
    Duration lease{};
  };

  // The configuration may change, as when a handover ends.
  Ballot(MemberId self, const ledger::Slot& slot, const JointConfiguration& configuration, BallotState state,
         Host host);

  const BallotState& state() const { return state_; }
  // Only then has it anything to say.
  bool is_underway() const { return state_.motion || state_.round > 1; }
  BallotWord word(const Conditions& conditions);

  void on_word(MemberId peer, BallotWord word, Instant now);
  // The peers whose motions it would take.
  std::vector<MemberId> sources(bool is_current) const;
  // From such a peer, or from this node. It must be sound, and its lock too. False if it is not wanted.
  bool take(MemberId source, Motion motion, bool is_current);
  // For a node that may have forgotten its votes. True once it can contradict none that this voter has shared
  // in.
  [[nodiscard]] bool catch_up(const BallotProgress& progress);

  // The commit of state().motion, once there is one.
  [[nodiscard]] std::optional<ledger::Endorsement> poll(const Conditions& conditions, Instant now);

 private:
  struct Heard {
    BallotWord word;
    Instant at;
  };

  MemberId leader() const;
  // Null unless it is of the present round.
  const BallotWord* word_of(MemberId voter) const;
  bool has_prevoted_for(MemberId voter, const ledger::Digest& motion) const;
  bool may_prevote_for(const Motion& motion) const;
  bool wants(MemberId source, const Motion::Summary& motion, bool is_current) const;
  std::optional<ledger::Endorsement> count(ledger::Phase phase) const;
  Round round_reached_by(std::size_t count, const VoterSet& set) const;
  void enter(Round round);
  void follow_rounds(const Conditions& conditions, Instant now);
  void prevote(const Conditions& conditions, Instant now);

  const MemberId self_;
  const ledger::Slot slot_;
  const JointConfiguration& configuration_;
  const Host host_;
  BallotState state_;
  std::map<MemberId, Heard> heard_;  // this node too
  std::optional<Instant> began_at_;  // when a quorum had come to the present round, with a motion
};

}  // namespace tallyrun::quorum
