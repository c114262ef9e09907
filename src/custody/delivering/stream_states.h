#pragma once

#include "base/member_map.h"
#include "custody/state/context.h"
#include "ledger/checkpoint.h"

namespace tallyrun::custody {

// The state of each stream at its end, against which the next block is judged.
//
// It follows from a floor and the blocks after it. That can be hours of traffic, so every few seconds a
// snapshot is stored, and a start reads only what came after. A lost snapshot costs time and nothing else.
class StreamStates {
 public:
  using FloorOf = std::function<ledger::Checkpoint(MemberId origin)>;
  using OnRebuilt = std::function<void(MemberId origin, Instant now)>;

  StreamStates(const Context& context, FloorOf floor_of, OnRebuilt on_rebuilt);

  // Whether it has the state at `end`, where the stored stream ends or is about to. If not, it begins to
  // rebuild it. Damage holds that up until it is mended.
  bool prepare(MemberId origin, const ledger::Tip& end);
  // Judges the block after a prepared end. The state then stands at `tip`, or is gone if there is a flaw.
  ledger::BlockFlaw advance(const ledger::Block& block, const ledger::Tip& tip);
  // Null unless it is prepared for that end.
  const ledger::StreamState* state_at(MemberId origin, const ledger::Tip& end) const;
  void tick(Instant now);

 private:
  struct Snapshot {
    ledger::Tip tip;
    ledger::StreamState state;
  };
  struct Replayed {
    Offset offset = 0;
    ledger::StreamState state;
  };
  struct Stream {
    std::optional<ledger::Tip> end;
    std::optional<ledger::StreamState> state;  // at `end`; nothing while it is being rebuilt
    bool replaying = false;
    // A snapshot is of use after a crash only if the blocks before it are on the disk.
    std::optional<Snapshot> unsynced, synced;
  };

  std::vector<Snapshot> bases_of(MemberId origin) const;
  void rebuild(MemberId origin, std::optional<Replayed> from);
  static std::optional<Replayed> find_base(store::Archive& archive, MemberId origin,
                                           std::vector<Snapshot> bases);
  static std::optional<Replayed> replay(store::Archive& archive, MemberId origin, Replayed from, Offset end);
  void take_snapshots();
  void store_snapshots();

  const Context& context_;
  FloorOf floor_of_;
  OnRebuilt on_rebuilt_;
  MemberMap<Stream> streams_;
  Instant snapshot_at_ = kLongAgo;
  std::uint64_t unstored_bytes_ = 0;  // of all streams, between the stored snapshots and the synced ones
  bool storing_ = false;
};

}  // namespace tallyrun::custody
