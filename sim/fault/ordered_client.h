// A member's ledger that reads the one order. It is no named consumer, so it may be trimmed past, and then
// goes on from its node's last cut, as if it had been given a snapshot.
#pragma once

#include "sim/fault/machine.h"
#include "sim/fault/oracle/order.h"

namespace tallyrun::sim::fault {

class OrderedClient {
 public:
  OrderedClient(World& world, Machine& machine, Dice dice);

  MemberId home() const { return machine_.id(); }
  std::uint64_t cut() const { return position_.cut; }
  ledger::Sequence next(MemberId origin) const;
  const std::string& waiting() const { return waiting_; }
  // If it has read further, it awaits a snapshot.
  void forget_after(std::uint64_t cut);

 private:
  void act();
  void subscribe();
  void read();
  void take(const custody::OrderedReading& reading);
  void take_snapshot();

  World& world_;
  Machine& machine_;
  Dice dice_;
  custody::OrderPosition position_;
  std::optional<OrderOracle::Nexts> nexts_;  // there; nothing until the order has begun
  OrderOracle::Cut partial_;
  OrderOracle::Nexts partial_nexts_;
  std::string waiting_;
  bool is_void_ = false;
  std::unique_ptr<custody::OrderedSubscription> subscription_;
};

}  // namespace tallyrun::sim::fault
