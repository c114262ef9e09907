// Each struct has a twin in schema/records.proto, with the same fields in the same order.
#pragma once

#include <map>
#include <set>

#include "custody/interface/delivery.h"
#include "custody/talking/fork.h"
#include "custody/talking/note.h"
#include "ledger/checkpoint.h"
#include "ledger/cursor.h"
#include "ledger/watermarks.h"
#include "quorum/attestation.h"
#include "quorum/ballot_state.h"
#include "quorum/hard_state.h"

namespace tallyrun::custody {

// Where this node stands in its own life.
struct OwnMemory {
  ledger::Incarnation epoch = 0;  // the last in which it has settled
  std::uint64_t counter = 0;
  bool recovering = false;  // so that a crash does not pass an old disk off as a current one

  bool operator==(const OwnMemory&) const = default;
};

struct PeerMemory {
  std::optional<quorum::Inherited> inherited;

  bool operator==(const PeerMemory&) const = default;
};

// How far a consumer that keeps whole blocks has come. It says nothing once the consumer is past `next`.
struct ArchivedUpTo {
  ledger::Sequence next = 0;
  std::uint64_t height = 0;

  bool operator==(const ArchivedUpTo&) const = default;
};

struct NamedCursor {
  ledger::Cursor cursor;
  Scope scope = Scope::kAllStreams;
  std::set<MemberId> in_doubt;  // the streams that it has not committed since a disk was lost or rewound
  std::string owner;            // the client that it belongs to; empty if none
  bool began_ahead = false;     // that is the cause of its doubt, and no disk
  std::uint64_t mark = 0;       // of the first Caller that had one
  std::map<MemberId, ArchivedUpTo> archived;
  std::set<MemberId> left_out;  // the streams that a rewind did not name, nor any commit since

  bool operator==(const NamedCursor&) const = default;
};

struct ConsumerMemory {
  std::map<std::string, NamedCursor> named;
  std::set<std::uint32_t> lost;  // hashes of names, from release 0.1; a start moves them to `named`

  bool operator==(const ConsumerMemory&) const = default;
};

struct AnnouncementMemory {
  using Sequences = std::map<MemberId, ledger::Sequence>;  // by origin

  Sequences own;                      // the node grants no hold on what lies before
  std::uint64_t roster_version = 0;   // those allow for every admission and reinstatement up to this roster
  ledger::ListVersion version;        // they cover all lists up to this one
  ledger::ListVersion attested;       // the last list that the node has attested, on any disk
  Sequences at_admission;             // `own`, as it was when the node had heard of the last admission
  std::uint64_t admissions_seen = 0;  // in the rosters up to this one; zero if none

  bool operator==(const AnnouncementMemory&) const = default;
};

// How far this node had synced the streams at some time.
struct Snapshot {
  Duration uptime{};
  std::vector<std::uint64_t> heights;  // by origin

  std::uint64_t height_of(MemberId origin) const {
    return index_of(origin) < heights.size() ? heights[index_of(origin)] : 0;
  }
  bool operator==(const Snapshot&) const = default;
};

// Retention is counted in the time for which the node has run, over all runs, since the wall clock may step.
struct AgeMemory {
  Duration uptime{};
  Duration recovered_at{};          // the uptime at the end of the last recovery; zero if there was none
  std::vector<Snapshot> snapshots;  // the oldest first
  Duration emptied_at{};  // the uptime at the last start without the replicas; zero if there was none
  Duration doubted_at{};  // likewise, on a disk that may have gone back

  bool operator==(const AgeMemory&) const = default;
};

// Points of the node's own stream.
struct WaypointMemory {
  ledger::Checkpoint replay_from;  // a start need not read the log before it

  bool operator==(const WaypointMemory&) const = default;
};

// The replicas have it too, as a record of its own: see starting/volume.h.
struct VolumeLabel {
  static constexpr std::string_view kName = "volume";

  std::uint64_t name = 0;  // drawn when they have gone back
  std::uint64_t cuts = 0;  // rises when they give up blocks

  bool operator==(const VolumeLabel&) const = default;
};

struct VotingMemory {
  quorum::HardState state;
  quorum::Height synced = 0;   // of all replicas together: those that hold less have gone back
  bool has_gone_back = false;  // until the node has caught up, and has stored how far that is committed
  VolumeLabel volume;          // of the replicas that it has voted with

  bool operator==(const VotingMemory&) const = default;
};

// For the revocations of an earlier release: see checking/freezes.h.
struct UpgradeMemory {
  std::uint64_t roster_version = 0;              // that this disk had under that release
  std::map<MemberId, ledger::Tip> held_in_time;  // by origin: before the first late block

  bool operator==(const UpgradeMemory&) const = default;
};

// All that custody keeps on disk besides blocks, floors and the roster. It is one record, so that a node
// needs one write a period however many members there are. Each section has one writer.
struct Memory {
  static constexpr std::string_view kName = "custody";

  OwnMemory own;                                 // Startup
  std::vector<PeerMemory> peers;                 // the migration from release 0.1
  ConsumerMemory consumers;                      // Consumers
  AnnouncementMemory announcements;              // Announcements
  std::map<MemberId, Fork> forks;                // ForkDetector
  AgeMemory ages;                                // Ages
  WaypointMemory waypoints;                      // ReplayPoint
  std::map<MemberId, ledger::Seal> left_behind;  // Trimmer: the last block that it held before a jump
  Offset log_end = 0;                            // Keeper: a log that ends before this has lost its tail
  std::uint64_t latest_time_ms = 0;              // Saver: of all its blocks, even trimmed ones
  VotingMemory voting;                           // Standings
  std::map<MemberId, quorum::Attestation> attestations;  // Attestations
  std::map<MemberId, Pulse> echoes;                      // Notes
  std::uint64_t writes = 0;                              // Keeper: of this record
  quorum::BallotState ballot;                            // Succession
  UpgradeMemory upgrade;                                 // Freezes
  std::map<MemberId, ledger::Seal> ends;                 // Erasures: of the streams that it erases
  std::map<MemberId, std::uint64_t> times;               // Notes: the highest `time_ms` of each peer

  bool operator==(const Memory&) const = default;
};

}  // namespace tallyrun::custody
