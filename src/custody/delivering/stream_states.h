#pragma once

#include "base/member_map.h"
#include "custody/state/context.h"
#include "ledger/checkpoint.h"

namespace tallyrun::custody {

// The state of each stream at its end, against which the next block is judged.
//
// It follows from a floor and the blocks after it. That can be hours of traffic, and a walk crosses a block
// of which no copy is intact only by a guess. So a snapshot is stored about every second in which a stream
// has grown, and at a stop.
class StreamStates {
 public:
  using FloorOf = std::function<ledger::Checkpoint(MemberId origin)>;
  using OnRebuilt = std::function<void(MemberId origin, Instant now)>;

  // A stream goes on with a valid block, which ends at that tip.
  using OnBlock = std::function<void(MemberId origin, const ledger::Tip& tip)>;

  StreamStates(const Context& context, FloorOf floor_of, OnRebuilt on_rebuilt, OnBlock on_block);

  // Whether it has the state at `end`, where the stored stream ends or is about to. If not, it begins to
  // rebuild it. Damage holds that up until it is mended.
  bool prepare(MemberId origin, const ledger::Tip& end);
  // Judges the block after a prepared end. The state then stands at `tip`, or is gone if there is a flaw.
  ledger::BlockFlaw advance(const ledger::HashedBlock& block, const ledger::Tip& tip);
  // Null unless it is prepared for that end.
  const ledger::StreamState* state_at(MemberId origin, const ledger::Tip& end) const;
  // Likewise. It reads nothing, so damage does not matter.
  std::optional<ledger::Checkpoint> checkpoint_at(MemberId origin, const ledger::Tip& end) const;
  // It cannot rebuild that state, since no checkpoint that it knows lies on the copy.
  bool lacks_base(MemberId origin) const;
  void tick(Instant now);
  // Stores the last snapshots.
  void stop();
  bool is_stored() const { return writes_ == 0; }

 private:
  struct Stream {
    std::optional<ledger::Tip> end;
    std::optional<ledger::StreamState> state;  // at `end`; nothing while it is being rebuilt
    ledger::Seal seal;                         // of the block before `end`, if there is a state
    bool replaying = false, found_no_base = false;
    // The oldest first. One is of use after a crash only if the blocks before it are on the disk, so it stays
    // until that holds for a later one.
    std::vector<ledger::Checkpoint> snapshots;
  };

  std::vector<ledger::Checkpoint> bases_of(MemberId origin) const;
  void rebuild(MemberId origin, std::vector<ledger::Checkpoint> bases);
  [[nodiscard]] bool take_snapshot(MemberId origin, Stream& stream);
  std::size_t store_snapshots();

  const Context& context_;
  FloorOf floor_of_;
  OnRebuilt on_rebuilt_;
  OnBlock on_block_;
  MemberMap<Stream> streams_;
  Instant snapshot_at_ = kLongAgo;
  int writes_ = 0;  // in progress
  bool is_unstored_ = false, is_stopped_ = false;
};

}  // namespace tallyrun::custody
