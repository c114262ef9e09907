// These declarations are that format, as base/struct_codec.h reads it, so they never change. A member's place
// in its struct, counted from one, is its tag in schema/records.proto.
#include "custody/keeping/format5.h"

#include <map>

#include "schema/binding.h"
#include "schema/records.pb.h"

namespace tallyrun::custody::format5 {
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
struct Attempts {
  Number run;
  std::vector<Number> attempts;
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
struct Reservation {
  Number roster_version, first, last;
};

// What has since been removed from the schema is dropped.
const schema::FieldDescriptor* by_tag(const schema::Proto& message, std::size_t index, std::size_t) {
  return message.GetDescriptor()->FindFieldByNumber(static_cast<int>(index) + 1);
}

template <typename Record, typename Schema>
std::optional<Bytes> add_tags(ByteView value) {
  const std::optional<Record> record = parse_struct<Record>(value);
  return record ? std::optional{schema::encode<Schema, by_tag>(*record)} : std::nullopt;
}

// This list had no count.
std::optional<Bytes> migrate_reservations(ByteView value) {
  std::map<Id, Reservation> reservations;
  Reader reader{value};
  while (reader.left() > 0) {
    Reservation& reservation = reservations[read_struct<Id>(reader)];
    reservation = read_struct<Reservation>(reader);
  }
  if (!reader.ok()) return std::nullopt;
  return schema::encode<schema::ReservationsRecord, by_tag>(reservations);
}

}  // namespace

std::optional<Bytes> migrate(std::string_view name, ByteView value) {
  if (value.empty()) return Bytes{};
  if (name == "custody") return add_tags<Memory, schema::Memory>(value);
  if (name == "attempts") return add_tags<Attempts, schema::AttemptsRecord>(value);
  if (name == "floors") return add_tags<std::map<Id, Floor>, schema::FloorsRecord>(value);
  if (name == "given-up") return add_tags<GivenUp, schema::GivenUpRecord>(value);
  if (name == "producers") return add_tags<Producers, schema::ProducersRecord>(value);
  if (name == "reservations") return migrate_reservations(value);
  if (name == "states") return add_tags<std::vector<Checkpoint>, schema::StatesRecord>(value);
  return Bytes(value.begin(), value.end());
}

}  // namespace tallyrun::custody::format5
