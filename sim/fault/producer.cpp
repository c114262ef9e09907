#include "sim/fault/producer.h"

#include "sim/fault/world.h"

namespace tallyrun::sim::fault {
namespace {

constexpr int kDuplicatesMax = 32;

}  // namespace

Producer::Producer(World& world, Machine& machine, ledger::ProducerId id)
    : world_{world}, machine_{machine}, id_{id}, dice_{world.dice.split()} {
  machine.on_exit([this] { on_disconnect(); });
}

MemberId Producer::origin() const { return machine_.id(); }

void Producer::produce(std::size_t count, Duration span) {
  unmade_ += count;
  while (count > 0) {
    const std::size_t burst = std::min(count, dice_.size(1, world_.setup.load.window));
    count -= burst;
    world_.timeline.after(dice_.up_to(span), [this, burst] {
      for (std::size_t made = 0; made < burst; ++made, --unmade_) offer(make_next());
    });
  }
}

void Producer::repeat_all() {
  for (Submission* submission : saved_) offer(*submission);
}

Submission& Producer::make(std::uint64_t number, std::optional<std::size_t> payload_bytes) {
  if (!payload_bytes) payload_bytes = dice_.size(1, world_.setup.load.payload_bytes_max);
  const Slice payload = Slice::adopt(dice_.bytes(*payload_bytes));
  return world_.chronicle.add(ledger::sign_batch(
      world_.registry.network(), origin(), {.producer = id_, .producer_sequence = number, .payload = payload},
      world_.registry.producer_key(id_)));
}

Submission& Producer::make_next() {
  if (!saved_.empty() && dice_.chance(0.1)) offer(*dice_.pick(saved_));
  if (!saved_.empty() && dice_.chance(0.02)) {
    Submission& original = *dice_.pick(saved_);
    Submission& rival = make(original.hashed.batch.producer_sequence);
    original.has_rival = rival.has_rival = true;
    return rival;
  }
  Submission& submission = make(number_ += dice_.chance(0.95) ? 1 : dice_.between(2, 5));
  submission.genuine = dice_.chance(0.98);
  if (!submission.genuine) submission.hashed.batch.signature[dice_.below(64)] ^= 1;
  return submission;
}

void Producer::offer(Submission& submission) {
  waiting_.push_back(&submission);
  pump();
}

void Producer::pump() {
  if (waiting_.empty() || std::exchange(pump_due_, true)) return;
  if (!machine_.is_up()) {
    world_.timeline.after(dice_.spread(10ms, 500ms), [this] {
      pump_due_ = false;
      pump();
    });
    return;
  }
  machine_.enter(dice_.up_to(1ms), [this](Instant now) {
    pump_due_ = false;
    while (!waiting_.empty() && in_flight_.size() < world_.setup.load.window) {
      Submission& submission = *waiting_.front();
      waiting_.pop_front();
      send(submission, now);
    }
  });
}

void Producer::send(Submission& submission, Instant now) {
  in_flight_.push_back(&submission);
  ++submission.attempts_open;
  // An impatient client sends a batch again while its first attempt is still open.
  // Without a bound, a node that refuses for long would see the attempts multiply for ever.
  if (dice_.chance(0.03) && submission.duplicates++ < kDuplicatesMax) waiting_.push_back(&submission);
  machine_.engine().submit(
      submission.hashed.batch, now + world_.setup.load.patience,
      [this, &submission, run = machine_.run()](custody::Outcome outcome) {
        if (machine_.is_up() && machine_.run() == run) on_outcome(submission, std::move(outcome));
      },
      now);
}

void Producer::on_outcome(Submission& submission, custody::Outcome outcome) {
  in_flight_.erase(std::find(in_flight_.begin(), in_flight_.end(), &submission));
  --submission.attempts_open;
  pump();
  auto* saved = std::get_if<custody::Saved>(&outcome);
  if (!saved) return on_refusal(submission, std::get<custody::Refusal>(outcome));

  world_.trace.say(Detail::kBatches, "{} says: number {} is batch {}", origin(),
                   submission.hashed.batch.producer_sequence, saved->receipt.sequence);
  if (!submission.receipt) saved_.push_back(&submission);
  world_.oracle.on_receipt(origin(), submission, saved->receipt);
  holds_.push_back(std::move(saved->hold));
  machine_.enter(dice_.spread(10us, 20ms), [this](Instant) { holds_.pop_front(); });
  if (dice_.chance(0.3)) follow_up(dice_.chance(0.8) ? saved->receipt : *dice_.pick(saved_)->receipt);
}

void Producer::on_refusal(Submission& submission, const custody::Refusal& refusal) {
  world_.trace.say(Detail::kBatches, "{} says: number {} is {}", origin(),
                   submission.hashed.batch.producer_sequence, name_of(refusal.reason));
  world_.oracle.on_refusal(origin(), submission, refusal.reason);
  const bool gives_up = !submission.may_be_saved && dice_.chance(0.05);
  if (refusal.retry_after == 0s || gives_up) return;
  ++resting_;
  world_.timeline.after(std::clamp<Duration>(refusal.retry_after, 50ms, 3s), [this, &submission] {
    --resting_;
    offer(submission);
  });
}

void Producer::follow_up(const ledger::Receipt& receipt) {
  machine_.enter(dice_.up_to(100ms), [this, receipt](Instant now) {
    const auto level = dice_.chance(0.5) ? custody::Level::kHeldByMajority : custody::Level::kDeliveredToAll;
    machine_.engine().await(
        receipt, level, now + 10s,
        [this, receipt, level](const absl::Status& status) {
          if (status.ok()) world_.oracle.on_spread(receipt, level);
        },
        now);
  });
}

void Producer::on_disconnect() {
  holds_.clear();
  for (Submission* submission : std::exchange(in_flight_, {})) {
    --submission->attempts_open;
    submission->may_be_saved = true;
    waiting_.push_front(submission);
  }
  pump_due_ = false;
  world_.timeline.after(0s, [this] { pump(); });
}

}  // namespace tallyrun::sim::fault
