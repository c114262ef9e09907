#pragma once

#include "custody/consumers.h"
#include "custody/parcels.h"
#include "custody/receiver.h"
#include "ledger/checkpoint.h"

namespace tallyrun::custody {

// Every origin's latest checkpoint. The node trims below it, jumps to it if it lies ahead, and hands it to
// whoever asks, so that a stream outlives its origin and an origin outlives its disk.
class Checkpoints {
 public:
  Checkpoints(Context& context, Parcels& parcels, Receiver& receiver, const Consumers& consumers);

  // The latest that is stored, or that of the stream's beginning. Nothing is done with one before.
  const ledger::Checkpoint& of(MemberId origin) const;
  // An old one is ignored.
  void add(ledger::Checkpoint checkpoint, Instant now);

  // `holder` has a checkpoint of this height.
  void on_heard_of(MemberId origin, std::uint64_t height, MemberId holder, Instant now);
  void on_want(MemberId peer, const Want& want);
  void on_fetched(MemberId holder, ByteView document, Instant now);
  void poll(Instant now);
  Instant next_deadline() const { return storing_ ? kNever : store_at_; }

 private:
  using ByOrigin = std::map<MemberId, ledger::Checkpoint>;

  std::uint64_t height_known(MemberId origin) const;
  void jump_if_behind(MemberId origin, Instant now);

  Context& context_;
  Parcels& parcels_;
  Receiver& receiver_;
  const Consumers& consumers_;
  ByOrigin stored_, unstored_;
  bool storing_ = false;
  Instant store_at_ = kLongAgo;
};

}  // namespace tallyrun::custody
