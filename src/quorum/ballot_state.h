// What a node keeps and says of the vote on the roster log's next entry. ballot.h has the rules.
#pragma once

#include "ledger/roster_log.h"
#include "quorum/chain.h"
#include "quorum/change_log.h"

namespace tallyrun::quorum {

// From one on. Zero is none.
using Round = std::uint64_t;

// An entry that is up for the vote.
struct Motion {
  // Enough to tell whether it is worth fetching.
  struct Summary {
    ledger::Digest digest{};
    bool is_roster = false;
    Round lock = 0;

    bool operator==(const Summary&) const = default;
  };

  ledger::Digest digest{};
  bool is_roster = false;                   // or else a decision
  Bytes text;                               // of a roster, its step
  std::optional<ledger::Endorsement> lock;  // a quorum's prevotes

  Summary summary() const { return {digest, is_roster, lock ? lock->round : 0}; }
  bool operator==(const Motion&) const = default;
};

// How far a voter has come. One that may have forgotten its own votes must come as far.
struct BallotProgress {
  ledger::LogPosition position;
  Round prevoted = 0, lock = 0;

  bool operator==(const BallotProgress&) const = default;
};

// What must outlive a start.
struct BallotState {
  ledger::LogPosition position;  // of the last entry
  Round round = 0;
  std::optional<ledger::Digest> prevote;  // in that round; blank for an abstention
  std::optional<Motion> motion;

  Round lock() const { return motion ? motion->summary().lock : 0; }
  BallotProgress progress() const { return {position, prevote || round == 0 ? round : round - 1, lock()}; }
  bool operator==(const BallotState&) const = default;
};

// To every voter, while a vote is under way. It states and never asks, so losing or repeating one is
// harmless.
struct BallotWord {
  ledger::LogPosition position;
  Round round = 0;
  std::optional<Motion::Summary> motion;
  std::optional<ledger::Signature> prevote, precommit;  // for that motion, in that round
  Epoch epoch = 0;                                      // the sender's
  ChangeLog::Serial last_start = 0;                     // in its crash vector

  bool operator==(const BallotWord&) const = default;
};

}  // namespace tallyrun::quorum
