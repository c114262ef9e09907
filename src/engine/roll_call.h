// Whether members in touch hold more of a stream than this node, by asking them, and again in every lease.
// No word runs out while its member is in touch: one that is never made good may be a lie, or may not.
// What one member alone has, and has damaged, is out of everybody's reach, and does not count.
#pragma once

#include "engine/vigil.h"

namespace tallyrun::engine {

class RollCall {
 public:
  // What it takes to find that there is more.
  struct Standard {
    std::size_t witnesses = 1;   // if more than one, only the voters and the origin are asked
    bool presumes_more = false;  // of a member that has not answered
  };

  RollCall(Parts& parts, const Vigil& vigil) : parts_{parts}, context_{parts.context}, vigil_{vigil} {}

  void watch(MemberId origin, Standard standard);
  void forget(MemberId origin) { counts_.erase(origin); }
  void tick(Instant now);
  void on_holdings(MemberId peer, const custody::Holdings& holdings, Instant now);

  // As of the last tick. Nothing, if the stream is not watched.
  std::optional<bool> finds_more(MemberId origin) const;

 private:
  struct Word {
    Offset synced = 0;
    Offset intact = UINT64_MAX;  // up to its first damage, which is asked only of a member that is ahead
    bool is_intact_known = false;
    Instant heard_at = kLongAgo;
    Instant ahead_since;  // of this node, if it is
  };
  struct Count {
    Standard standard;
    std::vector<Word> words;  // by member
    bool finds_more = false;
  };

  bool is_asked(MemberId peer, MemberId origin, const Count& count) const;
  bool holds_more(const Word& word, MemberId origin) const;
  bool is_witness(MemberId peer, MemberId origin, const Count& count, Instant now) const;
  void ask_around(Instant now);

  Parts& parts_;
  const custody::Context& context_;
  const Vigil& vigil_;
  std::map<MemberId, Count> counts_;  // by origin
  MemberId ask_from_{};
};

}  // namespace tallyrun::engine
