// memory    = incarnation counter recovering count peer* count consumer* lost count fork* ages waypoints
//             count seal* log_end
// peer      = promised limit settled intact (0 | 1 attestation) (0 | 1 attestation)
// consumer  = length name length cursor scope rewound
// ages      = uptime recovered_at count (uptime count height*)*
// waypoints = count (length checkpoint)* length checkpoint
// All other fields but names, cursors, seals and checkpoints are varints. Uptimes are nanoseconds.
#include "custody/keeping/memory.h"

namespace tallyrun::custody {
namespace {

bool read_flag(Reader& reader) { return reader.varint(1) == 1; }
Duration read_uptime(Reader& reader) { return Duration{reader.varint(INT64_MAX)}; }

template <typename ReadOne>
void read_list(Reader& reader, ReadOne read_one) {
  for (auto left = reader.varint(UINT16_MAX + 1); left > 0 && reader.ok(); --left) read_one();
}

template <typename Value>
Value or_fail(absl::StatusOr<Value> parsed, Reader& reader) {
  if (!parsed.ok()) reader.fail();
  return std::move(parsed).value_or(Value{});
}

void write(Writer& writer, const PeerMemory& peer) {
  writer.varints({peer.promised, peer.limit, peer.settled, peer.intact});
  for (const std::optional<Attestation>& attestation : {peer.served, peer.claimed}) {
    writer.varint(attestation.has_value());
    if (attestation) write_attestation(writer, *attestation);
  }
}

PeerMemory read_peer(Reader& reader) {
  PeerMemory peer{reader.varint(), reader.varint(), read_flag(reader), read_flag(reader)};
  if (read_flag(reader)) peer.served = read_attestation(reader);
  if (read_flag(reader)) peer.claimed = read_attestation(reader);
  return peer;
}

void write(Writer& writer, const ConsumerMemory& consumers) {
  writer.varint(consumers.named.size());
  for (const auto& [name, consumer] : consumers.named) {
    writer.sized_bytes(as_bytes(name));
    writer.sized_bytes(ledger::encode(consumer.cursor));
    writer.varints({static_cast<std::uint64_t>(consumer.scope), consumer.rewound});
  }
  writer.varint(consumers.lost);
}

ConsumerMemory read_consumers(Reader& reader) {
  ConsumerMemory consumers;
  read_list(reader, [&] {
    const std::string name{as_text(reader.sized_bytes())};
    consumers.named[name] = {or_fail(ledger::parse_cursor(reader.sized_bytes()), reader),
                             static_cast<Scope>(reader.varint(1)), read_flag(reader)};
  });
  consumers.lost = static_cast<std::uint32_t>(reader.varint(UINT16_MAX));
  return consumers;
}

void write(Writer& writer, const AgeMemory& ages) {
  writer.varint(ages.uptime.count());
  writer.varint(ages.recovered_at.count());
  writer.varint(ages.snapshots.size());
  for (const Snapshot& snapshot : ages.snapshots) {
    writer.varint(snapshot.uptime.count());
    writer.varint(snapshot.heights.size());
    for (const std::uint64_t height : snapshot.heights) writer.varint(height);
  }
}

AgeMemory read_ages(Reader& reader) {
  AgeMemory ages{read_uptime(reader), read_uptime(reader)};
  read_list(reader, [&] {
    Snapshot& snapshot = ages.snapshots.emplace_back(Snapshot{read_uptime(reader)});
    read_list(reader, [&] { snapshot.heights.push_back(reader.varint()); });
  });
  return ages;
}

void write(Writer& writer, const WaypointMemory& waypoints) {
  writer.varint(waypoints.to_propose.size());
  for (const ledger::Checkpoint& waypoint : waypoints.to_propose)
    writer.sized_bytes(ledger::encode(waypoint));
  writer.sized_bytes(ledger::encode(waypoints.replay_from));
}

WaypointMemory read_waypoints(Reader& reader) {
  const auto read_checkpoint = [&] {
    return or_fail(ledger::parse_checkpoint(reader.sized_bytes()), reader);
  };
  WaypointMemory waypoints;
  read_list(reader, [&] { waypoints.to_propose.push_back(read_checkpoint()); });
  waypoints.replay_from = read_checkpoint();
  return waypoints;
}

}  // namespace

Bytes encode(const Memory& memory) {
  Bytes bytes;
  Writer writer{bytes};
  writer.varints({memory.own.incarnation, memory.own.counter, memory.own.recovering, memory.peers.size()});
  for (const PeerMemory& peer : memory.peers) write(writer, peer);
  write(writer, memory.consumers);
  writer.varint(memory.forks.size());
  for (const auto& [origin, fork] : memory.forks) write_fork(writer, fork);
  write(writer, memory.ages);
  write(writer, memory.waypoints);
  writer.varint(memory.left_behind.size());
  for (const auto& [origin, seal] : memory.left_behind) ledger::write_seal(writer, seal);
  writer.varint(memory.log_end);
  return bytes;
}

std::optional<Memory> parse_memory(ByteView bytes) {
  Reader reader{bytes};
  Memory memory{.own = {reader.varint(), reader.varint(), read_flag(reader)}};
  read_list(reader, [&] { memory.peers.push_back(read_peer(reader)); });
  memory.consumers = read_consumers(reader);
  read_list(reader, [&] {
    const Fork fork = read_fork(reader);
    memory.forks[fork.one.origin] = fork;
  });
  memory.ages = read_ages(reader);
  memory.waypoints = read_waypoints(reader);
  read_list(reader, [&] {
    const ledger::Seal seal = ledger::read_seal(reader);
    memory.left_behind[seal.origin] = seal;
  });
  memory.log_end = reader.varint();
  if (!reader.done()) return std::nullopt;
  return memory;
}

}  // namespace tallyrun::custody
