// Whether any member holds more of a stream than this node, which has started, and cannot go by the origin.
//
// Every member is asked once. Of a weak quorum one is honest, so its word stands. That of fewer may be a lie,
// and stands for as long as the stream arrives.
#pragma once

#include "engine/parts.h"

namespace tallyrun::engine {

class RollCall {
 public:
  explicit RollCall(Parts& parts) : parts_{parts}, context_{parts.context} {}

  void begin(MemberId origin);
  // Until it has shown that nothing more is to be had, and so also before it has begun.
  bool is_open(MemberId origin) const { return !closed_.contains(origin); }
  // Only a weak quorum's word counts from now on.
  void waive(MemberId origin) { waived_.insert(origin); }
  void forget(MemberId origin) { counts_.erase(origin); }
  // Only while a majority is in touch: the silence of all says nothing about a stream.
  void tick(Instant now);
  void on_holdings(MemberId peer, const custody::Holdings& holdings, Instant now);

 private:
  struct Word {
    Offset synced = UINT64_MAX;  // the least that it has named, since the stream may grow for ever
    Instant heard_at = kLongAgo;
  };
  struct Count {
    Duration waited{}, idle{};  // since it began, and since anything of the stream came
    std::vector<Word> words;    // by member
  };

  bool arrives(MemberId origin, Instant now) const;
  bool holds_more(const Word& word, MemberId origin) const;
  bool may_find_more(MemberId origin, const Count& count, Instant now) const;
  void ask_around(Instant now);

  Parts& parts_;
  const custody::Context& context_;
  std::map<MemberId, Count> counts_;  // by origin
  std::set<MemberId> closed_, waived_;
  MemberId ask_from_{};
};

}  // namespace tallyrun::engine
