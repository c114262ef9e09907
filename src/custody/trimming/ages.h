#pragma once

#include "custody/keeping/keeper.h"

namespace tallyrun::custody {

// How long this node has held each part of each stream, by its own clock.
//
// The clock is the node's uptime, summed over all its runs. It is stored together with some sixteen snapshots
// of how far the streams reached. A crash or an old disk can only make a block seem younger than it is.
class Ages {
 public:
  Ages(const Context& context, Kept<&Memory::ages> memory) : context_{context}, memory_{memory} {}

  void tick(Instant now);
  // The stream ends at this height now. Whatever comes after it is new, even at a height that it once had.
  void on_end(MemberId origin, std::uint64_t height);
  void on_recovered(Instant now);
  // It has started on a disk that may be a copy, as after any reboot.
  void on_doubted(Instant now);
  // A weak quorum of the voters has held the stream up to this height for the retention.
  void on_voters_word(MemberId origin, std::uint64_t height) { by_voters_[origin] = height; }

  // The blocks up to this height were synced at least the roster's retention ago: here, or on a new disk at
  // an honest voter. Otherwise such a disk would hold two retentions at once.
  std::uint64_t height_past_retention(MemberId origin) const;
  // By this node's clock alone, for up to the retention and the governors' or the operator's longest lag.
  std::uint64_t height_held_for(MemberId origin, Duration age) const;
  // Likewise, but what a node may let others erase. Of a former member's stream that is nothing, until the
  // governors order it erased.
  std::uint64_t height_ripe(MemberId origin, Duration lag = {}) const {
    return awaits_governors(origin) ? 0 : height_held_for(origin, context_.roster->retention + lag);
  }
  bool awaits_governors(MemberId origin) const;
  // It has never had to recover.
  bool has_first_disk() const;
  // Whether the node is new or has recovered within the retention.
  bool has_short_memory() const;
  // Within the retention, it may have lost blocks of its own.
  bool may_have_gone_back() const;

 private:
  // It was filled from the peers within the retention.
  bool has_new_disk() const;
  void take_snapshot(AgeMemory& memory) const;

  const Context& context_;
  Kept<&Memory::ages> memory_;
  std::optional<Instant> ticked_at_;
  MemberMap<std::uint64_t> by_voters_;  // heights, by origin
};

}  // namespace tallyrun::custody
