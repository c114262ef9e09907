// Takes batches from the waiting room into blocks, at the pace that the multicast sets. It has their
// signatures checked shortly before their turn, so that no work is spent on those that will be refused.
#pragma once

#include "custody/saving/triage.h"

namespace tallyrun::custody {

class Drafter {
 public:
  Drafter(const Context& context, Triage& triage, Saver& saver)
      : context_{context}, triage_{triage}, room_{triage.room()}, saver_{saver} {}

  void poll(Instant now);
  Instant next_deadline() const;

 private:
  using Id = WaitingRoom::Id;

  void call_up(const streams::Admission& admission, Instant now);
  void check(std::vector<Id> ids);
  Instant draft_at(const streams::Admission& admission);
  // It returns how much it has taken.
  std::size_t draft(std::size_t block_bytes, Instant now);

  const Context& context_;
  Triage& triage_;
  WaitingRoom& room_;
  Saver& saver_;
  Instant draft_at_ = kNever;
};

}  // namespace tallyrun::custody
