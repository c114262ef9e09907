// A member's ledger: reads every stream, and resumes from its cursor after any interruption.
#pragma once

#include "custody/interface/delivery.h"
#include "custody/interface/status.h"
#include "sim/fault/dice.h"
#include "sim/fault/oracle/chronicle.h"

namespace tallyrun::sim::fault {

class Machine;
struct World;

class Subscriber {
 public:
  enum class Kind {
    kOwnCursor,  // keeps its cursor itself, so nothing waits for it
    kNamed,      // has the node keep it
    kAuditor,    // reads whatever is retained, from the oldest on
  };

  Subscriber(World& world, Machine& machine, Kind kind);

  MemberId home() const;
  Kind kind() const { return kind_; }
  // Whether the block must be kept for it.
  bool pins(const Entry& entry) const;
  ledger::Position position(MemberId origin) const;

 private:
  bool is_forgotten(Moment committed_at, Moment confirmed_at) const;
  bool is_beyond_promises(MemberId origin) const;
  bool is_true(const custody::StreamFault& fault) const;
  custody::StreamStatus told_of(MemberId origin) const;
  void connect_soon();
  void connect(Instant now);
  bool resume();
  void read();
  void take(const custody::Run& run);
  void on_fault(const custody::StreamFault& fault);
  void commit(Instant now);

  World& world_;
  Machine& machine_;
  Kind kind_;
  Dice dice_;
  Duration slowness_;
  std::unique_ptr<custody::Subscription> subscription_;
  ledger::Cursor cursor_;

  // Of a named one.
  std::optional<Moment> registered_at_;
  ledger::Cursor confirmed_;
  Moment first_began_at_{}, confirmed_at_{};  // when the first and the last confirmed commit began
  Moment last_ended_at_{};
  std::map<MemberId, ledger::Sequence> furthest_committed_;  // confirmed or not
  bool commit_due_ = false;
  bool must_commit_ = true;  // before the node's cursor counts again
};

}  // namespace tallyrun::sim::fault
