// Counts the votes on one stream, as this node holds it. A block is committed, with all before it,
//
//   once a quorum has voted for it or its descendants in its epoch, or
//   once so many voters know it to be that one of them is honest.
//
// During a handover the first takes a quorum of each set of voters, and only the newest counts for the
// second. Votes of different epochs never add up, for the reason of Raft's figure 8.
//
// An origin that has forked could complete a quorum for some nodes only. So it counts as voting for every
// block, wherever a voter may be faulty: it could have sent those votes anyway. See
// journal/bug-withheld-vote.md. It is also known to be one of the faulty, so the word of one voter fewer will
// do, though never that of only one.
#pragma once

#include "quorum/joint.h"
#include "quorum/vote.h"

namespace tallyrun::quorum {

class Tracker {
 public:
  // For a block that the node does not have in mind, so that nobody can tell yet what it is for.
  struct Unchecked {
    Seat seat = 0;
    Entry entry;
  };

  explicit Tracker(const JointConfiguration& configuration) : configuration_{&configuration} {}

  // The configuration was this until now. Its votes stand only if the digest is the same, as when a handover
  // ends. The commit point stays.
  void on_reconfigured(const JointConfiguration& before);
  // Its stream has forked.
  void presume_votes_of(MemberId origin);
  bool is_forked() const { return presumed_.has_value(); }
  // That origin counts in every weak quorum.
  bool presumes_word() const;
  // That voter has started again.
  void forget(Seat seat);
  // All that was known of the blocks is void.
  void clear();

  // A frame touches one voter in many streams, and each would be a miss in the cache.
  void prefetch(Seat seat) const {
    if (!progress_.empty()) __builtin_prefetch(&progress_[seat], 1);
  }
  // An entry whose MAC fits this block.
  void count(Seat seat, Entry::Kind kind, const Link& link);
  void commit(Height height);
  Height committed() const { return committed_; }
  // For that block or a later one, beyond the commit point.
  bool has_voted(Seat seat, Height height) const {
    return !progress_.empty() && progress_[seat].synced >= height;
  }

  // Keeps a few of each voter: the lowest, so that a node that lags gets on, and the latest.
  void keep(Seat seat, const Entry& entry);
  std::vector<Unchecked> take_kept(Height height);
  // The height of a kept entry below `limit`, or zero. The voters take turns.
  Height kept_below(Height limit);

 private:
  static constexpr std::size_t kKeptMax = 3;

  struct Progress {
    Height synced = 0;
    Epoch epoch = 0;  // of that block
    Height committed = 0;
  };
  using Kept = std::array<Entry, kKeptMax>;  // one at or below the commit point is a free place

  void recount();
  Height height_of_quorum(const Progress& vote) const;
  Height height_of_weak_quorum() const;

  const JointConfiguration* configuration_;
  Height committed_ = 0;
  // By seat. Both are empty while nothing beyond the commit point is known, as in most of a thousand streams.
  std::vector<Progress> progress_;
  std::vector<Kept> kept_;
  Height named_ = 0;       // nothing in those is higher
  std::size_t ahead_ = 0;  // at most so many have voted beyond the commit point
  Seat turn_ = 0;
  std::optional<MemberId> presumed_;
};

}  // namespace tallyrun::quorum
