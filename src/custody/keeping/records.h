// The named records besides the Memory. Their formats are in schema/records.proto.
#pragma once

#include "custody/keeping/memory.h"

namespace tallyrun::custody {

struct FloorsRecord {
  static constexpr std::string_view kName = "floors";

  struct Floor {
    ledger::Checkpoint checkpoint;
  };

  std::map<MemberId, Floor> floors;  // by origin
  // Only earlier releases wrote these: where copies begin whose earlier blocks were left to keepers.
  std::map<MemberId, ledger::Checkpoint> bases;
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

struct StatesRecord {
  static constexpr std::string_view kName = "states";

  std::vector<ledger::Checkpoint> checkpoints;
};

struct CommitsRecord {
  static constexpr std::string_view kName = "commits";

  std::map<MemberId, ledger::Tip> points;  // by origin
};

struct HaltsRecord {
  static constexpr std::string_view kName = "halts";

  std::map<MemberId, ledger::Tip> points;  // by origin
};

struct OmissionsRecord {
  static constexpr std::string_view kName = "omissions";

  struct Omission {
    ledger::Tip begin, end;
  };

  std::map<MemberId, Omission> streams;  // the last of each
};

// Where the copies of absent members may end.
struct AbsencesRecord {
  static constexpr std::string_view kName = "absences";

  struct Span {
    std::uint64_t first = 0, last = 0;   // heights
    std::vector<ledger::Digest> hashes;  // from the first on
    std::uint64_t heard_at = 0;          // the height of the stream when the last of those members was heard

    std::uint64_t next() const { return first + hashes.size(); }
  };
  struct Absence {
    std::set<MemberId> members;      // that fell silent together
    std::map<MemberId, Span> spans;  // by origin
    std::set<MemberId> silent;       // those that have been neither heard nor suspended since
    std::uint64_t roster_version = 0;
  };

  std::vector<Absence> absences;
};

// Those of some members, encoded. Its name is followed by a number: see trimming/lists.cpp.
struct ListsRecord {
  static constexpr std::string_view kName = "lists";

  std::vector<Bytes> watermarks, floors;
};

// Where the producers' fresh numbers begin: so far above their highest at the last start on a doubtful disk.
struct LeapRecord {
  static constexpr std::string_view kName = "leap";

  ledger::Incarnation epoch = 0;  // the last that has opened on this disk
  std::uint64_t leap = 0;
  std::map<ledger::ProducerId, std::uint64_t> from;
};

using TaggedRecords =
    std::tuple<Memory, CommitsRecord, FloorsRecord, GivenUpRecord, ProducersRecord, StatesRecord, LeapRecord,
               ListsRecord, HaltsRecord, OmissionsRecord, AbsencesRecord, VolumeLabel>;

// For each of those. An empty record counts as none.
template <typename Record>
Bytes encode_record(const Record& record);
template <typename Record>
std::optional<Record> parse_record(ByteView bytes);

}  // namespace tallyrun::custody
