// A client that submits batches as a real one does: several at a time, and each again until it has an answer.
// Now and then it gives up on a refused batch, repeats an old one, or misbehaves.
#pragma once

#include "custody/interface/outcome.h"
#include "sim/fault/dice.h"
#include "sim/fault/oracle/chronicle.h"

namespace tallyrun::sim::fault {

class Machine;
struct World;

class Producer {
 public:
  Producer(World& world, Machine& machine, ledger::ProducerId id);

  // Makes this many more batches, in bursts within `span`.
  void produce(std::size_t count, Duration span);
  void produce_one(std::size_t payload_bytes) { offer(make(++number_, payload_bytes)); }
  // Submits all its saved batches again.
  void repeat_all();

  // Ignores another producer's.
  void repeat(Submission& submission) {
    if (submission.hashed.batch.producer == id_) offer(submission);
  }

  MemberId origin() const;
  bool is_done() const { return unmade_ == 0 && waiting_.empty() && in_flight_.empty() && resting_ == 0; }

 private:
  Submission& make(std::uint64_t number, std::optional<std::size_t> payload_bytes = {});
  Submission& make_next();
  void offer(Submission& submission);
  void pump();
  void send(Submission& submission, Instant now);
  void on_outcome(Submission& submission, custody::Outcome outcome);
  void on_refusal(Submission& submission, const custody::Refusal& refusal);
  void follow_up(const ledger::Receipt& receipt);
  void on_disconnect();

  World& world_;
  Machine& machine_;
  ledger::ProducerId id_;
  Dice dice_;
  std::uint64_t number_ = 0;
  std::size_t unmade_ = 0, resting_ = 0;
  std::deque<Submission*> waiting_;
  std::vector<Submission*> in_flight_, saved_;
  std::deque<custody::ForwardingHold> holds_;
  bool pump_due_ = false;
};

}  // namespace tallyrun::sim::fault
