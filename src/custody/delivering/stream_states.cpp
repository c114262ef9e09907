// The record of snapshots is (origin tip roster_version numbers_length numbers)*.
#include "custody/delivering/stream_states.h"

namespace tallyrun::custody {
namespace {

constexpr std::string_view kRecord = "states";
// What one job reads, so that a long replay shares the workers.
constexpr std::size_t kStepBytes = 4 << 20;

}  // namespace

StreamStates::StreamStates(const Context& context, FloorOf floor_of, OnRebuilt on_rebuilt)
    : context_{context}, floor_of_{std::move(floor_of)}, on_rebuilt_{std::move(on_rebuilt)} {
  const Bytes record = context.archive.get(kRecord, store::Store::kReplicas).value_or(Bytes{});
  for (Reader reader{record}; reader.left() > 0;) {
    const MemberId origin = member_at(reader.varint(UINT16_MAX));
    const ledger::Tip tip = ledger::read_tip(reader);
    const std::uint64_t roster_version = reader.varint();
    std::optional<ledger::SavedNumbers> numbers = ledger::SavedNumbers::parse(reader.sized_bytes());
    if (!reader.ok() || !numbers) break;
    streams_[origin].synced = Snapshot{tip, {roster_version, *std::move(numbers)}};
  }
}

bool StreamStates::prepare(MemberId origin, const ledger::Tip& end) {
  Stream& stream = streams_[origin];
  if (std::exchange(stream.end, end) != end) {
    stream.state.reset();
    rebuild(origin, std::nullopt);
  }
  return stream.state.has_value();
}

ledger::BlockFlaw StreamStates::advance(const ledger::Block& block, const ledger::Tip& tip) {
  Stream& stream = streams_.at(block.header.origin);
  ledger::BlockFlaw flaw = stream.state.value().advance(block);
  stream.end = tip;
  if (flaw) stream.end.reset(), stream.state.reset();
  return flaw;
}

const ledger::StreamState* StreamStates::state_at(MemberId origin, const ledger::Tip& end) const {
  const Stream* const found = streams_.find(origin);
  return found != nullptr && found->end == end && found->state ? &*found->state : nullptr;
}

// The points from which a replay could reach the end, the nearest first.
std::vector<StreamStates::Snapshot> StreamStates::bases_of(MemberId origin) const {
  const Stream& stream = streams_.at(origin);
  std::vector<Snapshot> bases{Snapshot{}};
  const ledger::Checkpoint checkpoint = floor_of_(origin);
  if (std::optional<ledger::StreamState> state = checkpoint.state(context_.network))
    bases.push_back({checkpoint.tip, *std::move(state)});
  if (stream.synced) bases.push_back(*stream.synced);
  std::erase_if(bases, [&](const Snapshot& base) { return base.tip.offset > stream.end->offset; });
  std::stable_sort(bases.begin(), bases.end(), [](const Snapshot& left, const Snapshot& right) {
    return left.tip.offset > right.tip.offset;
  });
  return bases;
}

void StreamStates::rebuild(MemberId origin, std::optional<Replayed> from) {
  Stream& stream = streams_.at(origin);
  if (stream.replaying) return;
  std::vector<Snapshot> bases = from ? std::vector<Snapshot>{} : bases_of(origin);
  if (!bases.empty() && bases.front().tip == stream.end) {
    stream.state = std::move(bases.front().state);
    return;
  }
  stream.replaying = true;
  context_.run(
      Executor::kReads,
      [&archive = context_.archive, origin, bases = std::move(bases), from = std::move(from),
       end = stream.end->offset]() mutable {
        if (!from) from = find_base(archive, origin, std::move(bases));
        return from ? replay(archive, origin, *std::move(from), end) : std::nullopt;
      },
      [this, &stream, origin, end = *stream.end](std::optional<Replayed> replayed, Instant now) {
        stream.replaying = false;
        if (stream.end != end || !replayed) return;  // the next tick begins again
        if (replayed->offset < end.offset) return rebuild(origin, std::move(replayed));
        stream.state = std::move(replayed->state);
        on_rebuilt_(origin, now);
      });
}

// The stream may have been cut or trimmed since a snapshot was taken.
std::optional<StreamStates::Replayed> StreamStates::find_base(store::Archive& archive, MemberId origin,
                                                              std::vector<Snapshot> bases) {
  for (Snapshot& base : bases) {
    const absl::StatusOr<ledger::Tip> held = archive.tip_at(origin, base.tip.offset);
    if (held.ok() && *held == base.tip) return Replayed{base.tip.offset, std::move(base.state)};
  }
  return std::nullopt;
}

std::optional<StreamStates::Replayed> StreamStates::replay(store::Archive& archive, MemberId origin,
                                                           Replayed from, Offset end) {
  if (from.offset == end) return from;
  const auto blocks =
      archive.read_blocks(origin, from.offset, std::min<Offset>(kStepBytes, end - from.offset));
  if (!blocks.ok() || blocks->empty()) return std::nullopt;
  for (const store::StoredBlock& block : *blocks) {
    if (block.range().end > end || from.state.advance(block)) return std::nullopt;
    from.offset = block.range().end;
  }
  return from;
}

void StreamStates::tick(Instant now) {
  for (auto& [origin, stream] : streams_) {
    if (!stream.end || stream.state) continue;
    rebuild(origin, std::nullopt);
    if (stream.state) on_rebuilt_(origin, now);
  }
  if (now < snapshot_at_) return;
  snapshot_at_ = now + context_.periods.background();
  take_snapshots();
  // A start reads this much in a few milliseconds, so it is not worth a write.
  if (!storing_ && unstored_bytes_ > context_.settings.replay_bytes / 16) store_snapshots();
}

void StreamStates::take_snapshots() {
  for (auto& [origin, stream] : streams_) {
    if (!stream.state || origin == context_.self) continue;
    const ledger::Tip synced = stream.synced ? stream.synced->tip : ledger::Tip{};
    if (stream.unsynced) {
      const Offset offset = stream.unsynced->tip.offset;
      if (offset > stream.end->offset) {
        stream.unsynced.reset();  // the stream was cut
      } else if (offset <= context_.archive.extent(origin).durable.offset) {
        unstored_bytes_ += offset - std::min(offset, synced.offset);
        stream.synced = std::exchange(stream.unsynced, std::nullopt);
      }
    }
    if (!stream.unsynced && *stream.end != (stream.synced ? stream.synced->tip : ledger::Tip{}))
      stream.unsynced = Snapshot{*stream.end, *stream.state};
  }
}

void StreamStates::store_snapshots() {
  Bytes record;
  Writer writer{record};
  for (const auto& [origin, stream] : streams_) {
    if (!stream.synced) continue;
    writer.varint(index_of(origin));
    ledger::write_tip(writer, stream.synced->tip);
    writer.varint(stream.synced->state.roster_version);
    writer.sized_bytes(stream.synced->state.numbers.encode());
  }
  storing_ = true;
  unstored_bytes_ = 0;
  context_.run(
      Executor::kReplicaUpkeep,
      [&archive = context_.archive, record = std::move(record)] {
        return archive.put(kRecord, record, store::Store::kReplicas);
      },
      [this](const absl::Status&, Instant) { storing_ = false; });
}

}  // namespace tallyrun::custody
