#pragma once

#include "custody/trimming/ages.h"
#include "custody/trimming/consumers.h"
#include "custody/trimming/floors.h"
#include "custody/trimming/spread.h"
#include "quorum/collector.h"

namespace tallyrun::custody {

// Makes the checkpoints of this node's own stream. It proposes one at a time, and collects a weak quorum of
// signatures for it. A certified one becomes the floor once every member has released it. Until then nobody
// else gets its signatures.
//
// A proposal is usually a waypoint: a checkpoint that was noted when the stream ended there. But a member
// whose disk is full cannot get to the next one before something is trimmed. So a proposal that somebody does
// not reach gives way to the point that all have passed, whose checkpoint is made by a walk from the floor.
class Checkpointer {
 public:
  Checkpointer(const Context& context, Random& random, Kept<&Memory::waypoints> memory, const Saver& saver,
               const Spread& spread, const Consumers& consumers, const Ages& ages, const Releases& releases,
               Keepers& keepers, Floors& floors)
      : context_{context},
        random_{random},
        memory_{memory},
        saver_{saver},
        spread_{spread},
        consumers_{consumers},
        ages_{ages},
        releases_{releases},
        keepers_{keepers},
        floors_{floors} {}

  // Only in service.
  void tick(Instant now);
  // Its waypoints may be of blocks that it no longer has.
  void on_recovered(Instant now);
  void on_signed(MemberId voter, const Keeping::Signed& word, Instant now);

  // Null if there is none.
  const ledger::Checkpoint* proposal() const { return proposal_ ? &proposal_->checkpoint : nullptr; }

 private:
  struct Proposal {
    ledger::Checkpoint checkpoint;
    quorum::Collector signatures;
    Instant made_at;
  };

  std::uint64_t certified_height() const { return certified_.empty() ? 0 : certified_.rbegin()->first; }
  void add_waypoint(std::vector<ledger::Checkpoint>& waypoints, Instant now);
  void shorten_replay(WaypointMemory& memory, Instant now);
  ledger::Sequence passed() const;
  void propose_waypoint(const std::vector<ledger::Checkpoint>& waypoints, Instant now);
  void step_back(Instant now);
  Duration patience() const;
  void propose_by_walk(ledger::Sequence goal, Instant now);
  void propose(ledger::Checkpoint checkpoint, Instant now);
  void raise_floor(Instant now);
  void follow_roster();

  const Context& context_;
  Random& random_;
  Kept<&Memory::waypoints> memory_;
  const Saver& saver_;
  const Spread& spread_;
  const Consumers& consumers_;
  const Ages& ages_;
  const Releases& releases_;
  Keepers& keepers_;
  Floors& floors_;
  std::optional<Proposal> proposal_;
  std::map<std::uint64_t, ledger::Floor> certified_;  // by height
  std::shared_ptr<const ledger::Roster> checked_under_;
  std::optional<Instant> added_at_;
  std::optional<std::pair<ledger::Checkpoint, Instant>> next_replay_from_;
  Instant out_of_reach_since_ = kNever;  // the proposal
  Instant walk_at_ = kLongAgo;           // at the earliest; never during a walk
  ledger::Sequence walked_to_ = 0;       // the goal of the last walk, if that found no block to take
  int recoveries_ = 0;
};

}  // namespace tallyrun::custody
