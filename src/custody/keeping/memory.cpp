// memory   = incarnation counter log_end recovering consumers_lost count peer* count consumer* count fork*
//            uptime count (length checkpoint uptime)* length checkpoint uptime count snapshot* count origin*
//            doubt_is_unproven
// snapshot = uptime count height*
// peer     = promised limit settled counter consumers forgotten
// consumer = length name length cursor scope rewound
// All fields but names, cursors, seals and checkpoints are varints. Uptimes are nanoseconds.
#include "custody/keeping/memory.h"

namespace tallyrun::custody {
namespace {

void write_all(Writer& writer, std::initializer_list<std::uint64_t> fields) {
  for (const std::uint64_t field : fields) writer.varint(field);
}

bool read_flag(Reader& reader) { return reader.varint(1) == 1; }
std::uint32_t read_count(Reader& reader) { return static_cast<std::uint32_t>(reader.varint(UINT16_MAX + 1)); }

PeerMemory read_peer(Reader& reader) {
  return {reader.varint(), reader.varint(),    read_flag(reader),
          reader.varint(), read_count(reader), read_flag(reader)};
}

NamedCursor read_named_cursor(Reader& reader) {
  absl::StatusOr<ledger::Cursor> cursor = ledger::parse_cursor(reader.sized_bytes());
  if (!cursor.ok()) reader.fail();
  return {std::move(cursor).value_or(ledger::Cursor{}), static_cast<Scope>(reader.varint(1)),
          read_flag(reader)};
}

Duration read_uptime(Reader& reader) { return Duration{reader.varint(INT64_MAX)}; }

Snapshot read_snapshot(Reader& reader) {
  Snapshot snapshot{read_uptime(reader)};
  for (auto left = read_count(reader); left > 0 && reader.ok(); --left)
    snapshot.heights.push_back(reader.varint());
  return snapshot;
}

ledger::Checkpoint read_checkpoint(Reader& reader) {
  absl::StatusOr<ledger::Checkpoint> checkpoint = ledger::parse_checkpoint(reader.sized_bytes());
  if (!checkpoint.ok()) reader.fail();
  return std::move(checkpoint).value_or(ledger::Checkpoint{});
}

}  // namespace

Bytes encode(const Memory& memory) {
  Bytes bytes;
  Writer writer{bytes};
  write_all(writer,
            {memory.incarnation, memory.counter, memory.log_end, memory.recovering, memory.consumers_lost});
  writer.varint(memory.peers.size());
  for (const PeerMemory& peer : memory.peers) {
    write_all(writer,
              {peer.promised, peer.limit, peer.settled, peer.counter, peer.consumers, peer.forgotten});
  }
  writer.varint(memory.consumers.size());
  for (const auto& [name, consumer] : memory.consumers) {
    writer.sized_bytes(as_bytes(name));
    writer.sized_bytes(ledger::encode(consumer.cursor));
    write_all(writer, {static_cast<std::uint64_t>(consumer.scope), consumer.rewound});
  }
  writer.varint(memory.forks.size());
  for (const auto& [origin, fork] : memory.forks) write_fork(writer, fork);
  writer.varint(memory.uptime.count());
  writer.varint(memory.waypoints.size());
  for (const Waypoint& waypoint : memory.waypoints) {
    writer.sized_bytes(ledger::encode(waypoint.unsigned_checkpoint));
    writer.varint(waypoint.uptime.count());
  }
  writer.sized_bytes(ledger::encode(memory.replay_from));
  writer.varint(memory.recovered_at.count());
  writer.varint(memory.snapshots.size());
  for (const Snapshot& snapshot : memory.snapshots) {
    writer.varint(snapshot.uptime.count());
    writer.varint(snapshot.heights.size());
    for (const std::uint64_t height : snapshot.heights) writer.varint(height);
  }
  writer.varint(memory.replicas_in_doubt.size());
  for (const MemberId origin : memory.replicas_in_doubt) writer.varint(index_of(origin));
  writer.varint(memory.doubt_is_unproven);
  return bytes;
}

std::optional<Memory> parse_memory(ByteView bytes) {
  Reader reader{bytes};
  Memory memory{.incarnation = reader.varint(),
                .counter = reader.varint(),
                .log_end = reader.varint(),
                .recovering = read_flag(reader),
                .consumers_lost = read_count(reader)};
  for (auto left = read_count(reader); left > 0 && reader.ok(); --left)
    memory.peers.push_back(read_peer(reader));
  for (auto left = read_count(reader); left > 0 && reader.ok(); --left) {
    const std::string name{as_text(reader.sized_bytes())};
    memory.consumers[name] = read_named_cursor(reader);
  }
  for (auto left = read_count(reader); left > 0 && reader.ok(); --left) {
    const Fork fork = read_fork(reader);
    memory.forks[fork.one.origin] = fork;
  }
  memory.uptime = read_uptime(reader);
  for (auto left = read_count(reader); left > 0 && reader.ok(); --left) {
    memory.waypoints.push_back({read_checkpoint(reader), read_uptime(reader)});
  }
  memory.replay_from = read_checkpoint(reader);
  memory.recovered_at = read_uptime(reader);
  for (auto left = read_count(reader); left > 0 && reader.ok(); --left)
    memory.snapshots.push_back(read_snapshot(reader));
  for (auto left = read_count(reader); left > 0 && reader.ok(); --left)
    memory.replicas_in_doubt.insert(member_at(reader.varint(UINT16_MAX)));
  memory.doubt_is_unproven = read_flag(reader);
  if (!reader.done()) return std::nullopt;
  return memory;
}

}  // namespace tallyrun::custody
