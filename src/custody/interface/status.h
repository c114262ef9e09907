// Custody's view of itself, for people and for metrics.
#pragma once

#include <optional>
#include <string>

#include "custody/interface/outcome.h"
#include "ledger/cursor.h"

namespace tallyrun::custody {

enum class State {
  kStarting,    // opening a new epoch
  kRecovering,  // its disk is empty, old or damaged: fetching its own stream
  kServing,
  kNoMajority,     // out of touch with a quorum: delivers, but does not save
  kNotReplicated,  // a quorum is in touch, but stores no more of its stream
  kNetworkBusy,    // a quorum is fetching its stream, but has stored none of it for a lease
  kDiskSlow,       // its own syncs take so long that it cannot keep its lease
  kDiskFull,
  kDiskFailed,  // until a restart
  kHalted,      // its own stream has forked
  kLeaving,     // by the roster: it saves no more, and hands over what it has saved
  kRemoved,     // from the roster
  kStopping,
  kStandby,   // its peers hear another node of its member: it takes over once that is silent
  kReplaced,  // such a node has taken over from this one, which stays down until a restart
};
inline bool stands_by(State state) { return state == State::kStandby || state == State::kReplaced; }
std::string_view name_of(State state);

struct Sequences {
  ledger::Sequence first = 0, last = 0;

  bool operator==(const Sequences&) const = default;
};

struct StreamStatus {
  MemberId origin{};
  ledger::Sequence first_sequence = 0;  // the oldest that is retained
  ledger::Sequence next_sequence = 0;   // the first that is not here
  ledger::Sequence next_offered = 0;    // the first that subscribers cannot have yet
  ledger::Sequence next_committed = 0;  // the same for those that read only what is committed
  Range retained;
  ledger::Sequence gap_begin = 0, gap_end = 0;  // the batches that it has gone on without
  ledger::Tip
      tip;  // after what is retained; of its own stream, after what is synced, since governors name it
  ledger::Tip floor;                           // the one that is stored
  std::uint64_t watermark = 0, own_floor = 0;  // the heights that it has signed; the second only as a voter
  Offset synced = 0;
  bool lagging = false;         // the voters' floors have passed its watermark
  bool current = false;         // it has caught up with the voters since its start
  bool may_jump = false;        // to a floor that the node has had no time to fetch since its start
  bool floor_unproven = false;  // a voter names a floor beyond this copy, and too few agree
  bool forked = false;
  bool frozen = false;              // until the voters have set a boundary
  bool handed_over = false;         // its origin is leaving, and this is all of it
  bool invalid = false;             // its next block breaks the rules
  bool incomplete = false;          // it goes further, and nobody supplies that
  bool stalled = false;             // its readers are told that it stands still, for no proven cause
  std::vector<MemberId> pinned_by;  // the first few
  std::uint64_t damaged_bytes = 0;  // being fetched again
  bool not_storing = false;  // this member lacks some of the stream of this node, and has ceased to store it
  // What this member lacks, and what its named consumers have not passed, of the stream of this node.
  std::uint64_t own_bytes_unheld = 0, own_bytes_unconsumed = 0;
  std::uint32_t standby_level = 0;  // the highest feature level that its standby may have; zero without one
};

struct Consumer {
  std::string name;
  ledger::Cursor cursor;
  // The disk was lost or rewound, or may have been, and it has not committed every stream since.
  bool rewound = false;
  bool only_these_streams = false;
  bool is_marked = false;
  std::vector<MemberId> left_out;  // by a rewind, so it holds all that is left of them
};

// Running totals.
struct Counters {
  std::uint64_t batches_saved = 0, bytes_saved = 0, blocks_saved = 0, retries_answered = 0;
  std::uint64_t batches_received = 0, bytes_received = 0, blocks_rejected = 0, blocks_fenced = 0;
  std::uint64_t blocks_mended = 0, checkpoints_signed = 0, jumps = 0, malformed_messages = 0;
  std::uint64_t orphans_saved = 0, orphans_set_aside = 0;  // batches of this node's own stream
  std::array<std::uint64_t, kReasonCount> refusals{};      // by Reason
};

struct OrderStatus {
  std::uint64_t cut = 0;                // the last
  std::uint64_t unordered_batches = 0;  // committed here, and in no cut
  Duration behind{};                    // so long some of those have waited
  std::string waiting;                  // why, once that is too long
  Bytes resumption;                     // then: what the governors could sign, as Roster::order_resumed
  bool lacks_cuts = false;              // that other members may have
  bool is_stalled = false;              // and gets none of those
};

struct Status {
  State state = State::kStarting;
  std::string detail;                    // a sentence on why, and on what would help
  std::vector<MemberId> waiting_for;     // whose answers or bytes the start lacks
  std::vector<MemberId> catching_up_on;  // streams on which it is not current, or cannot tell
  std::vector<MemberId> stalled_on;      // those of them that stand still
  std::vector<MemberId> not_committing;  // streams whose commits stand still
  std::optional<Sequences> beyond_end;   // of a removed node: saved here, and never to be delivered
  ledger::Incarnation incarnation = 0;
  std::uint64_t roster_version = 0;
  bool in_handover = false;      // commits need a quorum of the old voters too
  bool roster_conflict = false;  // a validly signed roster contradicts the one in force
  std::size_t waiting_batches = 0, waiting_bytes = 0;
  std::optional<Reason> last_refusal;

  std::vector<MemberId> pinned_by;  // who keeps either store from being trimmed, past the retention
  std::uint64_t origin_log_bytes = 0, origin_log_free_bytes = 0, replica_bytes = 0, replica_free_bytes = 0;
  std::uint64_t files_set_aside = 0;
  bool replicas_unwritable = false;
  std::optional<Duration> full_in;  // at the present growth; nothing if no disk is filling

  std::vector<StreamStatus> streams;  // by rising id: of this node, its peers, and former members
  Counters counters;
  std::optional<OrderStatus> order;  // if the roster has one
};

// The topic of notices that say what a roster changed. The log keeps every one.
inline constexpr std::string_view kRosterChanged = "roster_changed";
// Of those that report a fork, by a signature of its origin. The log keeps every one too, so none may be
// repeated at a peer's will.
inline constexpr std::string_view kFork = "fork";
inline constexpr std::string_view kOrphans = "orphans";

// A line for the log.
struct Notice {
  enum class Severity { kInfo, kWarning, kError };
  Severity severity{};
  std::string_view topic;  // a constant, such as kFork
  std::string text;
  // Whose stream or word it is about, if that member can cause any number of them.
  std::optional<MemberId> about;
};

}  // namespace tallyrun::custody
