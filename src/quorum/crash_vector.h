// The voters' latest starts. A voter that starts may have forgotten its votes, and catches up from others. If
// one of those later votes for the same block, the two votes must not add up. So a voter's word counts only
// where all the starts that it knows are known, and each start cancels that voter's earlier word.
//
// A voter numbers the starts as it learns them, and each of its frames names the last number. It also carries
// those that its receiver has not acknowledged, so no start holds up a commit.
#pragma once

#include "quorum/joint.h"
#include "quorum/vote.h"

namespace tallyrun::quorum {

class CrashVector {
 public:
  using Serial = ChangeLog::Serial;
  // True if the start, or a later one, is known afterwards.
  using Learn = std::function<bool(const Prepare& start)>;

  explicit CrashVector(const Promises& promises) : promises_{promises} {}

  void set_voters(const std::vector<MemberId>& voters);
  // Its promise has changed.
  void on_start(MemberId member);
  Serial last() const { return log_.last(); }

  // Sending.

  // The peer is to say what it knows, though no vote is due.
  void probe(MemberId peer) { peers_[peer].is_probed = last() > 0; }
  bool has_news(MemberId peer) const;
  // All of a frame but its entries. Nothing if it does not fit.
  std::optional<VoteFrame> begin_frame(MemberId peer, const MacKey& key, Epoch epoch, bool has_votes,
                                       std::size_t room);

  // Receiving.

  // It numbers the starts anew in each of its epochs.
  void on_epoch(MemberId voter) { peers_[voter].received = peers_[voter].known = 0; }
  void on_acknowledged(MemberId peer, Serial serial);
  // Whether that frame counts.
  [[nodiscard]] bool on_frame(MemberId voter, const MacKey& key, const VoteFrame& frame, const Learn& learn,
                              Instant now);
  bool knows(MemberId voter, Serial serial) const { return peers_.of(voter).known >= serial; }

 private:
  struct Peer {
    Serial acknowledged = 0;  // of this node's numbers
    bool is_probed = false, wants_more = false;
    // Of the peer's numbers. A voter's second start takes its first out of the list, so a part of the list
    // shows nothing until the rest has come.
    Serial received = 0, known = 0;
    bool is_owed_word = false;
    std::size_t checks = 0;
    Instant checks_since = kLongAgo;
  };

  std::uint64_t tag(const MacKey& key) const;
  bool may_check(Peer& sender, Instant now) const;

  const Promises& promises_;
  std::vector<MemberId> voters_;
  ChangeLog log_;
  MemberMap<Peer> peers_;
};

}  // namespace tallyrun::quorum
