#pragma once

#include <map>
#include <set>

#include "custody/state/context.h"
#include "custody/talking/note.h"

namespace tallyrun::custody {

// The answers that a starting origin has had, and whether they are enough.
//
// An answer counts only once this node has all that it names: the roster and the blocks. So a member that
// names what does not exist has no more power than one that is silent.
class Survey {
 public:
  struct Tally {
    // Of the members that are not waived, those whose answers do not count.
    std::vector<MemberId> silent, with_newer_roster;
    std::map<MemberId, Landmark> ahead;  // their ends are not known to lie on this node's log
    Instant contested_at = kLongAgo;     // when the last of those who name more first answered

    std::size_t intact = 0;          // of the answers that count
    std::vector<MemberId> vouchers;  // of those that are intact
    ledger::Sequence held = 0;       // the first that no voucher has synced
    Offset end_counted = 0, end_named = 0;
    std::vector<MemberId> with_older_roster;

    std::vector<MemberId> missing() const;
  };

  explicit Survey(const Context& context) : context_{context} {}

  // `answer` is the note's, as far as that is believed.
  void add(MemberId peer, const Answer& answer, const Note& note, Instant now);
  bool has_heard(MemberId peer) const { return replies_.contains(peer); }
  // Not waived, and has answered that it has lost its memory.
  bool has_forgotten(MemberId peer) const {
    return has_heard(peer) && !replies_.at(peer).answer.intact && !waived_.contains(peer);
  }
  // It lies on this node's log, and no further on than `end`.
  void confirm(Landmark landmark, Offset end) { confirmed_[landmark] = end; }
  // These are false if they change nothing.
  bool waive(MemberId peer) { return waived_.insert(peer).second; }
  bool unwaive(MemberId peer) { return waived_.erase(peer) > 0; }
  void end_waivers() { waived_.clear(); }
  const std::set<MemberId>& waived() const { return waived_; }
  bool has_waivers() const { return !waived_.empty(); }
  // For another incarnation, or another log. Waivers last.
  void forget();

  Tally tally(Instant now) const;
  // Whether it may go on now. `everybody`: a majority will not do.
  bool is_enough(const Tally& tally, bool everybody, Instant now);
  // False once it would go on without them.
  bool awaits_missing(Instant now) const;

 private:
  struct Reply {
    Answer answer;
    std::uint64_t roster_version = 0;
    ledger::Sequence held = 0;
    Instant first_at, at;
  };

  const Context& context_;
  std::map<MemberId, Reply> replies_;
  std::map<Landmark, Offset> confirmed_;
  std::set<MemberId> waived_;
  std::optional<Instant> majority_since_;
};

}  // namespace tallyrun::custody
