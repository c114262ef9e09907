#include "sim/fault/subscriber.h"

#include "sim/fault/world.h"

namespace tallyrun::sim::fault {
namespace {

constexpr const char* kName = "ledger";

}  // namespace

Subscriber::Subscriber(World& world, Machine& machine, Kind kind)
    : world_{world},
      machine_{machine},
      kind_{kind},
      dice_{world.dice.split()},
      slowness_{dice_.spread(100us, 200ms)} {
  machine.on_exit([this] {
    subscription_.reset();
    commit_due_ = false;
  });
  connect_soon();
}

MemberId Subscriber::home() const { return machine_.id(); }

bool Subscriber::pins(const Entry& entry) const {
  if (!registered_at_ || entry.sealed_at < *registered_at_ || entry.block.batches.empty()) return false;
  const auto furthest = furthest_committed_.find(entry.origin());
  if (furthest != furthest_committed_.end() && furthest->second >= entry.tip.next_sequence) return false;
  return !is_forgotten(first_began_at_, *registered_at_);
}

// A commit is confirmed once a majority would notice its loss.
bool Subscriber::is_forgotten(Moment committed_at, Moment confirmed_at) const {
  return world_.oracle.record(home()).has_lied ||
         world_.trace.unjudged(world_.oracle.may_have_forgotten(home(), committed_at, confirmed_at),
                               "a named consumer whose witnesses cannot speak");
}

ledger::Position Subscriber::position(MemberId origin) const {
  if (kind_ != Kind::kAuditor || cursor_.positions.contains(origin)) return cursor_.of(origin);
  return {world_.chronicle.stream(origin).first_untrimmed()};
}

// Keeps trying for as long as the run lasts, and now and then drops a good connection.
void Subscriber::connect_soon() {
  world_.timeline.after(dice_.spread(20ms, 1s), [this] {
    if (machine_.is_awake() && (!subscription_ || dice_.chance(0.02))) {
      machine_.enter(0s, [this](Instant now) { connect(now); });
    }
    connect_soon();
  });
}

void Subscriber::connect(Instant now) {
  subscription_.reset();
  if (kind_ == Kind::kNamed && !commit_due_ && !resume()) return;
  if (kind_ == Kind::kNamed && must_commit_ && !commit_due_) commit(now);
  const auto start = kind_ == Kind::kAuditor ? custody::Start::kOldest : custody::Start::kBeginning;
  const auto wake = [this] { machine_.enter(dice_.up_to(slowness_), [this](Instant) { read(); }); };
  subscription_ = machine_.engine().delivery().subscribe({.cursor = cursor_, .start = start}, wake);
  read();
}

// Goes back to the cursor that the node has kept. False if the node cannot say yet.
bool Subscriber::resume() {
  const absl::StatusOr<ledger::Cursor> kept = machine_.engine().resume(kName);
  if (absl::IsUnavailable(kept.status())) return false;
  if (must_commit_) return true;
  if (!kept.ok()) {
    const bool is_told =
        absl::IsFailedPrecondition(kept.status()) && world_.oracle.record(home()).harmed_at >= 0s;
    world_.trace.expect(world_.trace.limit(is_told, "a named cursor lost, and said so") ||
                            is_forgotten(confirmed_at_, last_ended_at_),
                        "a cursor is kept", "{} says {}", home(), kept.status().ToString());
    return must_commit_ = true;
  }
  for (const Machine& origin : world_.machines) {
    const ledger::Sequence next = kept->of(origin.id()).next, least = confirmed_.of(origin.id()).next;
    world_.trace.expect((next >= least || is_forgotten(confirmed_at_, last_ended_at_)) &&
                            next <= std::max(furthest_committed_[origin.id()], least),
                        "a cursor is kept", "{} resumes {} at {}, after a commit of {}", home(), origin.id(),
                        next, least);
    // A later commit than the confirmed one may still be undone.
    if (next < least) confirmed_.positions[origin.id()] = kept->of(origin.id());
  }
  cursor_ = *kept;
  return true;
}

void Subscriber::read() {
  if (!subscription_) return;
  const absl::StatusOr<custody::Reading> reading = subscription_->read(dice_.size(1, 1 << 20));
  world_.trace.expect(reading.ok(), "an error is true", "a subscription to all streams at {} ends with {}",
                      home(), reading.status().ToString());
  if (!reading.ok() || reading->empty()) return;
  const std::vector<custody::Run>& runs = reading->runs;
  for (const custody::Run& run : runs) take(run);
  for (const custody::StreamFault& fault : reading->faults) on_fault(fault);
  if (!subscription_) return;
  if (kind_ == Kind::kNamed && !std::exchange(commit_due_, true)) {
    machine_.enter(dice_.up_to(10 * slowness_), [this](Instant now) { commit(now); });
  }
  // A ledger may stop in the middle of a block.
  if (dice_.chance(0.03) && !runs.empty() && runs.back().batches.size() > 1) {
    --cursor_.positions[runs.back().block->header.origin].next;
    return subscription_.reset();
  }
  machine_.enter(dice_.up_to(slowness_ / 10), [this](Instant) { read(); });
}

void Subscriber::take(const custody::Run& run) {
  const MemberId origin = run.block->header.origin;
  world_.trace.say(Detail::kBatches, "{} delivers [{},{}) of {}", home(), run.first_sequence,
                   run.first_sequence + run.batches.size(), origin);
  if (kind_ == Kind::kAuditor && !cursor_.positions.contains(origin)) {
    world_.oracle.inspect(machine_);
    const ledger::Sequence oldest = is_beyond_promises(origin) ? run.first_sequence : position(origin).next;
    cursor_.positions[origin] = {std::min(run.first_sequence, oldest)};
  }
  world_.oracle.on_delivery(home(), cursor_.of(origin), run);
  cursor_.positions[origin] = {run.first_sequence + run.batches.size(), run.mark};
}

// A liar's node may have been given what was forged in a liar's name.
bool Subscriber::is_beyond_promises(MemberId origin) const {
  return world_.oracle.record(home()).has_lied && world_.oracle.record(origin).has_lied;
}

bool Subscriber::is_true(const custody::StreamFault& fault) const {
  using Kind = custody::StreamFault::Kind;
  const Stream& stream = world_.chronicle.stream(fault.origin);
  const ledger::Position at = cursor_.of(fault.origin);
  const Record& own = world_.oracle.record(home());
  if (is_beyond_promises(fault.origin)) return true;
  switch (fault.kind) {
    case Kind::kTrimmed:
      return at.next < stream.first_untrimmed();
    case Kind::kOtherHistory:
      return is_astray(at, world_.chronicle.find_block(told_of(fault.origin).tip));
    case Kind::kForked:
      return stream.may_fork() || (!world_.registry.is_member(home()) && stream.has_branches());
    case Kind::kDamaged:
      return told_of(fault.origin).damaged_bytes > 0 && own.was_ever_harmed();
    case Kind::kInvalid:
      break;
  }
  return world_.oracle.record(fault.origin).has_lied ||
         world_.trace.unjudged(world_.registry.revocation_of(fault.origin).has_value(),
                               "why a revoked producer's block is held up");
}

custody::StreamStatus Subscriber::told_of(MemberId origin) const {
  for (const custody::StreamStatus& told : machine_.status().custody.streams) {
    if (told.origin == origin) return told;
  }
  return {};
}

// A fault must be true of its stream. If the position is at fault, the ledger takes the stream up again where
// it can.
void Subscriber::on_fault(const custody::StreamFault& fault) {
  using Kind = custody::StreamFault::Kind;
  world_.trace.say(Detail::kFaults, "a subscriber at {} is told: {}", home(), fault.message);
  world_.trace.count("subscriber: a stream's fault");
  world_.oracle.inspect(machine_);
  world_.trace.expect(is_true(fault), "an error is true", "a subscriber at {} is told: {}", home(),
                      fault.message);
  if (fault.kind != Kind::kTrimmed && fault.kind != Kind::kOtherHistory) return;
  cursor_.positions[fault.origin] = {std::max(told_of(fault.origin).first_sequence,
                                              world_.chronicle.stream(fault.origin).first_untrimmed())};
  must_commit_ = true;
  subscription_.reset();
}

void Subscriber::commit(Instant now) {
  commit_due_ = true;
  ledger::Cursor cursor;
  for (const ledger::Member& member : machine_.roster()->members)
    cursor.positions[member.id] = cursor_.of(member.id);
  for (const auto& [origin, position] : cursor_.positions) {
    cursor.positions[origin] = position;
    furthest_committed_[origin] = std::max(furthest_committed_[origin], position.next);
  }
  const auto on_done = [this, cursor, run = machine_.run(),
                        began = world_.timeline.now()](const absl::Status& status) {
    if (!machine_.is_up() || machine_.run() != run) return;
    commit_due_ = !status.ok() || cursor_.positions != cursor.positions;
    if (commit_due_) machine_.enter(500ms, [this](Instant later) { commit(later); });
    if (!status.ok()) return;
    confirmed_ = cursor;
    confirmed_at_ = began;
    last_ended_at_ = world_.timeline.now();
    if (!registered_at_) first_began_at_ = began;
    registered_at_ = registered_at_.value_or(world_.timeline.now());
    must_commit_ = must_commit_ && commit_due_;
  };
  cursor_ = cursor;
  machine_.engine().commit(kName, cursor, on_done, now);
}

}  // namespace tallyrun::sim::fault
