#pragma once

#include "custody/trimming/ages.h"
#include "custody/trimming/checkpoints.h"

namespace tallyrun::custody {

// Decides when this node may trim another member's stream. The origin's signed checkpoint only proposes it.
// The checkpoint stays pending until
//   1. it lies on the chain that this node has synced, and this node's named consumers have passed it,
//   2. every other member has confirmed that it has synced as many blocks, and that its consumers
//      have passed them, and
//   3. this node has held the blocks before it for the roster's retention.
//
// A new or wiped node fetches blocks that are old already, and would need twice the disk to keep them for a
// whole retention more. So for that long it also takes the word of a weak quorum that they have trimmed them.
//
// The second rule also keeps forks provable. No member trims at a height that another has not reached, so any
// two always share a height for which each still has the origin's signature: on a block, or in a checkpoint.
//
// Nothing here is stored. After a restart the checkpoints are fetched and the members are asked again.
class Clearance {
 public:
  Clearance(Context& context, const Keeper& keeper, const Consumers& consumers, const Ages& ages,
            Checkpoints& checkpoints, OnMismatch on_mismatch);

  // `holder` has a checkpoint of this height.
  void on_heard_of(MemberId origin, std::uint64_t height, MemberId holder, Instant now);
  // The origin has just settled, and its latest checkpoint has this height. One that it has lost is
  // withdrawn: it may need those blocks to mend its log.
  void withdraw_above(MemberId origin, std::uint64_t height);
  // Its signature has been checked.
  void propose(ledger::Checkpoint checkpoint, Instant now);
  // Until it is in service the node cannot tell whether it has lost consumers, so it confirms and clears
  // nothing.
  void on_confirmations(MemberId peer, const Confirmations& confirmations);
  void tick(bool in_service, Instant now);

  // The tip of the highest pending checkpoint, or the stream's beginning.
  ledger::Tip proposed(MemberId origin) const;
  // The highest pending checkpoint that meets the first and the third rule, or null.
  const ledger::Checkpoint* due(MemberId origin) const;
  // Whether all that this node holds of the stream is past the retention, and read by its named consumers.
  bool has_nothing_to_keep(MemberId origin) const;
  // Whose confirmations alone have kept a replica from being trimmed, for a while now.
  const std::set<MemberId>& pinned_by() const { return pinned_by_; }

 private:
  enum class Place { kUnknown, kComparing, kOnChain, kOffChain };
  enum class Word : std::uint8_t { kNone, kConfirmed, kTrimmed };
  struct Pending {
    ledger::Checkpoint checkpoint;
    Instant fetched_at;
    ledger::Incarnation fetched_in = 0;  // the origin's latest at that time
    Place place = Place::kUnknown;
    std::vector<Word> words;  // by member
    std::optional<Instant> due_since;

    Word word_of(MemberId peer) const;
  };

  bool is_obsolete(const Pending& pending, Instant now) const;
  void compare_with_chain(Pending& pending);
  void on_compared(const ledger::Checkpoint& checkpoint, const absl::StatusOr<ledger::Tip>& held);
  bool can_spare(MemberId origin, const ledger::Tip& tip) const;
  bool is_ready(const Pending& pending) const;
  std::uint64_t height_confirmed(MemberId origin) const;
  bool is_old_enough(const Pending& pending) const;
  void clear_if_due(Pending& pending, Instant now);
  void ask_for_confirmations();
  void send(MemberId peer, std::span<const MemberId> origins, bool wants_reply);

  Context& context_;
  const Keeper& keeper_;
  const Consumers& consumers_;
  const Ages& ages_;
  Checkpoints& checkpoints_;
  OnMismatch on_mismatch_;
  std::map<MemberId, std::vector<Pending>> pending_;  // by origin, then by rising height; none is empty
  std::set<MemberId> pinned_by_;
  std::size_t ticks_ = 0;
};

}  // namespace tallyrun::custody
