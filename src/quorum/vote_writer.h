// What each peer has yet to be told: this node's latest votes, and the questions and answers that are for it
// alone. Nothing is encoded until a frame leaves, so a vote that is overtaken meanwhile costs nothing.
#pragma once

#include "base/member_map.h"
#include "quorum/change_log.h"
#include "quorum/vote.h"

namespace tallyrun::quorum {

class VoteWriter {
 public:
  // Of questions and answers, for one peer. More are dropped, and asked for again.
  static constexpr std::size_t kQueuedMax = 256;

  explicit VoteWriter(MemberId self) : self_{self} {}

  void vote(MemberId origin, const ledger::Tip& tip, bool may_abridge);
  // That vote is told to nobody any more.
  void retract(MemberId origin);
  bool has_room(MemberId peer) const { return peers_.of(peer).queued.size() < kQueuedMax; }
  // True if it is the first that waits.
  bool enqueue(MemberId peer, const Entry& entry);
  // It is told all votes again, and each has its own MAC for a while: the longer, the sooner it asks again.
  void unbundle(MemberId peer);
  // The last votes that it was told before its previous heartbeat are told once more, if they still stand.
  void on_heartbeat(MemberId peer);

  bool has_news(MemberId peer) const;
  // Adds entries to that frame, as far as there is room.
  void write(MemberId peer, const MacKey& key, VoteFrame frame, std::size_t room, bool may_bundle,
             Bytes& text);

 private:
  struct Vote {
    Height height = 0;
    ledger::Digest hash{};
    bool may_abridge = false;
  };
  struct Peer {
    ChangeLog::Serial told = 0, told_at_heartbeat = 0;
    ChangeLog::Serial repeated = 0, repeat_until = 0;
    std::vector<Entry> queued;
    std::uint64_t frames = 0, bundles_from = 0, unbundled_span = 0;  // the last two count frames too
  };

  MemberId self_;
  std::vector<Vote> votes_;  // by origin
  ChangeLog changes_;
  MemberMap<Peer> peers_;
};

}  // namespace tallyrun::quorum
