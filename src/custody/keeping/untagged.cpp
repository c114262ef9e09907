// These declarations are format 5, as base/struct_codec.h reads it, so they never change. A member's place
// in its struct, counted from one, is its tag in schema/records.proto.
#include "custody/keeping/untagged.h"

#include <map>
#include <numeric>

#include "schema/binding.h"
#include "schema/records.pb.h"

namespace tallyrun::custody::untagged {
namespace {

using Id = std::uint32_t;
using Number = std::uint64_t;
using Hash = std::array<std::uint8_t, 32>;
using Signature = std::array<std::uint8_t, 64>;

struct Tip {
  Number offset, height, next_sequence;
  Hash hash;
  Number mark;
};
struct Terms {
  Number roster_version;
  Hash numbers;
};
struct Seal {
  Id origin;
  Number incarnation, height;
  Hash content;
  Signature signature;
  Terms terms;
};
struct Checkpoint {
  Id origin;
  Tip tip;
  Bytes producers;
  Seal seal;
};
struct Own {
  Number incarnation, counter;
  bool recovering;
};
struct Continuity {
  Number run;
  bool has_stopped, stopped;
  std::vector<Number> attempts;
  Number vouched_for, shared;
};
struct Attestation {
  Number incarnation, counter;
  std::vector<Id> consumers;
  Number roster_version;
  Signature signature;
};
struct Peer {
  Number promised, limit;
  bool settled, intact, vouches;
  std::optional<Attestation> served, claimed;
};
struct Position {
  Number next;
  Hash hash;
};
struct NamedCursor {
  std::map<Id, Position> cursor;
  Id scope;
  std::vector<Id> in_doubt;
};
struct Consumers {
  std::map<std::string, NamedCursor> named;
  std::vector<Id> lost;
};
struct Releases {
  std::map<Id, Number> own;
  std::optional<std::map<Id, Number>> inherited;
};
struct Fork {
  Seal one, other;
};
struct Withdrawal {
  Number through;
  Signature signature;
};
struct Cutoff {
  Number incarnation, height, roster_version;
  Signature signature;
};
struct CutoffEntry {
  Cutoff cutoff;
  bool is_final;
};
struct Cutoffs {
  Withdrawal withdrawal;
  std::vector<CutoffEntry> entries;
};
struct Snapshot {
  Number uptime;
  std::vector<Number> heights;
};
struct Ages {
  Number uptime, recovered_at;
  std::vector<Snapshot> snapshots;
  std::vector<Id> ever_held;
};
struct Waypoints {
  std::vector<Checkpoint> to_propose;
  Checkpoint replay_from;
};
struct Memory {
  Own own;
  Continuity continuity;
  std::vector<Peer> peers;
  Consumers consumers;
  Releases releases;
  std::map<Id, Fork> forks;
  std::map<Id, Cutoffs> cutoffs;
  Ages ages;
  Waypoints waypoints;
  std::map<Id, Seal> left_behind;
  std::map<Id, Tip> once_held;
  Number log_end;
};
struct Floor {
  Checkpoint checkpoint;
  std::map<Id, Signature> signatures;
};
struct GivenUp {
  Tip floor;
  Number gap_for_majority, gap_for_all;
};
struct Producers {
  std::map<Id, std::vector<Hash>> keys;
  bool was_spoiled;
};

// Where format 3 differs.
namespace format3 {

struct Attestation {
  Number incarnation, counter;
  std::vector<Id> consumers;
  Signature signature;
};
struct Peer {
  Number promised, limit;
  bool settled, intact;
  std::optional<Attestation> served, claimed;
};
struct Position {
  Number next, mark;
};
struct NamedCursor {
  std::map<Id, Position> cursor;
  Id scope;
  bool rewound;
};
struct Memory {
  Own own;
  std::vector<Peer> peers;
  std::map<std::string, NamedCursor> consumers;
  std::vector<Id> lost_consumers;
  std::map<Id, Fork> forks;
  Number uptime, recovered_at;
  std::vector<Snapshot> snapshots;
  Waypoints waypoints;
  std::map<Id, Seal> left_behind;
  Number log_end;
};

}  // namespace format3

// A position had only a part of its block's hash, so it goes unchecked until the consumer's next commit.
NamedCursor to_format5(const format3::NamedCursor& old, const std::vector<Id>& origins) {
  constexpr Id kAllStreams = 0;
  NamedCursor consumer{.scope = old.scope};
  for (const auto& [origin, position] : old.cursor) {
    consumer.cursor[origin] = {position.next};
    if (old.rewound) consumer.in_doubt.push_back(origin);
  }
  if (old.rewound && old.scope == kAllStreams)
    consumer.in_doubt.insert(consumer.in_doubt.end(), origins.begin(), origins.end());
  return consumer;
}

Memory to_format5(const format3::Memory& old) {
  std::size_t members = old.peers.size();
  for (const Snapshot& snapshot : old.snapshots) members = std::max(members, snapshot.heights.size());
  std::vector<Id> origins(members);
  std::iota(origins.begin(), origins.end(), 0);
  Memory memory{.own = old.own,
                .consumers = {.lost = old.lost_consumers},
                .forks = old.forks,
                .ages = {old.uptime, old.recovered_at, old.snapshots, origins},
                .waypoints = old.waypoints,
                .left_behind = old.left_behind,
                .log_end = old.log_end};
  memory.releases.inherited.emplace();
  for (const format3::Peer& peer : old.peers) {
    std::optional<Attestation>& served = memory.peers.emplace_back().served;
    if (peer.served) served = {peer.served->incarnation, peer.served->counter, peer.served->consumers};
  }
  for (const auto& [name, consumer] : old.consumers)
    memory.consumers.named[name] = to_format5(consumer, origins);
  return memory;
}

// What has since been removed from the schema is dropped.
const schema::FieldDescriptor* by_tag(const schema::Descriptor& message, std::size_t index, std::size_t) {
  return message.FindFieldByNumber(static_cast<int>(index) + 1);
}

template <typename Record, typename Schema>
std::optional<Bytes> add_tags(ByteView value) {
  const std::optional<Record> record = parse_struct<Record>(value);
  return record ? std::optional{schema::encode<Schema, by_tag>(*record)} : std::nullopt;
}

}  // namespace

std::optional<Bytes> migrate(std::string_view name, std::uint32_t format, ByteView value) {
  // The states of format 3 lack their seals. They are rebuilt from the blocks.
  if (value.empty() || (format == kFormat3 && name == "states")) return Bytes{};
  if (format == kFormat3 && name == "custody") {
    const std::optional<format3::Memory> old = parse_struct<format3::Memory>(value);
    return old ? std::optional{schema::encode<schema::Memory, by_tag>(to_format5(*old))} : std::nullopt;
  }
  if (name == "custody") return add_tags<Memory, schema::Memory>(value);
  if (name == "floors") return add_tags<std::map<Id, Floor>, schema::FloorsRecord>(value);
  if (name == "given-up") return add_tags<GivenUp, schema::GivenUpRecord>(value);
  if (name == "producers") return add_tags<Producers, schema::ProducersRecord>(value);
  if (name == "states") return add_tags<std::vector<Checkpoint>, schema::StatesRecord>(value);
  return Bytes(value.begin(), value.end());
}

}  // namespace tallyrun::custody::untagged
