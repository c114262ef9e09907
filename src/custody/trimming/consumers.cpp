#include "custody/trimming/consumers.h"

#include "base/try.h"

namespace tallyrun::custody {
namespace {

constexpr std::size_t kNameBytesMax = 64;
constexpr std::size_t kCallsWaitingMax = 4096;

ConsumerTag tag_of(std::string_view name) {
  constexpr int kBitsDropped = 32 - 28;
  const ledger::Digest hash = ledger::sha256(as_bytes(name));
  return std::max(Reader{hash}.fixed<ConsumerTag>() >> kBitsDropped, kAnyConsumer + 1);
}

bool is_in_scope(const NamedCursor& consumer, MemberId origin) {
  return consumer.scope != Scope::kNamedStreams || consumer.cursor.positions.contains(origin);
}

// A consumer of some streams may have had more of them than it has shown since, or all. The stand-in holds
// those, and the streams of newcomers.
bool may_have_had_more(const NamedCursor& consumer) {
  return !std::ranges::all_of(consumer.in_doubt, std::bind_front(is_in_scope, std::cref(consumer)));
}

bool needs_stand_in(const ConsumerMemory& memory) {
  return !memory.lost.empty() ||
         std::ranges::any_of(memory.named, [](const auto& entry) { return may_have_had_more(entry.second); });
}

std::optional<ledger::Sequence> hold_of(const NamedCursor& consumer, MemberId origin) {
  if (consumer.in_doubt.contains(origin)) return ledger::kFirstSequence;
  if (!is_in_scope(consumer, origin) && !may_have_had_more(consumer)) return std::nullopt;
  return consumer.cursor.of(origin).next;
}

void dismiss_stand_in(ConsumerMemory& memory) {
  memory.lost.clear();
  for (auto& entry : memory.named)
    std::erase_if(entry.second.in_doubt, [&](MemberId origin) { return !is_in_scope(entry.second, origin); });
}

ledger::Sequence passed_in(const ConsumerMemory& memory, MemberId origin) {
  if (!memory.lost.empty()) return 0;
  ledger::Sequence passed = UINT64_MAX;
  for (const auto& [name, consumer] : memory.named)
    passed = std::min(passed, hold_of(consumer, origin).value_or(passed));
  return passed;
}

absl::Status not_found(const std::string& name) {
  return absl::NotFoundError(fmt::format("there is no consumer '{}'", name));
}

}  // namespace

bool Consumers::is_lost(const std::string& name) const {
  const ConsumerMemory& memory = memory_.latest();
  return !memory.named.contains(name) &&
         (memory.lost.contains(tag_of(name)) || memory.lost.contains(kAnyConsumer));
}

std::set<MemberId> Consumers::all_streams() const {
  std::set<MemberId> origins;
  for (const ledger::Member* member : context_.roster->everybody()) origins.insert(member->id);
  return origins;
}

absl::Status Consumers::check(const std::string& name, const ledger::Cursor& cursor) const {
  if (name.empty() || name.size() > kNameBytesMax || name == kLostConsumers) {
    return absl::InvalidArgumentError(fmt::format("a consumer's name has 1 to {} characters", kNameBytesMax));
  }
  if (!cursor.positions.empty() && index_of(cursor.positions.rbegin()->first) >= context_.id_limit) {
    // Until a majority has heard its start, a node may have lost a newer roster with its disk.
    return {confirmed_ == 0 ? absl::StatusCode::kUnavailable : absl::StatusCode::kInvalidArgument,
            "the cursor names a member that is not in the roster"};
  }
  const ConsumerMemory& memory = memory_.latest();
  const std::size_t count = memory.named.size() + memory.lost.size() - memory.lost.count(kAnyConsumer);
  if (count >= kConsumersMax && !memory.named.contains(name) && !memory.lost.contains(tag_of(name))) {
    return absl::ResourceExhaustedError(
        fmt::format("a node keeps at most {} consumers; an operator can remove one", kConsumersMax));
  }
  return absl::OkStatus();
}

// A stream that is trimmed already or has forked, and that the commit does not name, is no news: its reader
// gets a fault.
absl::Status Consumers::check_hold(const std::string& name, const ledger::Cursor& committed) const {
  if (!releases_.can_hold())
    return absl::UnavailableError("the node has not yet heard how far the streams are trimmed already");
  const auto found = memory_.latest().named.find(name);
  if (found == memory_.latest().named.end()) return absl::OkStatus();
  for (const MemberId origin : all_streams()) {
    const std::optional<ledger::Sequence> hold = hold_of(found->second, origin);
    const ledger::Sequence safe_from = releases_.holds_from(origin);
    if (!hold || *hold >= safe_from || found->second.in_doubt.contains(origin)) continue;
    const bool is_reported =
        *hold < context_.archive.extent(origin).begin.next_sequence || memory_.keeper().has_forked(origin);
    if (is_reported && !committed.positions.contains(origin)) continue;
    return absl::OutOfRangeError(fmt::format(
        "'{}' is stored, but comes too late to hold the stream of {} before batch {}: the members "
        "have trimmed that, or may",
        name, context_.name_of(origin), safe_from));
  }
  return absl::OkStatus();
}

// All batches before this one are known to be saved. A copy may never reach a floor, or a closed stream's
// end.
ledger::Sequence Consumers::known_end(MemberId origin) const {
  const ledger::StreamEnd* closed = context_.end_of(origin);
  return std::max({context_.archive.extent(origin).end.next_sequence, releases_.floor_at(origin),
                   closed != nullptr ? closed->tip.next_sequence : ledger::kFirstSequence});
}

absl::Status Consumers::check_move(const NamedCursor& consumer, MemberId origin, ledger::Sequence next,
                                   Rewind rewind) const {
  const ledger::Sequence stands_at =
      consumer.in_doubt.contains(origin) ? ledger::kFirstSequence : consumer.cursor.of(origin).next;
  const ledger::Sequence end = known_end(origin);
  const auto refuse = [&](absl::StatusCode code, const std::string& why) {
    return absl::Status{code, fmt::format("position {} in the stream of {} is not stored: {}", next,
                                          context_.name_of(origin), why)};
  };
  if (next < stands_at && rewind == Rewind::kRefused) {
    return refuse(absl::StatusCode::kFailedPrecondition,
                  fmt::format("the consumer is at {} already; to go back, commit with `rewind`", stands_at));
  }
  if (next <= std::max(stands_at, end)) return absl::OkStatus();
  if (origin == context_.self && confirmed_ != 0)
    return refuse(absl::StatusCode::kFailedPrecondition, fmt::format("batch {} has not been saved", end));
  return refuse(absl::StatusCode::kUnavailable, fmt::format("this node does not have batch {} yet", end));
}

NamedCursor& Consumers::find_or_create(const std::string& name, Scope scope, Instant now) {
  const bool is_new = !memory_.latest().named.contains(name), was_lost = is_lost(name);
  hurry_ |= is_new;
  ConsumerMemory& memory = memory_.change(is_new ? now : now + context_.periods.background());
  NamedCursor& consumer = memory.named.try_emplace(name, NamedCursor{.scope = scope}).first->second;
  if (was_lost) {
    consumer.in_doubt = all_streams();
    memory.lost.erase(tag_of(name));
    if (scope == Scope::kAllStreams) consumer.scope = Scope::kForgotten;  // a commit says nothing of it
  }
  Recent& recent = recent_.try_emplace(name, Recent{.is_new = is_new && !was_lost}).first->second;
  recent.counter = next_counter();
  return consumer;
}

// A stream that has stopped at this node must not keep the consumer from releasing the others.
absl::Status Consumers::move(const std::string& name, NamedCursor& consumer, const ledger::Cursor& cursor,
                             Rewind rewind) {
  const bool may_have_had_all = consumer.scope == Scope::kForgotten || may_have_had_more(consumer);
  absl::Status objection;
  for (const auto& [origin, position] : cursor.positions) {
    ledger::Position& kept = consumer.cursor.positions[origin];  // so it holds that stream in any case
    const absl::Status verdict = check_move(consumer, origin, position.next, rewind);
    objection.Update(verdict);
    if (!verdict.ok()) continue;
    kept = position;
    consumer.in_doubt.erase(origin);
    recent_.at(name).committed.insert(origin);
  }
  if (may_have_had_all && consumer.in_doubt.empty()) consumer.scope = Scope::kAllStreams;
  return objection;
}

// A reader may be ahead of the node, and waits then. Nobody hears of an objection here, so it is kept as
// doubt.
absl::Status Consumers::enrol(const std::string& name, const ledger::Cursor& cursor, Scope scope,
                              Instant now) {
  TALLYRUN_TRY(check(name, cursor));
  NamedCursor& consumer = find_or_create(name, scope, now);
  move(name, consumer, cursor, Rewind::kRefused).IgnoreError();
  for (const auto& [origin, position] : cursor.positions) {
    if (consumer.cursor.of(origin).next >= position.next) continue;
    consumer.in_doubt.insert(origin);
    recent_.at(name).committed.erase(origin);
  }
  return absl::OkStatus();
}

void Consumers::commit(const std::string& name, const ledger::Cursor& cursor, Scope scope, Rewind rewind,
                       OnDone on_done, Instant now) {
  if (const absl::Status status = check(name, cursor); !status.ok()) return on_done(status);
  const absl::Status objection = move(name, find_or_create(name, scope, now), cursor, rewind);
  auto on_confirmed = [=, this, on_done = std::move(on_done)](absl::Status status) mutable {
    // Usually the batches that were missing have come meanwhile.
    const auto is_reached = [this](const auto& entry) { return entry.second.next <= known_end(entry.first); };
    if (status.ok() && absl::IsUnavailable(objection) && recent_.contains(name) &&
        std::ranges::all_of(cursor.positions, is_reached))
      return commit(name, cursor, scope, rewind, std::move(on_done), now);
    status.Update(objection);
    on_done(status.ok() ? check_hold(name, cursor) : status);
  };
  await(next_counter(), /*holds=*/true, std::move(on_confirmed), now);
}

absl::Status Consumers::act_as(const Caller& caller, const std::string& name,
                               const std::function<void()>& act, Instant now) {
  const auto& named = memory_.latest().named;
  const std::string owner = named.contains(name) ? named.at(name).owner : "";
  if (!owner.empty() && owner != caller.name && !caller.is_operator)
    return absl::PermissionDeniedError(fmt::format(R"(the consumer '{}' belongs to "{}")", name, owner));
  // An operator who puts a lost consumer back must not lock its ledger out.
  const bool takes_it = owner.empty() && !caller.name.empty() &&
                        (!caller.is_operator || !(named.contains(name) || is_lost(name)));
  act();
  if (takes_it && named.contains(name)) memory_.change(now).named.at(name).owner = caller.name;
  return absl::OkStatus();
}

void Consumers::remove(const std::string& name, OnDone on_done, Instant now) {
  const ConsumerMemory& memory = memory_.latest();
  if (name == kLostConsumers && needs_stand_in(memory)) {
    dismiss_stand_in(memory_.change(now));
  } else if (memory.named.contains(name)) {
    memory_.change(now).named.erase(name);
    recent_.erase(name);
  } else if (memory.lost.contains(tag_of(name))) {
    memory_.change(now).lost.erase(tag_of(name));
  } else if (last_removal_ <= confirmed_) {
    return on_done(not_found(name));
  } else {
    // That may have been of this name, and a crash could take it back.
    auto on_confirmed = [name, on_done = std::move(on_done)](const absl::Status& status) mutable {
      on_done(status.ok() ? not_found(name) : status);
    };
    return await(last_removal_, /*holds=*/false, std::move(on_confirmed), now);
  }
  hurry_ = true;
  last_removal_ = next_counter();
  await(last_removal_, /*holds=*/false, std::move(on_done), now);
}

void Consumers::resume(const std::string& name, const Interest& interest, OnResumed on_resumed, Instant now) {
  const bool was_lost = is_lost(name);
  if (!was_lost && !memory_.latest().named.contains(name)) return on_resumed(not_found(name));
  const NamedCursor kept =
      was_lost ? NamedCursor{.in_doubt = all_streams()} : memory_.latest().named.at(name);

  ledger::Cursor cursor = interest.cursor, restored;
  std::vector<MemberId> unknown;
  const auto& wanted = interest.origins;
  for (const MemberId origin : wanted.empty() ? all_streams() : std::set(wanted.begin(), wanted.end())) {
    const auto [place, is_ours] = cursor.positions.try_emplace(origin, kept.cursor.of(origin));
    if (!kept.in_doubt.contains(origin)) continue;
    if (is_ours) unknown.push_back(origin);
    restored.positions.insert(*place);
  }
  if (!unknown.empty()) {
    return on_resumed(absl::FailedPreconditionError(
        fmt::format("this node's disk was lost or rewound, or may have been, so it cannot tell how far '{}' "
                    "has read the streams of {}; "
                    "commit or bring a position for each, or have an operator remove '{}'",
                    name, context_.names_of(unknown),
                    was_lost && !memory_.latest().lost.contains(tag_of(name)) ? kLostConsumers : name)));
  }
  if (!restored.positions.empty()) {
    const absl::Status status = enrol(name, restored, interest.scope(), now);
    if (!status.ok()) return on_resumed(status);
  }

  if (memory_.latest().named.at(name).scope == Scope::kForgotten)
    memory_.change(now).named.at(name).scope = interest.scope();

  // What is not confirmed yet, a crash could take back.
  const std::uint64_t counter = recent_.contains(name) ? recent_.at(name).counter : 1;
  if (counter <= confirmed_) return on_resumed(std::move(cursor));
  hurry_ = true;
  auto on_confirmed = [cursor, on_resumed = std::move(on_resumed)](const absl::Status& status) {
    status.ok() ? on_resumed(cursor) : on_resumed(status);
  };
  await(counter, /*holds=*/false, std::move(on_confirmed), now);
}

void Consumers::await(std::uint64_t counter, bool holds, OnDone on_done, Instant now) {
  if (unconfirmed_.size() >= kCallsWaitingMax) return on_done(absl::UnavailableError("too many calls wait"));
  unconfirmed_.push_back({counter, holds, now + context_.periods.lease(), std::move(on_done)});
}

void Consumers::confirm(std::uint64_t counter, Instant now) {
  confirmed_ = counter;
  for (; !unconfirmed_.empty(); unconfirmed_.pop_front()) {
    Change& change = unconfirmed_.front();
    const bool waits = change.counter > counter || (change.holds && !releases_.can_hold());
    if (waits && now < change.deadline) return;
    change.on_done(
        change.counter <= counter
            ? absl::OkStatus()
            : absl::UnavailableError("the change has not reached this node's disk and a majority yet"));
  }
}

std::vector<Consumer> Consumers::list() const {
  std::vector<Consumer> consumers;
  if (needs_stand_in(memory_.stored())) consumers.push_back({std::string{kLostConsumers}, {}, true});
  for (const auto& [name, consumer] : memory_.stored().named) {
    const bool rewound =
        std::ranges::any_of(consumer.in_doubt, std::bind_front(is_in_scope, std::cref(consumer)));
    consumers.push_back({name, consumer.cursor, rewound, consumer.scope == Scope::kNamedStreams});
  }
  return consumers;
}

void Consumers::on_start_repeated() {
  recent_.clear();
  last_removal_ = 0;
  is_recollected_ = false;
  for (Change& change : std::exchange(unconfirmed_, {}))
    change.on_done(absl::UnavailableError("the node no longer knows whether its disk is current"));
}

void Consumers::on_recovered(const std::set<ConsumerTag>& remembered, Instant now) {
  ConsumerMemory& memory = memory_.change(now);
  const bool is_whole = !remembered.contains(kAnyConsumer);
  memory.lost = remembered;
  for (auto& [name, consumer] : memory.named) {
    memory.lost.erase(tag_of(name));
    const Recent& recent = recent_[name];
    if (recent.is_new && is_whole && !remembered.contains(tag_of(name))) continue;
    consumer.in_doubt = all_streams();
    for (const MemberId origin : recent.committed) consumer.in_doubt.erase(origin);
    // It names every stream, so no stand-in would hold those of newcomers.
    if (consumer.scope == Scope::kNamedStreams && !may_have_had_more(consumer))
      consumer.scope = Scope::kAllStreams;
  }
  if (memory.lost.empty()) return;
  outbox_.warn(
      "consumers",
      is_whole ? fmt::format("{} named consumers were lost with the disk; no member trims until they are "
                             "back, or the consumer '{}' is removed",
                             memory.lost.size(), kLostConsumers)
               : fmt::format(
                     "too few members can say whether this disk lacks named consumers or their commits; no "
                     "member trims, and no unknown name resumes, until the consumer '{}' is removed",
                     kLostConsumers));
}

std::vector<ConsumerTag> Consumers::tags() const {
  std::vector<ConsumerTag> tags{memory_.stored().lost.begin(), memory_.stored().lost.end()};
  for (const auto& [name, consumer] : memory_.stored().named) tags.push_back(tag_of(name));
  // An old disk may have brought back some that were removed.
  return tags.size() <= kConsumersMax ? tags : std::vector{kAnyConsumer};
}

ledger::Sequence Consumers::passed(MemberId origin) const {
  return std::min(passed_in(memory_.stored(), origin), passed_in(memory_.latest(), origin));
}

}  // namespace tallyrun::custody
