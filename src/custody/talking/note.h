#pragma once

#include <optional>

#include "base/member_map.h"
#include "ledger/cursor.h"

namespace tallyrun::custody {

// Names one block, and with it the whole history before it.
struct Landmark {
  std::uint64_t height = 0;
  ledger::Digest hash{};

  static Landmark at(const ledger::Tip& tip) { return {tip.height, tip.hash}; }
  auto operator<=>(const Landmark&) const = default;
};

// A node's counter rises every second or so, and the voters' echoes of it are its lease.
struct Pulse {
  ledger::Incarnation epoch = 0;
  std::uint64_t counter = 0;

  auto operator<=>(const Pulse&) const = default;
};

// All that one member says to another with every heartbeat. It states, and never asks, so that losing or
// repeating one is harmless. About 25 bytes.
struct Note {
  // Of the sender.
  std::uint64_t roster_version = 0;
  Pulse pulse;
  std::uint64_t floor = 0;                   // its height
  std::uint64_t watermarks = 0, floors = 0;  // the counters of its last lists in this epoch, or zero
  // The first sequence that it has not saved. Only once it has settled, and if asked or with `final`.
  std::optional<ledger::Sequence> saved;
  bool final = false;     // it is leaving, and will save no more
  bool settled = false;   // its start has: it knows where its stream goes on
  bool hurry = false;     // somebody waits: reply at once
  bool restarts = false;  // it is stopping, and its standby should wait for it

  // Of the recipient and its stream.
  Pulse echo;                     // the highest in the recipient's present epoch
  ledger::Reach held{.next = 0};  // and synced
  ledger::Sequence consumed = 0;  // the first that is not, and at most `held`
  bool underway = false;          // the block after `held` is on its way to the disk, however slowly
  bool wants_saved = false;
  bool is_witness = false;  // it has been a member for as long, and has never lost its disk
  // The height of the governors' floor, if that is more than the recipient has named.
  std::uint64_t floor_held = 0;
  std::uint64_t watermarks_held = 0;  // the counter of its list that the sender holds, in the echoed epoch
  bool has_standby = false;         // another of its nodes has lately asked for its place, and is fit for it
  bool has_orphans = false;         // it may have blocks to hand back
  std::optional<Offset> allowance;  // with the order on: how far a voter lets the stream grow by batches

  // The latest time of the sender's blocks, if all are trimmed or about to be.
  std::uint64_t time_ms = 0;
  std::uint64_t echoed_time_ms = 0;  // the highest that the recipient has told, until it has settled
  bool awaits_floor = false;     // a copy of the sender can go on only from a floor that it has yet to get
  std::vector<MemberId> passed;  // by a voter: the first few whose silence has outlasted the longest lag

  // Of the recipient's other node.
  std::uint32_t standby_level = 0;  // the highest feature level that it may have; zero unless it is waiting
  bool is_standby_clear = false;    // it has said that the stream lacks none of its batches

  // Of a switch between the sender's sites.
  bool stops_clear = false;     // it is stopping for its standby, and the stream lacks none of its batches
  bool has_taken_over = false;  // it has stood by in this run

  bool operator==(const Note&) const = default;
};

inline constexpr std::size_t kPassedNamedMax = 128;

// From each peer.
using LastNotes = MemberMap<Note>;

Bytes encode(const Note& note);
std::optional<Note> parse_note(ByteView bytes);

}  // namespace tallyrun::custody
