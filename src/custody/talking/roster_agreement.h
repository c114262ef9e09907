// Whether this node's roster is the newest that its peers have. A roster says whose signatures count, so an
// old one may trust keys that have been stolen since. One member's word of a newer one proves nothing, so the
// test is a majority's word that they have none.
#pragma once

#include "base/member_map.h"
#include "custody/state/context.h"
#include "quorum/counting.h"

namespace tallyrun::custody {

class RosterAgreement {
 public:
  explicit RosterAgreement(const Context& context) : context_{context} {}

  // That peer has no newer roster.
  void on_note(MemberId peer, Instant now) {
    agreed_at_[peer] = now;
    if (!is_current(now)) tick(now);
  }
  void tick(Instant now) {
    std::vector<Instant> times{now};
    for (const MemberId peer : context_.peers) times.push_back(agreed_at_.try_emplace(peer, kLongAgo));
    if (!is_current(now)) current_since_ = now;
    majority_at_ = quorum::reached_by(context_.majority_peers() + 1, times);
    everybody_at_ = std::ranges::min(times);
  }

  bool is_current(Instant now) const { return now - majority_at_ < context_.periods.lease(); }
  // Stolen keys and this node may be a majority of an old roster. So unless all agree, those who have a newer
  // one get the time to hand it over, even past a liar that offers its own.
  bool is_beyond_doubt(Instant now) const {
    const Duration lease = context_.periods.lease();
    return now - everybody_at_ < lease || (is_current(now) && now - current_since_ >= 2 * lease);
  }

 private:
  const Context& context_;
  MemberMap<Instant> agreed_at_;
  Instant majority_at_ = kLongAgo, everybody_at_ = kLongAgo, current_since_ = kLongAgo;
};

}  // namespace tallyrun::custody
