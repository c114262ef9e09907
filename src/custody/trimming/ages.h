#pragma once

#include "custody/keeping/keeper.h"

namespace tallyrun::custody {

// How long this node has held each part of the others' streams, by its own clock.
//
// The clock is the node's uptime, summed over all its runs. It is stored together with some sixteen snapshots
// of how far the replicas reached. A crash or an old disk can only make a block seem younger than it is.
class Ages {
 public:
  Ages(const Context& context, Keeper& keeper) : context_{context}, keeper_{keeper} {}

  void tick(Instant now);

  // Whether the block of this height was synced here at least the roster's retention ago.
  bool is_past_retention(MemberId origin, std::uint64_t height) const;
  // Whether the node is new or has recovered within the retention. It may then have fetched old blocks.
  bool has_short_memory() const;
  // The greatest height that this node remembers having synced.
  std::uint64_t height_reached(MemberId origin) const;

 private:
  void take_snapshot(Memory& memory) const;

  const Context& context_;
  Keeper& keeper_;
  std::optional<Instant> ticked_at_;
};

}  // namespace tallyrun::custody
