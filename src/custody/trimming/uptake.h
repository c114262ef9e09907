#pragma once

#include "base/member_map.h"
#include "custody/state/context.h"
#include "quorum/counting.h"

namespace tallyrun::custody {

// Whether the peers still store this node's stream. One does if it lacks nothing, or syncs more of it; how
// far behind it is does not matter. A receipt is of little worth while a quorum of the voters does not.
//
// A block that is underway is stored nowhere yet, and may never be. So it earns no receipts, but only tells a
// busy network from peers that are at fault.
class Uptake {
 public:
  enum class Word { kStalled, kUnderway, kHasStoredMore, kLacksNothing };

  explicit Uptake(const Context& context) : context_{context} {}

  void follow_roster() { count(); }
  void on_word(MemberId peer, Word word, Instant now) {
    Peer& known = peers_[peer];
    const Duration lull = streams::lull(context_.periods.heartbeat);
    const Instant was_due_at = std::exchange(known.spoke_at, now) + context_.periods.heartbeat + lull;
    const bool stores = word == Word::kHasStoredMore || word == Word::kLacksNothing;
    known.underway_since = word == Word::kUnderway ? std::min(known.underway_since, now) : kNever;
    // After every restart, a block is underway for a moment to a disk that will not take it.
    if (!stores && known.underway_since > now - context_.periods.heartbeat) {
      known.stalled_since = std::min(known.stalled_since, now);
      return;
    }
    known.got_on_at = now;
    known.stalled_since = kNever;
    // After a silence, what it has stored since its last word may be as old as that.
    if (stores) known.stored_at = word == Word::kHasStoredMore ? std::min(was_due_at, now) : now;
    const Instant counted_at = stores ? quorum_stored_at_ : quorum_got_on_at_;
    if (counted_at < now - context_.periods.background() - lull) count();
  }

  bool quorum_stores(Instant now) const { return quorum_stored_at_ >= now - context_.periods.own_lease(); }
  bool quorum_gets_on(Instant now) const { return quorum_got_on_at_ >= now - context_.periods.own_lease(); }
  // By its own notes, and for long enough to tell the operator.
  bool has_stalled(MemberId peer, Instant now) const {
    return peers_.of(peer).stalled_since < now - context_.periods.own_lease() / 2;
  }
  std::vector<MemberId> not_storing(Instant now) const {
    std::vector<MemberId> peers = context_.peers;
    std::erase_if(peers, [&](MemberId peer) {
      return peers_.of(peer).got_on_at >= now - context_.periods.own_lease() / 2;
    });
    return peers;
  }

 private:
  struct Peer {
    Instant spoke_at = kLongAgo, stored_at = kLongAgo, got_on_at = kLongAgo;
    Instant stalled_since = kNever, underway_since = kNever;
  };

  Instant of_quorum(Instant Peer::*time) const {
    std::vector<Instant> times{kNever};
    for (const MemberId peer : context_.other_voters) times.push_back(peers_.of(peer).*time);
    return quorum::reached_by(context_.quorum_peers + 1, std::move(times));
  }
  void count() {
    quorum_stored_at_ = of_quorum(&Peer::stored_at);
    quorum_got_on_at_ = of_quorum(&Peer::got_on_at);
  }

  const Context& context_;
  MemberMap<Peer> peers_;
  Instant quorum_stored_at_ = kLongAgo, quorum_got_on_at_ = kLongAgo;
};

}  // namespace tallyrun::custody
