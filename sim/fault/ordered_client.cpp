#include "sim/fault/ordered_client.h"

#include "sim/fault/world.h"

namespace tallyrun::sim::fault {

OrderedClient::OrderedClient(World& world, Machine& machine, Dice dice)
    : world_{world}, machine_{machine}, dice_{dice} {
  machine_.on_exit([this] { subscription_.reset(); });
  act();
}

ledger::Sequence OrderedClient::next(MemberId origin) const {
  return nexts_ && nexts_->contains(origin) ? nexts_->at(origin) : ledger::kFirstSequence;
}

void OrderedClient::forget_after(std::uint64_t cut) {
  if (position_.cut <= cut) return;
  subscription_.reset();
  position_ = {cut};
  nexts_.emplace();
  is_void_ = true;
}

void OrderedClient::act() {
  world_.timeline.after(dice_.spread(100ms, 3s), [this] { act(); });
  machine_.enter(0s, [this](Instant) {
    if (is_void_ && !machine_.engine().roster()->order_resumed.empty()) take_snapshot();
    if (!is_void_ && machine_.engine().roster()->order_from && (!subscription_ || dice_.chance(0.02)))
      subscribe();
  });
}

void OrderedClient::subscribe() {
  if (!nexts_) {
    nexts_.emplace();
    for (std::size_t index = 0; const ledger::OrderStart& start : *machine_.engine().roster()->order_from) {
      if (start.next_sequence > ledger::kFirstSequence) (*nexts_)[member_at(index)] = start.next_sequence;
      ++index;
    }
  }
  partial_ = {};
  partial_nexts_ = *nexts_;
  waiting_.clear();
  const auto wake = [this] { machine_.enter(dice_.up_to(2ms), [this](Instant) { read(); }); };
  subscription_ = machine_.engine().subscribe_in_order(position_, wake);
  wake();
}

void OrderedClient::read() {
  if (!subscription_) return;
  const absl::StatusOr<custody::OrderedReading> reading = subscription_->read(dice_.size(1, 100'000));
  if (reading.ok()) {
    take(*reading);
    if (!reading->empty()) machine_.enter(0s, [this](Instant) { read(); });
    return;
  }
  world_.trace.say(Detail::kFaults, "the ledger at {}: {}", home(), reading.status().ToString());
  if (absl::IsFailedPrecondition(reading.status())) world_.order.on_other_history(home(), position_.cut);
  subscription_.reset();
  take_snapshot();
}

void OrderedClient::take(const custody::OrderedReading& reading) {
  waiting_ = reading.waiting.value_or(waiting_);
  if (reading.waiting) world_.trace.say(Detail::kFaults, "the ledger at {} waits: {}", home(), waiting_);
  for (const custody::Run& run : reading.runs) {
    const MemberId origin = run.block->header.origin;
    ledger::Sequence& next = partial_nexts_.try_emplace(origin, ledger::kFirstSequence).first->second;
    world_.trace.expect(run.first_sequence == next && reading.cut == position_.cut + 1,
                        "each batch is in one cut", "cut {} at {} has batch {} of {}, and not {}",
                        reading.cut, home(), run.first_sequence, origin, next);
    world_.commits.on_committed(home(), run.hash);
    next += run.batches.size();
    partial_.runs.emplace_back(run.hash, run.first_sequence, run.batches.size());
  }
  if (!reading.digest) return;
  world_.trace.say(Detail::kBatches, "the ledger at {} has read cut {}", home(), reading.cut);
  position_ = {reading.cut, partial_.digest = *reading.digest};
  nexts_ = partial_nexts_;
  world_.order.on_cut(home(), reading.cut, std::exchange(partial_, {}));
  world_.order.on_position(home(), reading.cut, partial_nexts_);
}

void OrderedClient::take_snapshot() {
  const std::uint64_t last = machine_.status().custody.order.value_or(custody::OrderStatus{}).cut;
  const absl::StatusOr<ledger::Cursor> cursor = machine_.engine().cursor_after_cut(last);
  const absl::StatusOr<custody::OrderPosition> position = machine_.engine().position_after_cut(last);
  waiting_ = "its next cut is trimmed";
  if (last <= position_.cut || !cursor.ok() || !position.ok()) return;
  world_.trace.count("order: a ledger takes a snapshot");
  position_ = *position;
  is_void_ = false;
  nexts_.emplace();
  for (const auto& [origin, position] : cursor->positions) {
    if (position.next > ledger::kFirstSequence) (*nexts_)[origin] = position.next;
  }
  world_.order.on_position(home(), last, *nexts_);
}

}  // namespace tallyrun::sim::fault
