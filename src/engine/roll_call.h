// Whether more of a stream is to be had, by a node that has started and has not reached its origin's word.
//
// Every member is asked what it holds. Of a weak quorum one is honest, so its word stands. That of fewer may
// be a lie, even the origin's, and stands for as long as the stream arrives.
#pragma once

#include "engine/vigil.h"

namespace tallyrun::engine {

class RollCall {
 public:
  RollCall(Parts& parts, const Vigil& vigil) : parts_{parts}, context_{parts.context}, vigil_{vigil} {}

  // At each tick, for each stream that is behind. While its origin is there and it arrives, nobody is asked.
  void watch(MemberId origin, bool is_there, bool is_below_floor, Instant now);
  void forget(MemberId origin) { counts_.erase(origin); }
  // Like `watch`, only at the ticks that the vigil counts.
  void tick(Instant now);
  void on_holdings(MemberId peer, const custody::Holdings& holdings, Instant now);

  // Until it has shown that nothing more is to be had. It opens again when the origin first gives its word.
  bool is_open(MemberId origin) const;
  bool is_closed_for_good(MemberId origin) const { return closed_for_good_.contains(origin); }
  bool has_lasted(MemberId origin) const;
  // Only a weak quorum's word counts from now on.
  void waive(MemberId origin) { counts_.at(origin).is_waived = true; }

 private:
  struct Word {
    Offset synced = UINT64_MAX;  // the least that it has named, since the stream may grow for ever
    Instant heard_at = kLongAgo;
  };
  struct Count {
    Duration age{}, idle{}, asking{};  // since it began, since anything came, and since the first question
    std::vector<Word> words;           // by member, once they are asked
    bool is_waived = false;
  };

  Duration patience() const { return 2 * context_.periods.lease(); }
  bool is_announced(MemberId origin) const { return parts_.feed.stream(origin).announced.has_value(); }
  bool arrives(MemberId origin, const Count& count, Instant now) const;
  bool has_supplier(MemberId origin, const Count& count) const;
  bool awaits_disk(MemberId origin) const;
  bool holds_more(const Word& word, MemberId origin) const;
  bool may_find_more(MemberId origin, const Count& count, Instant now) const;
  void ask_around(Instant now);

  Parts& parts_;
  const custody::Context& context_;
  const Vigil& vigil_;
  std::map<MemberId, Count> counts_;  // by origin
  std::set<MemberId> closed_, closed_for_good_;
  MemberId ask_from_{};
};

}  // namespace tallyrun::engine
