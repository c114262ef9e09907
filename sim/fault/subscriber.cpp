#include "sim/fault/subscriber.h"

#include "sim/fault/oracle/boundaries.h"
#include "sim/fault/oracle/progress.h"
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
    commit_due_ = resuming_ = false;
  });
  connect_soon();
}

MemberId Subscriber::home() const { return machine_.id(); }

bool Subscriber::pins(const Entry& entry) const {
  if (!first_hold_ || entry.block.batches.empty()) return false;
  if (holds_.contains(entry.origin()) && holds_.at(entry.origin()) >= entry.tip.next_sequence) return false;
  return !is_forgotten(*first_hold_);
}

bool Subscriber::is_forgotten(const Confirmation& commit) const {
  return world_.oracle.record(home()).has_lied ||
         world_.oracle.may_have_forgotten({home(), commit.began, commit.ended});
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

// A ledger that has run all along need not ask where it is.
void Subscriber::connect(Instant now) {
  if (resuming_) return;
  subscription_.reset();
  if (kind_ == Kind::kNamed && !commit_due_ && dice_.chance(0.1)) back_up_or_restore();
  kind_ == Kind::kNamed && !commit_due_ && dice_.chance(0.7) ? resume(now) : subscribe(now);
}

// A ledger that is put back wants all since its backup to be held again.
void Subscriber::back_up_or_restore() {
  if (dice_.chance(0.5)) {
    backup_ = cursor_;
    return;
  }
  world_.trace.count("subscriber: goes back");
  cursor_ = backup_;
  must_commit_ = true;
}

void Subscriber::subscribe(Instant now) {
  if (kind_ == Kind::kNamed && must_commit_ && !commit_due_) commit(now);
  const auto start = kind_ == Kind::kAuditor ? custody::Start::kOldest : custody::Start::kBeginning;
  const auto wake = [this] { machine_.enter(dice_.up_to(slowness_), [this](Instant) { read(); }); };
  subscription_ = machine_.engine().delivery().subscribe({.cursor = cursor_, .start = start}, wake);
  read();
}

void Subscriber::resume(Instant now) {
  resuming_ = true;
  const auto on_answer = [this](const absl::StatusOr<ledger::Cursor>& kept) {
    machine_.enter(0s, [this, kept](Instant later) {
      resuming_ = false;
      if (absl::IsUnavailable(kept.status())) return;
      if (!must_commit_) on_resumed(kept);
      subscribe(later);
    });
  };
  machine_.engine().resume(kName, {}, on_answer, now);
}

// Goes back to the cursor that the node has kept.
void Subscriber::on_resumed(const absl::StatusOr<ledger::Cursor>& kept) {
  if (!kept.ok()) {
    const auto& own = world_.oracle.record(home());
    // No voter vouches for the disk of a removed member that has lost its mark.
    const bool is_unproven = machine_.engine().roster()->find(home()) == nullptr && own.booted_at >= 0s;
    const bool is_told =
        absl::IsFailedPrecondition(kept.status()) && (own.may_doubt_cursors() || is_unproven);
    world_.trace.expect(
        world_.trace.limit(is_told, "a named cursor lost, and said so") || is_forgotten(*last_commit_),
        "a cursor is kept", "{} says {}", home(), kept.status().ToString());
    must_commit_ = true;
    return;
  }
  for (const Machine& machine : world_.machines) {
    const MemberId origin = machine.id();
    const ledger::Sequence next = kept->of(origin).next;
    const auto& possible = possible_.try_emplace(origin, std::set{ledger::kFirstSequence}).first->second;
    world_.trace.expect(possible.contains(next) ||
                            (confirmations_.contains(origin) && is_forgotten(confirmations_.at(origin)) &&
                             next <= furthest_committed_[origin]),
                        "a cursor is kept", "{} resumes {} at {}, after a commit of {}", home(), origin, next,
                        confirmed_.of(origin).next);
  }
  // What the node hands out is as good as confirmed.
  on_confirmed(*kept, last_sent_at_);
  cursor_ = *kept;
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
  cursor_.positions[origin] = {run.first_sequence + run.batches.size(), run.hash};
}

// A liar's node may have been given what was forged in a liar's name.
bool Subscriber::is_beyond_promises(MemberId origin) const {
  return world_.oracle.record(home()).has_lied && world_.oracle.record(origin).has_lied;
}

// What a node knows of a peer may be that old: it waits for up to a lease to ask again, which takes another.
Moment Subscriber::lately() const {
  return world_.timeline.now() - 3 * world_.oracle.record(home()).lease_max;
}

bool Subscriber::may_have_missed(MemberId peer) const {
  return std::ranges::any_of(std::array{home(), peer}, [&](MemberId member) {
    const Record& record = world_.oracle.record(member);
    return !world_.machine(member).is_up() || record.hostile ||
           record.was_disturbed(lately(), world_.timeline.now());
  });
}

// The peer once had the block, on a disk that has come to harm. It may lack it, or have when last heard.
bool Subscriber::is_damaged_at(MemberId peer, const Entry& entry) const {
  const Record& record = world_.oracle.record(peer);
  const Moment harmed_at = peer == entry.origin() ? record.harmed_at : record.replicas_harmed_at;
  if (!entry.synced_by.contains(peer) || harmed_at < 0s) return false;
  const auto stored = entry.stored_at.find(peer);
  return !world_.machine(peer).holds(entry) || stored == entry.stored_at.end() || stored->second > lately() ||
         may_have_missed(peer);
}

// The block that follows the node's copy is damaged at its origin, or at a third of the voters.
bool Subscriber::is_damaged_elsewhere(MemberId origin) const {
  if (world_.oracle.record(origin).has_lied) return true;
  const std::uint64_t next = told_of(origin).tip.height + 1;
  const auto may_say_so = [&](MemberId peer) {
    return peer != home() &&
           std::ranges::any_of(world_.chronicle.stream(origin).entries, [&](const Entry& it) {
             return it.height() == next && (world_.oracle.record(peer).has_lied || is_damaged_at(peer, it));
           });
  };
  const auto& voters = machine_.engine().roster()->voters();
  return may_say_so(origin) || 3 * std::ranges::count_if(voters, may_say_so) >= std::ranges::distance(voters);
}

// Its node lacks a block below a floor that did not wait for it: it was suspended or past the longest
// lag, or the governors signed that.
bool Subscriber::is_stranded(MemberId origin) const {
  const custody::StreamStatus told = told_of(origin);
  const Stream& stream = world_.chronicle.stream(origin);
  const Entry* next = stream.block_of(cursor_.of(origin).next);
  const bool is_missed = next != nullptr && next->height() <= told.floor.height && !machine_.holds(*next);
  const Entry* lacked = is_missed ? next : stream.block_of(told.tip.next_sequence);
  return (is_missed || told.floor.height > told.tip.height) &&
         (std::ranges::any_of(stream.entries, &Entry::is_decreed) ||
          world_.oracle.record(home()).left_out_until >= 0s ||
          (lacked != nullptr && world_.oracle.is_past_longest_lag(*lacked)));
}

bool Subscriber::is_true(const custody::StreamFault& fault) const {
  using Kind = custody::StreamFault::Kind;
  const Stream& stream = world_.chronicle.stream(fault.origin);
  const ledger::Position at = cursor_.of(fault.origin);
  const Record& own = world_.oracle.record(home());
  if (is_beyond_promises(fault.origin)) return true;
  const std::optional<ledger::StreamEnd> end = end_under(*machine_.engine().roster(), fault.origin);
  const auto goes_further = [&] {
    if (!end) return is_damaged_elsewhere(fault.origin);
    return is_astray(end->position(), world_.chronicle.find_block(told_of(fault.origin).tip));
  };
  switch (fault.kind) {
    case Kind::kTrimmed:
      return at.next < stream.first_untrimmed();
    case Kind::kOtherHistory:
      if (std::ranges::any_of(own.retractions, [&](const Record::Retraction& it) {
            return it.origin == fault.origin && it.at >= machine_.started_at() && it.first < at.next &&
                   at.next <= it.last + 1;
          }))
        return true;
      return is_astray(at, world_.chronicle.find_block(told_of(fault.origin).tip)) ||
             (end && is_astray(at, world_.chronicle.find_block(end->tip)));
    case Kind::kForked:
      return own.halted_at_commits.contains(fault.origin) || stream.may_fork() ||
             (!world_.registry.is_member(home()) && stream.has_branches());
    case Kind::kDamaged:
      return told_of(fault.origin).damaged_bytes > 0 && own.was_ever_harmed();
    case Kind::kIncomplete:
      return goes_further() || is_stranded(fault.origin);
    case Kind::kInvalid:
      return world_.oracle.record(fault.origin).has_lied;
    case Kind::kStalled:
      break;
  }
  return goes_further() || world_.oracle.record(fault.origin).has_lied;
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

// Often only of the streams that have moved.
void Subscriber::commit(Instant now) {
  commit_due_ = true;
  for (const ledger::Member* member : machine_.roster()->everybody())
    cursor_.positions.try_emplace(member->id);
  ledger::Cursor cursor = cursor_;
  const bool is_whole = must_commit_ || dice_.chance(0.3);
  std::erase_if(cursor.positions, [&](const auto& entry) {
    const auto& possible = possible_.try_emplace(entry.first, std::set{ledger::kFirstSequence}).first->second;
    return !is_whole && entry.second == confirmed_.of(entry.first) && possible.size() == 1;
  });
  for (const auto& [origin, position] : cursor.positions) {
    possible_[origin].insert(position.next);
    furthest_committed_[origin] = std::max(furthest_committed_[origin], position.next);
    holds_[origin] = std::max(holds_[origin], position.next);
    world_.trace.say(Detail::kBatches, "{} is to commit {} at {}", home(), origin, position.next);
  }
  last_sent_at_ = world_.timeline.now();
  const auto on_done = [this, cursor, is_whole, read = cursor_, run = machine_.run(),
                        began = last_sent_at_](const absl::Status& status) {
    if (!machine_.is_up() || machine_.run() != run) return;
    world_.trace.say(Detail::kBatches, "{} says of the commit: {}", home(), status.ToString());
    const bool is_late = absl::IsOutOfRange(status), is_stored = status.ok() || is_late;
    world_.trace.expect(
        !is_late || world_.trace.limit(may_come_late(read, cursor), "a hold came too late, and was told so"),
        "an error is true", "{} says {}", home(), status.ToString());
    commit_due_ = !is_stored || cursor_ != read;
    if (commit_due_) machine_.enter(500ms, [this](Instant later) { commit(later); });
    if (!is_stored) return;
    on_confirmed(cursor, began);
    if (status.ok() && is_whole) on_held(cursor);
    must_commit_ = must_commit_ && commit_due_;
  };
  machine_.engine().commit(kName, cursor, on_done, now, custody::Scope::kAllStreams,
                           must_commit_ ? custody::Rewind::kAllowed : custody::Rewind::kRefused);
}

// The node's disk has lost the last position that it confirmed, and was then falsely declared current.
bool Subscriber::may_have_gone_back_unseen(MemberId origin) const {
  const Record& own = world_.oracle.record(home());
  const auto confirmed = confirmations_.find(origin);
  return confirmed != confirmations_.end() &&
         std::ranges::any_of(own.lapses, [&](const Record::Lapse& lapse) {
           return lapse.at >= confirmed->second.began && lapse.back_to <= confirmed->second.ended &&
                  own.vouched_for_at >= lapse.at;
         });
}

// Some block that the cursor needs was not held already, and could have been put to the voters.
bool Subscriber::may_come_late(ledger::Cursor held, const ledger::Cursor& sent) const {
  const Record& own = world_.oracle.record(home());
  // A node that is new or reinstated, or has lost its disk, goes by the voters' word on that.
  const auto lies = [&](const Machine& other) { return !world_.oracle.record(other.id()).is_truthful(); };
  const bool inherits = own.joined_at >= 0s || own.left_out_until >= 0s || own.may_doubt_cursors();
  if (own.has_lied || (inherits && std::ranges::any_of(world_.machines, lies))) return true;
  std::erase_if(held.positions, [&](const auto& it) {
    return !sent.positions.contains(it.first) && may_have_gone_back_unseen(it.first);
  });
  const Moment ripe = world_.timeline.now() - scaled(world_.setup.retention, 0.99);
  return std::ranges::any_of(world_.machines, [&](const Machine& origin) {
    const bool may_hurry = world_.oracle.record(origin.id()).hostile;
    return std::ranges::any_of(world_.chronicle.stream(origin.id()).entries, [&](const Entry& entry) {
      const bool was_unheeded = own.may_doubt_cursors() || own.left_out_until >= entry.sealed_at;
      return entry.tip.next_sequence > held.of(origin.id()).next &&
             (entry.trimmed || ((may_hurry || entry.sealed_at <= ripe) &&
                                (was_unheeded || !pins(entry) || world_.oracle.is_past_longest_lag(entry))));
    });
  });
}

void Subscriber::on_held(const ledger::Cursor& cursor) {
  bool is_more = !first_hold_;
  for (const auto& [origin, position] : cursor.positions)
    is_more |= std::exchange(holds_[origin], position.next) > position.next;
  if (is_more) first_hold_ = last_commit_;
}

void Subscriber::on_confirmed(const ledger::Cursor& cursor, Moment began) {
  last_commit_ = {began, world_.timeline.now()};
  for (const auto& [origin, position] : cursor.positions) {
    if (possible_[origin] != std::set{position.next}) confirmations_[origin] = *last_commit_;
    possible_[origin] = {position.next};
    confirmed_.positions[origin] = position;
  }
}

}  // namespace tallyrun::sim::fault
