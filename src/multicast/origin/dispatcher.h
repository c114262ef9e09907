// Cuts this node's own stream into chunks and hands each to the relay that will get it to the last
// peer soonest.
#pragma once

#include "multicast/origin/grants.h"
#include "multicast/origin/relay_audit.h"

namespace tallyrun::multicast {

class Dispatcher {
 public:
  Dispatcher(Context& context, const Plan& plan, Relay& own_relay)
      : context_{context},
        plan_{plan},
        own_relay_{own_relay},
        grants_{context, plan, own_relay},
        audit_{context} {}

  void on_plan(Instant now);
  void publish(Offset offset, Slice block);
  // Bytes below dispatched_end, paced like fresh ones.
  void send_again(Piece piece);
  // What our own relay has given back.
  void take_back(Relay::OwnChunks chunks);
  void on_receipt(MemberId from, const RelayReceipt& receipt, Instant now);
  void on_request(MemberId from, Range range) { audit_.on_request(from, range); }

  // Notices silent relays, and follows the others' queues.
  void poll(Instant now);
  Instant next_deadline() const;
  // The next first hop. On the way, it gives our own relay its part.
  std::optional<Train> next_train(Instant now);
  Instant train_due() const;

  Rate rate() const { return rate_; }
  std::size_t bytes_waiting() const { return bytes_fresh_; }
  std::size_t memory() const;
  // The end of the last block that is wholly on its way.
  std::optional<Offset> dispatched_end() const { return dispatched_end_; }

 private:
  void update_grants(Instant now);
  double burst_allowed() const;
  Rate pace() const;
  std::size_t train_bytes(MemberId relay) const;
  Piece take(std::size_t bytes_max);
  Train first_hop(MemberId relay, Piece piece, Instant now);

  Context& context_;
  const Plan& plan_;
  Relay& own_relay_;
  Grants grants_;
  RelayAudit audit_;

  std::deque<Piece> fresh_;
  std::size_t bytes_fresh_ = 0;
  SendWindow::Returned returned_;
  std::optional<Offset> dispatched_end_;

  Grants::SendWindows windows_;
  Rate rate_;
  Pacer pacer_;
  double burst_bytes_ = 0;
};

}  // namespace tallyrun::multicast
