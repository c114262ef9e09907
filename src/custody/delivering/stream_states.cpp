#include "custody/delivering/stream_states.h"

#include <fmt/format.h>

#include "custody/delivering/guess.h"
#include "custody/delivering/stream_reader.h"
#include "custody/delivering/walk.h"
#include "custody/keeping/records.h"
#include "ledger/gap_budget.h"

namespace tallyrun::custody {
namespace {

using Checkpoints = std::vector<ledger::Checkpoint>;

// A larger record is written less often.
constexpr std::size_t kBytesPerPeriod = 256 << 10;

// From the first that lies on the stream, which may have been cut or trimmed since a snapshot was taken.
absl::StatusOr<ledger::Checkpoint> walk_from_any(const Context& context, const Checkpoints& bases, Offset end,
                                                 std::span<const ledger::ProducerId> producers) {
  for (const ledger::Checkpoint& base : bases) {
    absl::StatusOr<ledger::Checkpoint> reached =
        walk(context.archive, context.network, base, {.offset = end});
    if (absl::IsDataLoss(reached.status())) {
      const auto guessed = guess_past_damage(context.archive, context.network, base, producers);
      if (guessed && guessed->tip.offset <= end) return *guessed;
    }
    if (reached.ok() ? reached->tip != base.tip : !absl::IsNotFound(reached.status())) return reached;
  }
  return absl::NotFoundError("no checkpoint lies on the stream");
}

}  // namespace

StreamStates::StreamStates(const Context& context, FloorOf floor_of, OnRebuilt on_rebuilt, OnBlock on_block)
    : context_{context},
      floor_of_{std::move(floor_of)},
      on_rebuilt_{std::move(on_rebuilt)},
      on_block_{std::move(on_block)} {
  const auto record =
      parse_record<StatesRecord>(context.recall(StatesRecord::kName, store::Store::kReplicas));
  for (ledger::Checkpoint& snapshot : record.value_or(StatesRecord{}).checkpoints) {
    // Release 0.5.0 leaves this out after an epoch block.
    if (snapshot.tip.mark != ledger::mark_of(snapshot.hash_read())) {
      snapshot.last_read = position_before(context.archive, snapshot.origin, snapshot.tip.next_sequence)
                               .value_or(ledger::Position{})
                               .hash;
    }
    streams_[snapshot.origin].snapshots.push_back(std::move(snapshot));
  }
}

bool StreamStates::prepare(MemberId origin, const ledger::Tip& end) {
  Stream& stream = streams_[origin];
  if (std::exchange(stream.end, end) != end) {
    stream.state.reset();
    stream.found_no_base = false;
    if (!stream.replaying) rebuild(origin, bases_of(origin));
  }
  return stream.state.has_value();
}

ledger::BlockFlaw StreamStates::advance(const ledger::HashedBlock& block, const ledger::Tip& tip) {
  Stream& stream = streams_.at(block.header.origin);
  ledger::BlockFlaw flaw = stream.state.value().advance(block, block.hash);
  if (!flaw) flaw = check_entry(block.header, *context_.roster);
  if (!flaw) flaw = check_gap_budget(block.header, stream.state.value().numbers, *context_.roster);
  if (block.header.incarnation < stream.seal.incarnation)
    flaw = fmt::format("block {} goes back to an earlier epoch", block.header.height);
  stream.end = tip;
  stream.seal = block.seal();
  if (flaw) stream.end.reset(), stream.state.reset();
  if (!flaw) on_block_(block.header.origin, tip);
  return flaw;
}

const ledger::StreamState* StreamStates::state_at(MemberId origin, const ledger::Tip& end) const {
  const Stream* const found = streams_.find(origin);
  return found != nullptr && found->end == end && found->state ? &*found->state : nullptr;
}

std::optional<ledger::Checkpoint> StreamStates::checkpoint_at(MemberId origin, const ledger::Tip& end) const {
  const Stream* const stream = streams_.find(origin);
  if (stream == nullptr) return std::nullopt;
  if (const ledger::StreamState* state = state_at(origin, end))
    return checkpoint_of(origin, end, *state, stream->seal);
  // A stream that takes no more blocks is not prepared.
  const auto found = std::ranges::find(stream->snapshots, end, &ledger::Checkpoint::tip);
  return found == stream->snapshots.end() ? std::nullopt : std::optional{*found};
}

bool StreamStates::lacks_base(MemberId origin) const {
  return streams_.of(origin).found_no_base && !streams_.of(origin).state;
}

// The points from which a walk could reach the end, the nearest first.
Checkpoints StreamStates::bases_of(MemberId origin) const {
  const Stream& stream = streams_.at(origin);
  Checkpoints bases = stream.snapshots;
  bases.push_back({origin});
  if (ledger::Checkpoint floor = floor_of_(origin); floor.tip.height > 0) bases.push_back(std::move(floor));
  std::erase_if(bases, [&](const ledger::Checkpoint& base) { return base.tip.offset > stream.end->offset; });
  std::ranges::stable_sort(bases, std::greater{}, [](const auto& base) { return base.tip.offset; });
  return bases;
}

void StreamStates::rebuild(MemberId origin, Checkpoints bases) {
  Stream& stream = streams_.at(origin);
  for (const ledger::Checkpoint& base : bases) {
    if (base.tip != stream.end) continue;
    stream.state = base.state(context_.network);
    stream.seal = base.seal;
    if (stream.state) return;
  }
  stream.replaying = true;
  std::vector<ledger::ProducerId> producers;
  if (const ledger::Member* member = context_.roster->find_present_or_former(origin))
    std::ranges::transform(member->producers, std::back_inserter(producers), &ledger::Producer::id);
  context_.run(
      context_.reads_of(origin),
      [&context = context_, bases = std::move(bases), end = stream.end->offset,
       producers = std::move(producers)] { return walk_from_any(context, bases, end, producers); },
      [this, &stream, origin, end = *stream.end](absl::StatusOr<ledger::Checkpoint> reached, Instant now) {
        stream.replaying = false;
        stream.found_no_base = stream.end == end && absl::IsNotFound(reached.status());
        if (stream.end != end || !reached.ok()) return;  // the next tick begins again
        rebuild(origin, {*std::move(reached)});
        if (stream.state) on_rebuilt_(origin, now);
      });
}

void StreamStates::tick(Instant now) {
  for (auto& [origin, stream] : streams_) {
    if (!stream.end || stream.state || stream.replaying) continue;
    rebuild(origin, bases_of(origin));
    if (stream.state) on_rebuilt_(origin, now);
  }
  if (now < snapshot_at_ || writes_ > 0 || is_stopped_) return;
  snapshot_at_ =
      now + context_.periods.background() * static_cast<int>(1 + store_snapshots() / kBytesPerPeriod);
}

void StreamStates::stop() {
  if (!std::exchange(is_stopped_, true)) store_snapshots();
}

// False if there is nothing new.
bool StreamStates::take_snapshot(MemberId origin, Stream& stream) {
  Checkpoints& snapshots = stream.snapshots;
  const ledger::Tip last = snapshots.empty() ? ledger::Tip{} : snapshots.back().tip;
  if (!stream.state || origin == context_.self || stream.end == last) return false;
  const Offset durable = std::min(context_.archive.extent(origin).durable.offset, stream.end->offset);
  std::erase_if(snapshots, [&](const ledger::Checkpoint& it) { return it.tip.offset > durable; });
  snapshots.push_back(checkpoint_at(origin, *stream.end).value());
  const std::ptrdiff_t needed = stream.end->offset <= durable ? 1 : 2;
  snapshots.erase(snapshots.begin(), snapshots.end() - std::min(needed, std::ssize(snapshots)));
  return true;
}

// Returns the size of what it writes.
std::size_t StreamStates::store_snapshots() {
  for (auto& [origin, stream] : streams_) is_unstored_ |= take_snapshot(origin, stream);
  if (!std::exchange(is_unstored_, false)) return 0;
  Checkpoints all;
  for (const auto& [origin, stream] : streams_)
    all.insert(all.end(), stream.snapshots.begin(), stream.snapshots.end());
  Bytes record = encode_record(StatesRecord{std::move(all)});
  const std::size_t size = record.size();
  ++writes_;
  context_.run(
      Executor::kReplicaUpkeep,
      [&archive = context_.archive, record = std::move(record)] {
        return archive.put(StatesRecord::kName, record, store::Store::kReplicas);
      },
      [this](const absl::Status& status, Instant) {
        --writes_;
        is_unstored_ |= !status.ok();
      });
  return size;
}

}  // namespace tallyrun::custody
