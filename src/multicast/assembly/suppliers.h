// What is remembered, for each stream, of the members that supply its bytes.
#pragma once

#include <map>
#include <optional>

#include "base/ids.h"
#include "base/time.h"

namespace tallyrun::multicast {

// Members that have sent false bytes. Each is on the list for a while, and twice as long the next time.
class Offenders {
 public:
  static constexpr Duration kTermFirst = 30s, kTermMax = 1h;

  bool contains(MemberId member, Instant now) const {
    const auto found = terms_.find(member);
    return found != terms_.end() && now < found->second.ends;
  }
  void add(MemberId member, Instant now) {
    if (contains(member, now)) return;
    Term& term = terms_[member];
    term.length = std::clamp(2 * term.length, kTermFirst, kTermMax);
    term.ends = now + term.length;
  }

 private:
  struct Term {
    Duration length{};
    Instant ends;
  };
  std::map<MemberId, Term> terms_;
};

struct Suppliers {
  std::optional<MemberId> claimant;  // who last said that it has more than we do
  std::optional<MemberId> latest;    // who last sent a useful repair
  Instant lacked_at = kLongAgo;      // when a holder last lacked a large range, so that few may have it

  // After a false block, all verified bytes come from one member. Mixed with a liar's, none would be of use.
  std::optional<MemberId> sole;
  Instant sole_useful_at;  // when it was chosen, or the block last grew

  // An origin can hand false bytes to an honest relay, so these lists hold for its own stream only.
  Offenders altered;    // sent false bytes as true: we ignore what they relay
  Offenders passed_on;  // sent false bytes as unverified: we ask them only for verified ones

  void on_useful(MemberId from, bool is_repair, Instant now) {
    if (from == sole) sole_useful_at = now;
    if (is_repair) latest = from;
  }
};

}  // namespace tallyrun::multicast
