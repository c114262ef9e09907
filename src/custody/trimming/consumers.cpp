#include "custody/trimming/consumers.h"

#include "base/try.h"

namespace tallyrun::custody {
namespace {

constexpr std::size_t kNameBytesMax = 64;
constexpr std::size_t kCommitsWaitingMax = 4096;

ConsumerTag tag_of(std::string_view name) {
  constexpr int kBitsDropped = 64 - 28;
  return static_cast<ConsumerTag>(ledger::mark_of(ledger::sha256(as_bytes(name))) >> kBitsDropped);
}

ledger::Sequence passed_in(const ConsumerMemory& memory, MemberId origin) {
  if (!memory.lost.empty()) return 0;
  ledger::Sequence passed = UINT64_MAX;
  for (const auto& [name, consumer] : memory.named) {
    if (consumer.scope == Scope::kNamedStreams && !consumer.cursor.positions.contains(origin)) continue;
    passed = std::min(passed, consumer.cursor.of(origin).next);
  }
  return passed;
}

}  // namespace

absl::Status Consumers::check(const std::string& name, const ledger::Cursor& cursor) const {
  if (name.empty() || name.size() > kNameBytesMax || name == kLostConsumers) {
    return absl::InvalidArgumentError(fmt::format("a consumer's name has 1 to {} characters", kNameBytesMax));
  }
  if (!cursor.positions.empty() && index_of(cursor.positions.rbegin()->first) >= context_.id_limit) {
    // A node that recovers may have lost a newer roster.
    return {memory_.keeper().latest().own.recovering ? absl::StatusCode::kUnavailable
                                                     : absl::StatusCode::kInvalidArgument,
            "the cursor names a member that is not in the roster"};
  }
  const auto& [named, lost] = memory_.latest();
  if (named.size() + lost.size() >= kConsumersMax && !named.contains(name) && !lost.contains(tag_of(name))) {
    return absl::ResourceExhaustedError(fmt::format("a node keeps at most {} consumers", kConsumersMax));
  }
  if (unconfirmed_.size() >= kCommitsWaitingMax)
    return absl::ResourceExhaustedError("too many commits are waiting");
  return absl::OkStatus();
}

absl::Status Consumers::enrol(const std::string& name, const ledger::Cursor& cursor, Scope scope,
                              Instant now) {
  TALLYRUN_TRY(check(name, cursor));
  const bool is_new = !memory_.latest().named.contains(name);
  ConsumerMemory& memory = memory_.change(is_new ? now : now + context_.periods.background());
  if (is_new) memory.lost.erase(tag_of(name));
  NamedCursor& consumer = memory.named.try_emplace(name, NamedCursor{.scope = scope}).first->second;
  for (const auto& [origin, position] : cursor.positions) consumer.cursor.positions[origin] = position;
  if (!cursor.positions.empty()) {
    consumer.rewound = false;
    committed_.insert(name);
  }
  return absl::OkStatus();
}

void Consumers::commit(const std::string& name, const ledger::Cursor& cursor, Scope scope, OnDone on_done,
                       Instant now) {
  const bool is_new = !memory_.latest().named.contains(name);
  if (const absl::Status status = enrol(name, cursor, scope, now); !status.ok()) return on_done(status);
  hurry_ |= is_new;
  await_confirmation(std::move(on_done), now);
}

void Consumers::remove(const std::string& name, OnDone on_done, Instant now) {
  if (name == kLostConsumers && !memory_.latest().lost.empty()) {
    memory_.change(now).lost.clear();
  } else if (memory_.latest().named.contains(name)) {
    memory_.change(now).named.erase(name);
    committed_.erase(name);
  } else {
    return on_done(absl::NotFoundError(fmt::format("there is no consumer '{}'", name)));
  }
  hurry_ = true;
  await_confirmation(std::move(on_done), now);
}

void Consumers::await_confirmation(OnDone on_done, Instant now) {
  unconfirmed_.push_back(
      {memory_.keeper().latest().own.counter + 1, now + context_.periods.lease(), std::move(on_done)});
}

void Consumers::confirm(std::uint64_t counter, Instant now) {
  for (; !unconfirmed_.empty(); unconfirmed_.pop_front()) {
    Change& change = unconfirmed_.front();
    if (change.counter > counter && now < change.deadline) return;
    change.on_done(
        change.counter <= counter
            ? absl::OkStatus()
            : absl::UnavailableError("the change has not reached this node's disk and a majority yet"));
  }
}

absl::StatusOr<ledger::Cursor> Consumers::resume(const std::string& name) const {
  const ConsumerMemory& memory = memory_.latest();
  const auto found = memory.named.find(name);
  if (found == memory.named.end() ? memory.lost.contains(tag_of(name)) : found->second.rewound) {
    return absl::FailedPreconditionError(fmt::format(
        "this node's disk was lost or rewound, so it cannot tell how far '{}' has read; commit a cursor",
        name));
  }
  if (found == memory.named.end()) return absl::NotFoundError(fmt::format("there is no consumer '{}'", name));
  return found->second.cursor;
}

std::vector<Consumer> Consumers::list() const {
  std::vector<Consumer> consumers;
  if (!memory_.latest().lost.empty()) consumers.push_back({std::string{kLostConsumers}, {}, true});
  for (const auto& [name, consumer] : memory_.latest().named) {
    consumers.push_back({name, consumer.cursor, consumer.rewound});
  }
  return consumers;
}

void Consumers::on_recovered(std::span<const ConsumerTag> remembered, Instant now) {
  ConsumerMemory& memory = memory_.change(now);
  memory.lost = {remembered.begin(), remembered.end()};
  for (auto& [name, consumer] : memory.named) {
    consumer.rewound = !committed_.contains(name);
    memory.lost.erase(tag_of(name));
  }
  if (memory.lost.empty()) return;
  outbox_.warn("consumers", fmt::format("{} named consumers were lost with the disk; no member trims until "
                                        "they are back, or the consumer '{}' is removed",
                                        memory.lost.size(), kLostConsumers));
}

std::vector<ConsumerTag> Consumers::tags() const {
  std::vector<ConsumerTag> tags{memory_.stored().lost.begin(), memory_.stored().lost.end()};
  for (const auto& [name, consumer] : memory_.stored().named) tags.push_back(tag_of(name));
  tags.resize(
      std::min(tags.size(), kConsumersMax));  // an old disk may have brought back some that were removed
  return tags;
}

ledger::Sequence Consumers::passed(MemberId origin) const {
  return std::min(passed_in(memory_.stored(), origin), passed_in(memory_.latest(), origin));
}

}  // namespace tallyrun::custody
