// A member's ledger that reads only what is committed, with a cursor of its own, and now and then asks for a
// cut or for the certificate of a batch.
#pragma once

#include "sim/fault/machine.h"

namespace tallyrun::sim::fault {

class CommittedClient {
 public:
  CommittedClient(World& world, Machine& machine, Dice dice);

  MemberId home() const { return machine_.id(); }
  ledger::Sequence next(MemberId origin) const { return cursor_.of(origin).next; }
  // Whether its last cut has reached these. If not, it asks again.
  bool has_cut(const quorum::Tips& tips);
  const quorum::Tips& last_cut() const { return cut_; }
  const absl::Status& last_error() const { return last_error_; }

 private:
  void act();
  void watch();
  void subscribe();
  void read();
  void on_fault(const custody::StreamFault& fault);
  void ask_for_cut();
  bool cannot_catch_up(MemberId origin);
  bool has_ended(MemberId origin, std::uint64_t before);
  void on_cut(const quorum::Certificate& cut);
  void ask_for_certificate();

  World& world_;
  Machine& machine_;
  Dice dice_;
  ledger::Cursor cursor_;
  std::unique_ptr<custody::Subscription> subscription_;
  bool has_lost_stream_ = false;  // in this subscription
  quorum::Tips cut_;
  Moment cut_run_began_{};
  absl::Status last_error_;
};

}  // namespace tallyrun::sim::fault
