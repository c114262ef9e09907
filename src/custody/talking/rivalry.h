// Whether some node may still follow a roster that contradicts the one in force here.
#pragma once

#include <set>

#include "custody/state/context.h"

namespace tallyrun::custody {

// Silence clears no member: it may be cut off again, and go on with the other side. It does clear one that is
// removed, since the governors have given it up, and it cannot join this side.
class Rivalry {
 public:
  explicit Rivalry(const Context& context) : context_{context} {}

  bool lasts() const { return rival_ != nullptr; }
  // That digest is of the rival, or of a roster before it.
  bool covers(const ledger::Digest& digest) const {
    return lasts() && (rival_->digest() == digest || rival_->descends_from(digest));
  }

  // Returns whether it is newer than any that is known.
  bool on_rival(std::shared_ptr<const ledger::Roster> rival, Instant now);
  void on_follower(MemberId member, Instant now);
  void on_ally(MemberId member) { suspects_.erase(member); }
  // Returns whether it has just ended.
  bool settle(Instant now);

 private:
  const Context& context_;
  std::shared_ptr<const ledger::Roster> rival_;
  std::set<MemberId> suspects_;  // its members that have not since named this node's roster
  Instant heard_at_ = kLongAgo;
};

}  // namespace tallyrun::custody
