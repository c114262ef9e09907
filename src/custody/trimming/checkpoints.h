#pragma once

#include "custody/delivering/receiver.h"
#include "custody/talking/parcels.h"
#include "custody/trimming/consumers.h"
#include "ledger/checkpoint.h"

namespace tallyrun::custody {

// Every origin's latest checkpoint. The node trims below it, jumps to it if it lies ahead, and hands it to
// whoever asks, so that a stream outlives its origin and an origin outlives its disk.
class Checkpoints {
 public:
  Checkpoints(Context& context, Parcels& parcels, Receiver& receiver, const Consumers& consumers,
              OnFork on_fork);

  // The latest that is stored, or that of the stream's beginning. Nothing is done with one before.
  const ledger::Checkpoint& of(MemberId origin) const;
  // Also of one that is not stored yet.
  std::uint64_t height_known(MemberId origin) const;
  // An old one is ignored.
  void add(ledger::Checkpoint checkpoint, Instant now);

  // Whether to take the node's own from peers. Once it has settled, its log must not jump.
  void recover_own(bool recovering) { recovering_own_ = recovering; }
  // `holder` has a checkpoint of this height.
  void on_heard_of(MemberId origin, std::uint64_t height, MemberId holder, Instant now);
  void on_want(MemberId peer, const Want& want);
  void on_fetched(MemberId holder, ByteView document, Instant now);
  void poll(Instant now);
  Instant next_deadline() const { return rounds_ > 0 ? kNever : store_at_; }

 private:
  // One store's share of the periodic work.
  struct Round {
    store::Store store{};
    std::vector<ledger::Checkpoint> fresh, trims;
    Bytes record;
    std::size_t record_bytes_max = 0;
    std::vector<Fork> forks;
  };

  std::size_t size_max(MemberId origin) const;
  bool is_signed(const ledger::Checkpoint& checkpoint) const;
  void jump_if_behind(MemberId origin, Instant now);
  Round plan(store::Store store) const;
  static void carry_out(Round& round, store::Archive& archive, const ledger::Roster& roster);
  void finish(const Round& round, Instant now);

  Context& context_;
  Parcels& parcels_;
  Receiver& receiver_;
  const Consumers& consumers_;
  OnFork on_fork_;
  std::map<MemberId, ledger::Checkpoint> stored_, unstored_;
  bool recovering_own_ = false;
  int rounds_ = 0;  // in progress
  Instant store_at_ = kLongAgo;
};

}  // namespace tallyrun::custody
