// Whether this disk is the last that the node has run on. If that cannot be shown, any one member may hold
// what the disk lacks, and a start must hear them all. model/old_disk.pml has the rules, and checks them.
//
// It takes two proofs. First, that the last run ended on this very state of the disk: a clean stop says so on
// the disk, and a running node keeps a mark of its disk on the slate. Second, that no run has begun from
// another copy since: most peers vouch that they know of none.
#pragma once

#include "custody/interface/slate.h"
#include "custody/keeping/keeper.h"

namespace tallyrun::custody {

class Continuity {
 public:
  // The least that the disks hold of what the node has said as a voter.
  struct Votes {
    std::uint64_t version = 0;  // of the hard state
    quorum::Height synced = 0;  // of all streams together
    quorum::Standing most{};    // no stream stands higher, whatever the disk says

    bool operator==(const Votes&) const = default;
  };

  Continuity(const Context& context, Kept<&Memory::continuity> memory, Slate slate);

  // The last incarnation that has settled, or zero.
  ledger::Incarnation run() const { return memory_.latest().run; }
  // The starts of this disk since then that a peer may have heard last. Any number may have gone unheard.
  std::vector<ledger::Incarnation> attempts() const;
  // Those of a long crash loop that the memory, and a claim, have no room for. In order.
  const std::vector<ledger::Incarnation>& earlier_attempts() const { return overflow_.attempts; }
  // The first sequence of its own stream that the node has never offered, as far as the disk and the mark
  // say.
  ledger::Sequence shared() const { return shared_; }
  // Whether the word of some peers could show that the disk is the last.
  bool has_ended_here() const { return proof_ != Proof::kNone; }
  // Whether that of these does.
  bool is_last(std::span<const MemberId> vouchers) const;

  // By the mark, if there was one that fits this disk.
  const std::optional<Votes>& votes_found() const { return votes_found_; }

  void on_votes(const Votes& votes) { votes_ = votes; }
  // From now on, only everybody's word will do.
  void distrust() {
    proof_ = Proof::kNone;
    is_settling_ = false;
  }
  // That start gives way to the next, which is stored together with this.
  void on_superseded(ledger::Incarnation incarnation);
  void on_vouched_for(ledger::Incarnation incarnation, Instant now);
  // The log may be of another history than the one that was offered.
  void on_recovered() { shared_ = 0; }
  void on_settled(ledger::Incarnation incarnation, Instant now);
  void on_shared(ledger::Sequence next);
  // The node will save and confirm no more.
  void on_stop(Instant now);
  bool is_stored() const { return memory_.stored() == memory_.latest(); }
  // Before anything leaves the node that depends on what its disk has synced.
  void update_mark();

 private:
  // The weakest of those that the starts since the last run have had.
  enum class Proof : std::uint8_t { kNone, kStop, kMark };
  // The least that the disk holds.
  struct Mark {
    ledger::Incarnation incarnation = 0, next_incarnation = 0;  // either
    std::uint64_t counter = 0;
    Offset log_end = 0;
    Proof proof = Proof::kNone;
    ledger::Sequence shared = 0;
    Votes votes;

    bool operator==(const Mark&) const = default;
  };

  // It has a record of its own. For a disk that is full, the latest also follow the mark, if there are any.
  using Overflow = AttemptsRecord;

  bool fits(const Mark& mark) const;
  void add_earlier(ledger::Incarnation attempt);
  void store_overflow() const;

  const Context& context_;
  Kept<&Memory::continuity> memory_;
  Slate slate_;
  Proof proof_ = Proof::kNone;
  ledger::Sequence shared_ = memory_.latest().shared;
  bool is_settling_ = false, is_stopping_ = false;
  Overflow overflow_;
  std::optional<Votes> votes_found_;
  Votes votes_;
  std::optional<Mark> written_;
};

}  // namespace tallyrun::custody
