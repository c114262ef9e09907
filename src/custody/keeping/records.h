// The named records besides the Memory. Their formats are in schema/records.proto.
#pragma once

#include "custody/keeping/memory.h"
#include "ledger/floor.h"

namespace tallyrun::custody {

// The starts since that run for which the Memory has no room.
struct AttemptsRecord {
  static constexpr std::string_view kName = "attempts";

  ledger::Incarnation run = 0;
  std::vector<ledger::Incarnation> attempts;
};

struct FloorsRecord {
  static constexpr std::string_view kName = "floors";
  static constexpr std::size_t kBytesPerSignature = 8 + sizeof(ledger::Signature);

  std::map<MemberId, ledger::Floor> floors;      // by origin
  std::map<MemberId, ledger::Checkpoint> bases;  // of the copies that begin above their floors
};

// The governors' highest floor of the node's own stream.
struct GivenUpRecord {
  static constexpr std::string_view kName = "given-up";

  ledger::Tip floor;
  ledger::Incarnation gap_for_majority = 0, gap_for_all = 0;  // the last that has one
};

struct ProducersRecord {
  static constexpr std::string_view kName = "producers";

  std::map<ledger::ProducerId, std::set<ledger::Digest>> keys;  // by their hashes
  bool was_spoiled = false;                                     // ever
};

// Blocks of a stream that were taken while that roster may not have been the latest.
struct Reservation {
  std::uint64_t roster_version = 0;
  std::uint64_t first = 0, last = 0;  // their heights; in the record, a `last` of zero is the stream's end
};

struct ReservationsRecord {
  static constexpr std::string_view kName = "reservations";

  std::map<MemberId, Reservation> reservations;  // by origin
};

struct StatesRecord {
  static constexpr std::string_view kName = "states";

  std::vector<ledger::Checkpoint> checkpoints;
};

struct CommitsRecord {
  static constexpr std::string_view kName = "commits";

  std::map<MemberId, ledger::Tip> points;  // by origin
};

using TaggedRecords = std::tuple<Memory, AttemptsRecord, CommitsRecord, FloorsRecord, GivenUpRecord,
                                 ProducersRecord, ReservationsRecord, StatesRecord>;

// For each of those. An empty record counts as none.
template <typename Record>
Bytes encode_record(const Record& record);
template <typename Record>
std::optional<Record> parse_record(ByteView bytes);

}  // namespace tallyrun::custody
