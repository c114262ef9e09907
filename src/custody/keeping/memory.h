#pragma once

#include <map>
#include <set>

#include "custody/interface/delivery.h"
#include "custody/talking/fork.h"
#include "ledger/checkpoint.h"
#include "ledger/cursor.h"

namespace tallyrun::custody {

struct PeerMemory {
  // The fence: of the peer's incarnations before `promised`, blocks are taken only as far as `limit`.
  ledger::Incarnation promised = 0;
  Offset limit = 0;
  bool settled = false;  // the limit is final, and nothing past it was taken

  std::uint64_t counter = 0;
  std::uint32_t consumers = 0;
  bool forgotten = false;  // this disk was lost or rewound, and the peer has not been seen in service since

  bool operator==(const PeerMemory&) const = default;
};

struct NamedCursor {
  ledger::Cursor cursor;
  Scope scope = Scope::kAllStreams;
  bool rewound = false;

  bool operator==(const NamedCursor&) const = default;
};

// A point of the node's own stream that may become a checkpoint.
struct Waypoint {
  ledger::Checkpoint unsigned_checkpoint;
  Duration uptime{};  // by when it was saved

  bool operator==(const Waypoint&) const = default;
};

// How far this node had synced the others' streams at some time.
struct Snapshot {
  Duration uptime{};
  std::vector<std::uint64_t> heights;  // by origin

  std::uint64_t height_of(MemberId origin) const {
    return index_of(origin) < heights.size() ? heights[index_of(origin)] : 0;
  }
  bool operator==(const Snapshot&) const = default;
};

// All that custody keeps on disk besides blocks, checkpoints and the roster. It is one record, so that a
// node needs one write a period however many members there are.
struct Memory {
  ledger::Incarnation incarnation = 0;
  std::uint64_t counter = 0;
  Offset log_end = 0;             // a log that ends before this has lost its tail
  bool recovering = false;        // so that a crash does not pass an old disk off as a current one
  std::vector<PeerMemory> peers;  // by member
  std::map<std::string, NamedCursor> consumers;
  std::uint32_t consumers_lost = 0;
  std::map<MemberId, Fork> forks;
  // The time for which the node has run, over all runs: retention is counted in it, since the wall clock may
  // step.
  Duration uptime{};
  std::vector<Waypoint> waypoints;
  ledger::Checkpoint replay_from;        // unsigned: a start need not read the log before it
  Duration recovered_at{};               // the uptime at the end of the last recovery
  std::vector<Snapshot> snapshots;       // the oldest first
  std::set<MemberId> replicas_in_doubt;  // streams that may have been trimmed beyond this node's copy
  // Only the word of too few members says that this disk is old, and they may all be lying.
  bool doubt_is_unproven = false;

  PeerMemory peer(MemberId member) const {
    return index_of(member) < peers.size() ? peers[index_of(member)] : PeerMemory{.forgotten = recovering};
  }
  void set_peer(MemberId member, const PeerMemory& peer) {
    peers.resize(std::max(peers.size(), index_of(member) + 1), {.forgotten = recovering});
    peers[index_of(member)] = peer;
  }
  bool operator==(const Memory&) const = default;
};

Bytes encode(const Memory& memory);
std::optional<Memory> parse_memory(ByteView bytes);

}  // namespace tallyrun::custody
