// Each struct has a twin in schema/records.proto, with the same fields in the same order.
#pragma once

#include <map>
#include <set>

#include "custody/interface/delivery.h"
#include "custody/talking/attestation.h"
#include "custody/talking/cutoff.h"
#include "custody/talking/fork.h"
#include "ledger/checkpoint.h"
#include "ledger/cursor.h"
#include "quorum/hard_state.h"

namespace tallyrun::custody {

// Where this node stands in its own life.
struct OwnMemory {
  ledger::Incarnation incarnation = 0;
  std::uint64_t counter = 0;
  bool recovering = false;  // so that a crash does not pass an old disk off as a current one

  bool operator==(const OwnMemory&) const = default;
};

// How the node's last run ended.
struct ContinuityMemory {
  ledger::Incarnation run = 0;  // the last that has settled
  bool has_stopped = false;     // cleanly, since that run: so a copy of the disk may have had that proof too
  bool stopped = false;         // the last process has written all that it ever will
  // Of the starts since that run: the latest, and the last that a peer has vouched for.
  std::vector<ledger::Incarnation> attempts;
  ledger::Incarnation vouched_for = 0;
  ledger::Sequence shared = 0;  // a peer had synced the log up to here, so it was offered

  bool operator==(const ContinuityMemory&) const = default;
};

struct PeerMemory {
  // The fence: of the peer's incarnations before `promised`, blocks are taken only as far as `limit`.
  ledger::Incarnation promised = 0;
  Offset limit = 0;
  bool settled = false;  // the limit is final, and nothing past it was taken
  bool intact =
      false;  // unless this disk was lost or rewound, and the peer has not been seen in service since
  bool vouches = false;  // before `promised`, it had promised only what that start's claim names
  // The peer's latest word in service, and that of a start which has not got so far.
  std::optional<Attestation> served, claimed;

  const std::optional<Attestation>& proof_of_promise() const { return claimed ? claimed : served; }
  bool operator==(const PeerMemory&) const = default;
};

struct NamedCursor {
  ledger::Cursor cursor;
  Scope scope = Scope::kAllStreams;
  std::set<MemberId> in_doubt;  // the streams that it has not committed since a disk was lost or rewound
  std::string owner;            // the client that it belongs to; empty if none

  bool operator==(const NamedCursor&) const = default;
};

struct ConsumerMemory {
  std::map<std::string, NamedCursor> named;
  std::set<ConsumerTag> lost;  // with a disk, and not back yet

  bool operator==(const ConsumerMemory&) const = default;
};

struct ReleaseMemory {
  using Sequences = std::map<MemberId, ledger::Sequence>;  // by origin

  Sequences own;                     // the node has released what lies before
  std::set<MemberId> beyond_doubt;   // the streams that have no floor but those which this disk has released
  std::uint64_t roster_version = 0;  // up to which it has looked for its own suspension

  bool operator==(const ReleaseMemory&) const = default;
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

  bool operator==(const AgeMemory&) const = default;
};

// Points of the node's own stream.
struct WaypointMemory {
  std::vector<ledger::Checkpoint> to_propose;  // the oldest first; large ones without `producers`
  ledger::Checkpoint replay_from;              // a start need not read the log before it

  bool operator==(const WaypointMemory&) const = default;
};

struct VotingMemory {
  quorum::HardState state;
  quorum::Height synced = 0;  // of all streams together: replicas that hold less have gone back

  bool operator==(const VotingMemory&) const = default;
};

// All that custody keeps on disk besides blocks, floors and the roster. It is one record, so that a node
// needs one write a period however many members there are. Each section has one writer.
struct Memory {
  static constexpr std::string_view kName = "custody";

  OwnMemory own;                                 // Startup
  ContinuityMemory continuity;                   // Continuity
  std::vector<PeerMemory> peers;                 // Fences; by member
  ConsumerMemory consumers;                      // Consumers
  ReleaseMemory releases;                        // Releases
  std::map<MemberId, Fork> forks;                // ForkDetector
  std::map<MemberId, Cutoffs> cutoffs;           // CutoffBook
  AgeMemory ages;                                // Ages
  WaypointMemory waypoints;                      // Checkpointer
  std::map<MemberId, ledger::Seal> left_behind;  // Trimmer: the last block that it held before a jump
  std::map<MemberId, ledger::Tip> once_held;     // Revocations: of streams that have a revoked producer
  Offset log_end = 0;                            // Keeper: a log that ends before this has lost its tail
  VotingMemory voting;                           // Standings

  const PeerMemory& peer(MemberId member) const {
    static const PeerMemory kUnknown;
    return index_of(member) < peers.size() ? peers[index_of(member)] : kUnknown;
  }
  const Cutoffs& cutoffs_of(MemberId origin) const {
    static const Cutoffs kNone;
    const auto found = cutoffs.find(origin);
    return found != cutoffs.end() ? found->second : kNone;
  }
  bool operator==(const Memory&) const = default;
};

}  // namespace tallyrun::custody
