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

  // That of the stream's beginning if there is none.
  const ledger::Checkpoint& of(MemberId origin) const;
  void add_own(ledger::Checkpoint checkpoint);

  // `holder` has a checkpoint of this height.
  void on_heard_of(MemberId origin, std::uint64_t height, MemberId holder, Instant now);
  void on_want(MemberId peer, const Want& want);
  void on_fetched(MemberId holder, ByteView document, Instant now);
  void tick(Instant now);

 private:
  void jump_if_behind(MemberId origin, Instant now);
  void store_and_trim();

  Context& context_;
  Parcels& parcels_;
  Receiver& receiver_;
  const Consumers& consumers_;
  std::map<MemberId, ledger::Checkpoint> latest_;
  bool changed_ = false, storing_ = false;
  Instant store_at_ = kLongAgo;
};

}  // namespace tallyrun::custody
