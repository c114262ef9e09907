#pragma once

#include "custody/delivering/replicator.h"
#include "custody/trimming/absences.h"
#include "custody/trimming/ages.h"
#include "custody/trimming/consumers.h"
#include "custody/trimming/floors.h"
#include "custody/trimming/stalls.h"

namespace tallyrun::custody {

// Forgets what lies below the floor of each copy. Nothing else erases or skips a block of a stream that goes
// on.
//
//   - It trims blocks that it holds once its named consumers have passed them, and its own retention is over.
//   - It gives up blocks that it lacks, or has damaged, once they have not come for a lease, and it may trim
//     those before them. Below the governors' floor, no peer may still offer them either.
//     A copy that merely ends too soon need not wait for that: it omits what it lacks.
//   - It jumps at once to the voters' floor if it holds no block of the stream, is new or has recovered: that
//     was made without it, or on its word before it lost its disk. Nor does it begin to fetch a closed stream
//     that is to be erased, unless a consumer needs it.
class Trimmer {
 public:
  using CommitPoint = std::function<ledger::Tip(MemberId origin)>;
  // The floor does not lie on this node's chain.
  using OnMismatch = std::function<void(const ledger::Checkpoint& floor)>;

  Trimmer(const Context& context, Outbox& outbox, Kept<&Memory::left_behind> memory,
          const Consumers& consumers, const Ages& ages, const Floors& floors, const StreamStates& states,
          PeerCopies& copies, Absences& absences, Replicator& replicator, Feed& feed,
          CommitPoint commit_point, OnMismatch on_mismatch)
      : context_{context},
        outbox_{outbox},
        memory_{memory},
        consumers_{consumers},
        ages_{ages},
        floors_{floors},
        states_{states},
        copies_{copies},
        absences_{absences},
        replicator_{replicator},
        feed_{feed},
        commit_point_{std::move(commit_point)},
        on_mismatch_{std::move(on_mismatch)} {}

  // Once the floors are known, before anybody reads.
  void recall_omissions();
  // Fetches again what the copy lacks above its floor, if that fits.
  void take_back_trim(MemberId origin);
  void tick(Instant now);
  void on_growth(MemberId origin);

 private:
  bool is_closed_at(const ledger::Checkpoint& floor) const;
  bool have_consumers_passed(MemberId origin, ledger::Sequence next) const;
  // The blocks up to `last`, as far as this node's consumers and its retention are concerned.
  bool may_erase(MemberId origin, const ledger::Tip& last) const;
  bool may_erase_until(const ledger::Checkpoint& floor, const ledger::Tip& intact, Offset until) const;
  bool is_cut_off(Instant now) const;
  bool may_leave_copy(MemberId origin) const;
  bool may_have_been_passed() const;
  bool may_hurry(MemberId origin) const;
  bool awaits_own_log(const ledger::Checkpoint& floor);
  bool has_waited_in_vain(const ledger::Checkpoint& floor, Instant now);
  void on_other_history(const ledger::Checkpoint& floor, Instant now);
  void go_back_to(MemberId origin, const ledger::Tip& floor);
  void forget_gap(MemberId origin);
  void tell_readers(MemberId origin, std::optional<std::string> text,
                    StreamFault::Kind kind = StreamFault::Kind::kIncomplete);
  void give_up_first_hole(const ledger::Checkpoint& floor);
  std::optional<ledger::Tip> end_to_keep(MemberId origin) const;
  void omit_up_to(const ledger::Checkpoint& floor, const absl::StatusOr<ledger::Seal>& last, Instant now);
  void trim_past_omission(MemberId origin, Instant now);
  // In these three, `intact` is the last sound block that would go.
  void trim(const ledger::Checkpoint& floor, Offset until, const ledger::Tip& intact);
  void jump(const ledger::Checkpoint& floor, const ledger::Tip& intact);
  void go_on_from(const ledger::Checkpoint& floor, const ledger::Tip& intact,
                  const absl::StatusOr<ledger::Seal>& last, Instant now);
  void leave_old_log(const ledger::Checkpoint& floor, const absl::StatusOr<ledger::Seal>& last, Instant now);

  const Context& context_;
  Outbox& outbox_;
  Kept<&Memory::left_behind> memory_;
  const Consumers& consumers_;
  const Ages& ages_;
  const Floors& floors_;
  const StreamStates& states_;
  PeerCopies& copies_;
  Absences& absences_;
  Replicator& replicator_;
  Feed& feed_;
  const CommitPoint commit_point_;
  const OnMismatch on_mismatch_;
  std::vector<store::Damage> damage_ = context_.archive.proven_damage();  // as of the last tick

  Stalls stalls_{context_};
  std::set<MemberId> cramped_;             // streams that have no room to go back to their floors
  std::map<MemberId, Instant> let_go_at_;  // by origin: since when nothing holds what precedes its omission
  int jobs_ = 0;                           // in progress
};

}  // namespace tallyrun::custody
