#pragma once

#include <map>
#include <set>

#include "custody/state/periods.h"
#include "custody/talking/note.h"

namespace tallyrun::custody {

// The answers that a starting origin has had, and whether they are enough.
class Survey {
 public:
  struct Reply {
    Answer answer;
    std::uint64_t counter = 0;
    std::uint64_t roster_version = 0;
    Instant at;
  };
  struct Tally {
    std::vector<MemberId> absent;  // neither answered lately nor waived
    std::size_t intact = 0;
    // The most that any answer says.
    Offset end = 0;
    std::uint64_t counter = 0, checkpoint = 0, roster_version = 0;
    std::uint32_t consumers = 0;
    MemberId checkpoint_holder{}, roster_holder{};
    // Of those who answered, the one whose roster is oldest.
    std::uint64_t roster_version_least = UINT64_MAX;
    MemberId roster_laggard{};
    // Whose end is not known to lie on this node's log.
    std::map<MemberId, Landmark> unconfirmed;
  };

  void add(MemberId peer, const Reply& reply) { replies_[peer] = reply; }
  bool has_heard(MemberId peer) const { return replies_.contains(peer); }
  void confirm(Landmark landmark) { confirmed_.insert(landmark); }
  void waive(MemberId peer) { waived_.insert(peer); }
  void unwaive(MemberId peer) { waived_.erase(peer); }
  bool is_waived(MemberId peer) const { return waived_.contains(peer); }
  // For another incarnation, or another log. Waivers last.
  void forget();

  Tally tally(std::span<const MemberId> peers, const Periods& periods, Instant now) const;

  // How long to wait for stragglers after `intact` of `peers` have found nothing newer than the disk, or
  // nothing if they are too few.
  static std::optional<Duration> grace(std::size_t intact, std::size_t peers, const Periods& periods);

 private:
  std::map<MemberId, Reply> replies_;
  std::set<Landmark> confirmed_;
  std::set<MemberId> waived_;
};

}  // namespace tallyrun::custody
