// What is remembered, for each stream, of the members that supply its bytes.
#pragma once

#include <map>
#include <optional>

#include "base/ids.h"
#include "base/time.h"
#include "multicast/assembly/sole_supplier.h"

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

class Suppliers {
 public:
  void on_claim(MemberId from) { claimant_ = from; }
  // `whole_end`: up to where nothing is missing now.
  void on_useful(MemberId from, bool is_repair, Offset whole_end, Instant now) {
    sole_.on_bytes(from, whole_end, now);
    if (is_repair) latest_ = from;
  }
  void on_lack(MemberId from, bool is_first, bool is_large, Instant now) {
    if (is_first) sole_.on_lack(from, now);
    if (is_large) lacked_at_ = now;
    if (is_large && from == latest_) latest_.reset();
  }
  void on_false_bytes(MemberId from, bool vouched, Instant now) {
    (vouched ? altered_ : passed_on_).add(from, now);
  }

  // Who last said that it has more than we do.
  std::optional<MemberId> claimant() const { return claimant_; }
  // Who last answered with bytes that were missing.
  std::optional<MemberId> latest() const { return latest_; }
  // If a holder has lacked a large range since then, few may have the stream.
  bool is_scarce(Instant since) const { return lacked_at_ > since; }
  SoleSupplier& sole() { return sole_; }
  // An origin can hand false bytes to an honest relay, so these hold for its own stream only.
  bool has_altered(MemberId member, Instant now) const { return altered_.contains(member, now); }
  bool must_verify(MemberId member, Instant now) const {
    return has_altered(member, now) || passed_on_.contains(member, now);
  }

 private:
  std::optional<MemberId> claimant_, latest_;
  Instant lacked_at_ = kLongAgo;
  SoleSupplier sole_;
  Offenders altered_, passed_on_;  // sent false bytes as true, and as unverified
};

}  // namespace tallyrun::multicast
