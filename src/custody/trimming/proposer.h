#pragma once

#include "custody/trimming/ages.h"
#include "custody/trimming/consumers.h"
#include "custody/trimming/floors.h"
#include "custody/trimming/spread.h"

namespace tallyrun::custody {

// Proposes the floors of this node's own stream, one at a time, and collects the voters' signatures.
//
// A proposal is usually a waypoint: a checkpoint that was noted when the stream ended there. But a member
// whose disk is full cannot get to the next one before something is trimmed. So a proposal that somebody does
// not reach gives way to the point that all have passed, whose checkpoint is made by a walk from the floor.
class Proposer {
 public:
  Proposer(const Context& context, Random& random, Kept<&Memory::waypoints> memory, const Saver& saver,
           const Spread& spread, const Consumers& consumers, const Ages& ages, Floors& floors)
      : context_{context},
        random_{random},
        memory_{memory},
        saver_{saver},
        spread_{spread},
        consumers_{consumers},
        ages_{ages},
        floors_{floors} {}

  // Only in service.
  void tick(Instant now);
  // Its waypoints may be of blocks that it no longer has.
  void on_recovered(Instant now);
  void on_endorsement(MemberId voter, const Endorsement& endorsement, Instant now);

  // Null if there is none.
  const ledger::Checkpoint* proposal() const { return proposal_ ? &proposal_->checkpoint : nullptr; }

 private:
  void add_waypoint(std::vector<ledger::Checkpoint>& waypoints, Instant now);
  void shorten_replay(WaypointMemory& memory, Instant now);
  ledger::Sequence passed_by_all() const;
  void propose_waypoint(const std::vector<ledger::Checkpoint>& waypoints, Instant now);
  void step_back(Instant now);
  Duration patience() const;
  void propose_by_walk(ledger::Sequence goal, Instant now);
  void walk_on(ledger::Checkpoint from, ledger::Sequence goal);
  void follow_roster();

  const Context& context_;
  Random& random_;
  Kept<&Memory::waypoints> memory_;
  const Saver& saver_;
  const Spread& spread_;
  const Consumers& consumers_;
  const Ages& ages_;
  Floors& floors_;
  std::optional<ledger::Floor> proposal_;  // with the signatures so far
  ledger::Digest agreed_{};                // the last proposal that this node has endorsed
  std::shared_ptr<const ledger::Roster> checked_under_;
  std::optional<Instant> added_at_;
  std::optional<std::pair<ledger::Checkpoint, Instant>> next_replay_from_;
  Instant out_of_reach_since_ = kNever;  // the proposal
  Instant walk_at_ = kLongAgo;           // at the earliest; never during a walk
  ledger::Sequence walked_to_ = 0;       // the goal of the last walk, if that found no block to take
  int recoveries_ = 0;
};

}  // namespace tallyrun::custody
