// Custody's view of itself, for people and for metrics.
#pragma once

#include <optional>
#include <string>

#include "custody/interface/outcome.h"
#include "ledger/cursor.h"

namespace tallyrun::custody {

enum class State {
  kStarting,    // asking its peers whether its disk is current
  kRecovering,  // its disk is empty, old or damaged: hearing every member, and fetching its own stream
  kServing,
  kNoMajority,     // out of touch with a majority: delivers, but does not save
  kNotReplicated,  // a majority is in touch, but stores no more of its stream
  kNetworkBusy,    // a majority is fetching its stream, but has stored none of it for a lease
  kDiskSlow,       // its own syncs take so long that it cannot keep its lease
  kDiskFull,
  kDiskFailed,  // until a restart
  kHalted,      // its own stream has forked
  kLeaving,     // by the roster: it saves no more, and hands over what it has saved
  kRemoved,     // from the roster
  kStopping,
};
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
  ledger::Tip
      tip;  // after what is retained; of its own stream, after what is synced, since governors name it
  ledger::Tip floor;  // the one that is stored
  Offset synced = 0;
  bool current = false;         // it has caught up with the voters since its start
  bool may_jump = false;        // to a floor that the node has had no time to fetch since its start
  bool floor_unproven = false;  // a member has shown a higher floor, which too few voters have signed
  bool fenced = false;          // its origin has restarted, and not yet said where it goes on
  bool forked = false;
  bool disputed = false;            // members may have read different batches, though no fork is proven
  bool handed_over = false;         // its origin is leaving, and this is all of it
  bool invalid = false;             // its next block breaks the rules
  bool incomplete = false;          // it goes further, and nobody supplies that
  bool stalled = false;             // its readers are told that it stands still, for no proven cause
  bool reserved = false;            // it took the end without knowing whether it had missed a revocation
  std::vector<MemberId> pinned_by;  // the first few
  std::uint64_t damaged_bytes = 0;  // being fetched again
  bool not_storing = false;  // this member lacks some of the stream of this node, and has ceased to store it
  // What this member lacks, and what its named consumers have not passed, of the stream of this node.
  std::uint64_t own_bytes_unheld = 0, own_bytes_unconsumed = 0;
};

struct Consumer {
  std::string name;
  ledger::Cursor cursor;
  // The disk was lost or rewound, or may have been, and it has not committed every stream since.
  bool rewound = false;
  bool only_these_streams = false;
};

// Stands in for the named consumers that were lost with a disk. It holds back all trimming until they
// have been created again or, if nobody can tell their names, until it is removed.
inline constexpr std::string_view kLostConsumers = "(lost)";

// Running totals.
struct Counters {
  std::uint64_t batches_saved = 0, bytes_saved = 0, blocks_saved = 0, retries_answered = 0;
  std::uint64_t batches_received = 0, bytes_received = 0, blocks_rejected = 0, blocks_fenced = 0;
  std::uint64_t blocks_mended = 0, checkpoints_signed = 0, jumps = 0, malformed_messages = 0;
  std::array<std::uint64_t, kReasonCount> refusals{};  // by Reason
};

struct Status {
  State state = State::kStarting;
  std::string detail;                    // a sentence on why, and on what would help
  std::vector<MemberId> waiting_for;     // whose answers or bytes the start lacks
  std::vector<MemberId> catching_up_on;  // streams on which it is not current, or cannot tell
  std::vector<MemberId> stalled_on;      // those of them that stand still
  std::optional<Sequences> beyond_end;   // of a removed node: saved here, and never to be delivered
  ledger::Incarnation incarnation = 0;
  std::uint64_t roster_version = 0;
  bool in_handover = false;      // commits need a quorum of the old voters too
  bool roster_conflict = false;  // a validly signed roster contradicts the one in force
  std::size_t waiting_batches = 0, waiting_bytes = 0;
  std::optional<Reason> last_refusal;

  std::vector<MemberId> pinned_by;  // who keeps either store from being trimmed, past the retention
  std::uint64_t origin_log_bytes = 0, origin_log_free_bytes = 0, replica_bytes = 0, replica_free_bytes = 0;
  bool replicas_unwritable = false;
  std::optional<Duration> full_in;  // at the present growth; nothing if the stores do not grow

  std::vector<StreamStatus> streams;  // by rising id: of this node, its peers, and former members
  Counters counters;
};

// The topic of notices that say what a roster changed. The log keeps every one.
inline constexpr std::string_view kRosterChanged = "roster_changed";
// Of those that report a fork, by a signature of its origin. The log keeps every one too, so none may be
// repeated at a peer's will.
inline constexpr std::string_view kFork = "fork";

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
