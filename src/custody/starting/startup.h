// Gets this node ready to lead its own stream again. It is the same after a crash, a loss of power, a backup
// and an empty disk:
//
//   catching up   until it is current on that stream, has given others' tails a second, and has read its log;
//   settled       it knows where the stream goes on, and writes the epoch block there;
//   open          that block is committed, so it may judge retries and save.
//
// Whenever the node gets another epoch, it begins again.
#pragma once

#include "custody/checking/fork_detector.h"
#include "custody/checking/sweeper.h"
#include "custody/saving/saver.h"
#include "custody/starting/replay.h"
#include "custody/starting/shortcut.h"
#include "custody/starting/standings.h"

namespace tallyrun::custody {

// What a start is waiting for, in words for the operator.
struct Hindrance {
  std::string text;
  std::vector<MemberId> members;
};

class Startup {
 public:
  enum class Disk { kKept, kCutAtBoundary, kOld };  // as far as is known; an empty one is old
  // What it changes in the memory is stored together with the end of a recovery.
  using OnSettled = std::function<void(Disk disk, Instant now)>;

  Startup(const Context& context, Outbox& outbox, Kept<&Memory::own> memory, const LastNotes& notes,
          Standings& standings, Commits& commits, Saver& saver, Replicator& replicator, const Floors& floors,
          ForkDetector& fork_detector, const Sweeper& sweeper, RetryState& retries, Shortcut& shortcut,
          OnSettled on_settled)
      : context_{context},
        outbox_{outbox},
        memory_{memory},
        notes_{notes},
        standings_{standings},
        commits_{commits},
        saver_{saver},
        replicator_{replicator},
        floors_{floors},
        fork_detector_{fork_detector},
        sweeper_{sweeper},
        shortcut_{shortcut},
        on_settled_{std::move(on_settled)},
        replay_{context, retries} {}

  void begin(Instant now);
  // The disk, or the whole machine, has turned out to be an earlier state of itself.
  void doubt(std::string_view why, Instant now);
  // The log ends in orphans. False until they may be cut off.
  [[nodiscard]] bool yields(bool is_disk_old, Instant now);
  // The operator's word that the disk has not gone back or, if nobody remembers one, that there was no past.
  absl::Status declare_current();
  std::uint64_t raise_counter(Instant now) { return ++memory_.change(now).counter; }
  // A start that can never settle lets the saver say what the log has. False until that has been read.
  [[nodiscard]] bool rest();
  // It goes no further.
  void stop() { is_stopped_ = true; }
  bool is_stopped() const { return is_stopped_; }

  void poll(Instant now);
  Instant next_deadline() const { return is_settled_ || is_stopped_ ? kNever : look_at_; }

  quorum::Epoch epoch() const { return epoch_; }
  bool settled() const { return is_settled_; }
  bool is_open() const { return is_settled_ && commits_.point(context_.self).height >= opens_at_; }
  bool is_log_damaged() const { return is_log_among(context_.archive.damage()); }
  Hindrance hindrance(Instant now) const;

 private:
  bool recovering() const { return memory_.latest().recovering; }
  const ledger::Checkpoint& floor() const { return floors_.known(context_.self); }
  ledger::Tip end() const { return context_.archive.extent(context_.self).end; }
  std::string_view advice_on(std::span<const MemberId> silent) const;
  void unsettle(Instant now);
  void look_for_doubt(Instant now);
  void catch_up(Instant now);
  bool ends_in_lost_entries() const;
  void give_up_damaged_end();
  bool does_anybody_hold_more() const;
  std::size_t count_heard(std::span<const MemberId> peers) const;
  bool awaits_tails(Instant now);
  bool awaits_callers(Instant now) const;
  bool is_old_and_alone() const {
    return recovering() && !is_only_cut_ && began_alone_ && context_.peers.empty();
  }
  bool has_no_past() const;
  bool stands_on_floor();
  bool is_log_among(const std::vector<store::Damage>& holes) const;
  const ledger::Checkpoint& replay_from() const;
  void settle(const quorum::EpochProof& proof, Instant now);

  const Context& context_;
  Outbox& outbox_;
  Kept<&Memory::own> memory_;
  const LastNotes& notes_;
  Standings& standings_;
  Commits& commits_;
  Saver& saver_;
  Replicator& replicator_;
  const Floors& floors_;
  ForkDetector& fork_detector_;
  const Sweeper& sweeper_;
  Shortcut& shortcut_;
  const OnSettled on_settled_;
  Replay replay_;

  quorum::Epoch epoch_ = 0;
  quorum::Height opens_at_ = 0;  // of the epoch block
  Bytes proof_;                  // for that block
  Instant look_at_, grew_at_ = kLongAgo, current_since_ = kNever;
  Instant in_touch_since_ = kNever;  // with a quorum
  Instant alone_from_ = kLongAgo;
  std::optional<Landmark> confirmed_floor_;
  std::uint64_t floor_seen_ = 0;
  bool is_settled_ = false, is_stopped_ = false, is_confirming_ = false, is_giving_up_ = false;
  bool was_disk_old_ = false, is_only_cut_ = false, begins_anew_ = false, began_alone_ = false;
};

}  // namespace tallyrun::custody
