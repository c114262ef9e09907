#pragma once

#include <map>
#include <set>

#include "custody/checking/holes.h"

namespace tallyrun::custody {

// Fetches damaged or unreadable parts of either store from peers, from the end backwards, since each block's
// hash is in the block after it.
class Mender {
 public:
  Mender(const Context& context, Outbox& outbox, Random& random, Feed& feed, Holes& holes)
      : context_{context}, outbox_{outbox}, random_{random}, feed_{feed}, holes_{holes} {}

  void tick(Instant now);
  void on_refetched(streams::Extract extract, Instant now);

 private:
  struct Repair {
    Range damage;
    Range wanted;
    bool writing = false;
    bool is_approaching = false;  // `wanted` begins at a boundary
    Instant asked_at, complain_at;
    std::uint64_t bytes_fetched = 0;  // when it was last given more time
  };

  bool goes_on(MemberId origin, Repair& repair, Instant now);
  void begin(MemberId origin, Instant now);
  void fetch(MemberId origin, Repair& repair, std::uint64_t bytes, Instant now);
  void fetch(MemberId origin, Repair& repair, Range wanted, Instant now);
  void approach(MemberId origin, Repair& repair, Instant now);
  void on_approached(const streams::Extract& extract, Repair& repair, Instant now);
  void complain(MemberId origin, const Repair& repair);
  bool deserves_time(MemberId origin, Repair& repair, Instant now);
  void on_mended(MemberId origin, const absl::Status& status, Instant now);

  const Context& context_;
  Outbox& outbox_;
  Random& random_;
  Feed& feed_;
  Holes& holes_;
  std::map<MemberId, Repair> repairs_;
  std::map<MemberId, std::uint64_t> next_steps_;     // after one that succeeded
  std::map<MemberId, std::set<Offset>> boundaries_;  // of blocks in holes, on their holders' word
};

}  // namespace tallyrun::custody
