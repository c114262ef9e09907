#pragma once

#include "base/member_map.h"
#include "custody/state/context.h"

namespace tallyrun::custody {

// Whether the peers still store this node's stream. One does if it lacks nothing, or gets on with what it
// lacks; how far behind it is does not matter. A receipt is of little worth while a majority does not.
class Uptake {
 public:
  enum class Word { kStalled, kUnderway, kStores };

  explicit Uptake(const Context& context) : context_{context} {}

  void follow_roster() { count(); }
  void on_word(MemberId peer, Word word, Instant now) {
    Peer& known = peers_[peer];
    known.underway_since = word == Word::kUnderway ? std::min(known.underway_since, now) : kNever;
    // After every restart, a block is underway for a moment to a disk that will not take it.
    if (word != Word::kStores && known.underway_since > now - context_.periods.heartbeat) {
      known.stalled_since = std::min(known.stalled_since, now);
      return;
    }
    known.stored_at = now;
    known.stalled_since = kNever;
    if (majority_at_ < now - context_.periods.background()) count();
  }

  bool has_majority(Instant now) const { return majority_at_ >= now - context_.periods.lease(); }
  // By its own notes, and for long enough to tell the operator.
  bool has_stalled(MemberId peer, Instant now) const {
    return peers_.of(peer).stalled_since < now - context_.periods.lease() / 2;
  }
  std::vector<MemberId> not_storing(Instant now) const {
    std::vector<MemberId> peers = context_.peers;
    std::erase_if(peers, [&](MemberId peer) {
      return peers_.of(peer).stored_at >= now - context_.periods.lease() / 2;
    });
    return peers;
  }

 private:
  struct Peer {
    Instant stored_at = kLongAgo, stalled_since = kNever, underway_since = kNever;
  };

  void count() {
    std::vector<Instant> times{kNever};
    for (const MemberId peer : context_.peers) times.push_back(peers_.of(peer).stored_at);
    const auto last = times.begin() + static_cast<std::ptrdiff_t>(context_.majority_peers());
    std::ranges::nth_element(times, last, std::greater{});
    majority_at_ = *last;
  }

  const Context& context_;
  MemberMap<Peer> peers_;
  Instant majority_at_ = kLongAgo;
};

}  // namespace tallyrun::custody
