// Counts the answers about one stream. The node is current on it once it has heard
//
//   a quorum, itself included, of whom so many are current or intact that every quorum has one of them, or
//   else every voter. That is no proof if a quorum of them may have left their proper disks at another
//   address.
//
// No node can tell whether another of its member is taking over elsewhere, even if it is current. So a voter
// with several addresses counts as intact only among a whole quorum of intact voters. Two such quorums share
// a disk, which tells the later one of the other's starts. So two nodes of one voter never both count.
//
// An answer counts only once the node holds what it names, so to name what does not exist is to be silent.
#pragma once

#include "quorum/answer.h"

namespace tallyrun::quorum {

class Tally {
 public:
  // Of a voter's disk.
  enum class Doubt {
    kNone,
    kLost,   // it is empty or old
    kSpare,  // its member has several addresses, so it may not be the one that ran last
  };
  struct Claim {
    Height height = 0;
    Epoch promised = 0;
    Mac hash = 0;
    bool is_intact = false;
    Doubt doubt{};
  };
  enum class Verdict { kTooFew, kEveryVoter, kQuorum };
  using Covers = std::function<bool(Seat seat, const Claim& claim)>;

  // While the node is still fetching what a voter named before, that stands. Or it would never be done with
  // a stream that grows.
  void add(Seat seat, const Claim& claim, Height synced);
  // That voter has started again.
  void forget(Seat seat);
  // The node's own word needs no proof, but may change.
  void set_own(Seat seat, bool is_intact, Doubt doubt = {});
  bool has_heard(Seat seat) const { return seat < voices_.size() && voices_[seat].is_heard; }
  Verdict judge(const JointConfiguration& configuration, const Covers& covers);

 private:
  struct Voice {
    std::optional<Claim> open;
    bool is_heard = false, is_intact = false;
    Doubt doubt{};
  };

  Voice& at(Seat seat);

  std::vector<Voice> voices_;  // by seat
};

}  // namespace tallyrun::quorum
