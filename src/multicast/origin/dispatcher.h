// Cuts this node's own stream into chunks and hands each to the relay that will get it to the last
// peer soonest.
#pragma once

#include "multicast/origin/padder.h"
#include "multicast/origin/redundancy.h"
#include "multicast/origin/relay_audit.h"
#include "multicast/origin/routes.h"
#include "multicast/wire/pacer.h"

namespace tallyrun::multicast {

class Dispatcher {
 public:
  Dispatcher(const Context& context, const Plan& plan, const RelayPlan& relays, Relay& own_relay,
             Outbox& outbox, Conduct& conduct, Random& random)
      : context_{context},
        plan_{plan},
        own_relay_{own_relay},
        outbox_{outbox},
        random_{random},
        routes_{context, plan, relays, own_relay, random},
        audit_{context, conduct} {}

  void on_plan(Instant now);
  // Of a relay that has been shunned since the last call.
  Range take_withheld() { return std::exchange(withheld_, {}); }
  void publish(Offset offset, Slice block, Instant now);
  // Bytes below dispatched_end. They are paced like fresh ones, and go before them.
  void send_again(Piece piece);
  // What our own relay has given back.
  void take_back(Relay::OwnChunks chunks);
  // False if we have never used that relay.
  bool on_receipt(MemberId from, const RelayReceipt& receipt, Instant now);
  void on_request(MemberId from, Range range) { audit_.on_request(from, range); }

  // Notices silent relays, and follows the others' queues.
  void poll(Instant now);
  Instant next_deadline() const;
  // The next first hop, or else padding. On the way, it gives our own relay its part.
  std::optional<Train> next_train(Instant now);
  Instant train_due() const;

  const Routes& routes() const { return routes_; }
  Rate rate() const { return rate_; }
  Rate rate_planned() const { return plan_.rate; }
  std::size_t bytes_waiting() const { return bytes_fresh_ + bytes_again_; }
  std::size_t bytes_to_send_again() const { return bytes_again_; }
  bool may_send_again() const { return plan_.turn.for_tail; }
  // What is left of the foremost block.
  Range next_block() const;
  std::size_t memory() const;
  // Of its share, and of the allowance for one block.
  std::size_t memory_left() const;
  // The size of the block that a byte of our stream is usually in.
  double block_bytes_usual() const { return block_bytes_usual_; }
  // The end of the last block that is wholly on its way.
  std::optional<Offset> dispatched_end() const { return dispatched_end_; }

 private:
  struct Booking {
    MemberId relay{};
    std::size_t bytes = 0;
  };

  // Most members of a large network are idle most of the time, and then their polls visit no relay.
  bool is_idle() const {
    return !is_awaiting_ && bytes_waiting() == 0 && returned_.empty() && !own_relay_.has_train();
  }
  bool has_bytes_to_send_again() const { return !again_.empty() && may_send_again(); }
  Instant chunk_due() const;
  void update_routes(Instant now);
  double burst_allowed() const;
  Rate pace() const;
  std::size_t train_bytes(MemberId relay, Offset offset = 0) const;
  Piece take(std::size_t bytes_max);
  void book();
  std::pair<MemberId, Piece> assign();
  Train first_hop(MemberId relay, Piece piece, Instant now);

  const Context& context_;
  const Plan& plan_;
  Relay& own_relay_;
  Outbox& outbox_;
  Random& random_;
  Routes routes_;
  Range withheld_;
  RelayAudit audit_;
  Padder padder_{context_, plan_};
  Redundancy redundancy_{context_, plan_, outbox_.retries};

  std::deque<Piece> fresh_, again_;  // a fresh block may be followed by its parity
  std::vector<Booking> booked_;      // of the foremost fresh piece; the last goes first
  MemberId first_choice_{};          // of the last block
  std::size_t bytes_fresh_ = 0, bytes_again_ = 0;
  SendWindow::Returned returned_;
  std::optional<Offset> dispatched_end_;

  Routes::SendWindows windows_;
  bool is_awaiting_ = false;  // some relay holds a chunk, or may yet give one back
  Rate rate_;
  Pacer pacer_;
  double burst_bytes_ = 0, block_bytes_usual_ = 0;
};

}  // namespace tallyrun::multicast
