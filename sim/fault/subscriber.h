// A member's ledger: reads every stream, and resumes from its cursor after any interruption.
#pragma once

#include <set>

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
  struct Confirmation {
    Moment began, ended;
  };

  bool is_forgotten(const Confirmation& commit) const;
  bool is_beyond_promises(MemberId origin) const;
  Moment lately() const;
  bool may_have_missed(MemberId peer) const;
  bool is_damaged_at(MemberId peer, const Entry& entry) const;
  bool is_damaged_elsewhere(MemberId origin) const;
  bool is_stranded(MemberId origin) const;
  bool is_true(const custody::StreamFault& fault) const;
  custody::StreamStatus told_of(MemberId origin) const;
  void connect_soon();
  void connect(Instant now);
  void back_up_or_restore();
  void subscribe(Instant now);
  void resume(Instant now);
  void on_resumed(const absl::StatusOr<ledger::Cursor>& kept);
  void read();
  void take(const custody::Run& run);
  void on_fault(const custody::StreamFault& fault);
  void commit(Instant now);
  bool may_have_gone_back_unseen(MemberId origin) const;
  bool may_come_late(ledger::Cursor held, const ledger::Cursor& sent) const;
  void on_held(const ledger::Cursor& cursor);
  void on_confirmed(const ledger::Cursor& cursor, Moment began);

  World& world_;
  Machine& machine_;
  Kind kind_;
  Dice dice_;
  Duration slowness_;
  std::unique_ptr<custody::Subscription> subscription_;
  ledger::Cursor cursor_;

  // Of a named one.
  ledger::Cursor backup_;
  std::map<MemberId, ledger::Sequence> holds_;  // from where each stream must be kept
  std::optional<Confirmation> first_hold_;      // of the first commit that held as much, and was not too late
  std::optional<Confirmation> last_commit_;
  Moment last_sent_at_{};
  ledger::Cursor confirmed_;
  // Where the node may resume each stream: at its confirmed position, or at one that was sent since.
  std::map<MemberId, std::set<ledger::Sequence>> possible_;
  std::map<MemberId, Confirmation> confirmations_;           // the last of each stream
  std::map<MemberId, ledger::Sequence> furthest_committed_;  // confirmed or not
  bool commit_due_ = false, resuming_ = false;
  bool must_commit_ = true;  // every stream, before the node's cursor counts again
};

}  // namespace tallyrun::sim::fault
