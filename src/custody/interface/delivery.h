// Reading verified batches, from any thread. It may read the disk, so better not from the engine's.
// Others' streams are offered as far as this node has synced them, and its own as far as another member has.
#pragma once

#include <functional>
#include <memory>

#include "custody/interface/stream_fault.h"
#include "ledger/block.h"
#include "ledger/cursor.h"

namespace tallyrun::custody {

// Consecutive batches of one block.
struct Run {
  std::shared_ptr<const ledger::Block> block;
  std::span<const ledger::Batch> batches;
  ledger::Sequence first_sequence = 0;
  // After batches[i], the position is {first_sequence + i + 1, hash}.
  ledger::Digest hash{};
};

// Whole and consecutive.
struct Blocks {
  ledger::Tip begin;
  std::vector<Slice> blocks;
};

struct Reading {
  std::vector<Run> runs;
  std::vector<StreamFault> faults;
  // Of the batches that the reader has, those before this one are committed. Only where that is news.
  std::map<MemberId, ledger::Sequence> commits;
  // Why batches do not commit, if that is news. Empty once they do again.
  std::optional<std::string> waiting;
  // Batches that the node had before the subscription have yet to commit. To read them may take the disk.
  bool awaits_backlog = false;

  bool empty() const { return runs.empty() && faults.empty() && commits.empty() && !waiting; }
};

// Where a stream that the cursor does not name begins.
enum class Start { kBeginning, kOldest };

// Which streams a named consumer keeps from being trimmed: all, or those that its cursor names. Only
// release 0.1 wrote the third, which holds all too.
enum class Scope { kAllStreams, kNamedStreams, kForgotten };

// Whether a commit may move a consumer back. One that was held up in a broken connection must not.
enum class Rewind { kRefused, kAllowed };

struct Interest {
  std::vector<MemberId> origins;  // empty: all, also those who join later
  ledger::Cursor cursor;
  Start start = Start::kBeginning;
  bool committed = false;                  // only what a quorum of the voters has synced
  bool hears_of_commits = false;           // for a reader of more than that
  std::size_t share = 0, share_count = 1;  // of all streams, only those whose origin leaves this remainder

  // Of a named consumer that is created with it.
  Scope scope() const { return origins.empty() ? Scope::kAllStreams : Scope::kNamedStreams; }
};

using OnResumed = std::function<void(absl::StatusOr<ledger::Cursor>)>;

// For one thread at a time. Must not outlive the engine.
class Subscription {
 public:
  virtual ~Subscription() = default;

  // The next batches: whole blocks, until they pass `bytes`. With them come the streams' faults, each once.
  // Its cost does not depend on the number of streams. After it has returned nothing, `wake` is called once,
  // when there may be more. A position ahead of the node waits.
  //
  // Once none of the origins that were asked for by name can go on, it fails, as the first fault that lasts:
  //   OUT_OF_RANGE          trimmed
  //   FAILED_PRECONDITION   another history
  //   DATA_LOSS             forked
  //   NOT_FOUND             no fault: all have left, and are read to their ends
  virtual absl::StatusOr<Reading> read(std::size_t bytes) = 0;
  // True only if `read` would return nothing. It is then as if it had.
  virtual bool try_sleep() { return false; }
};

class Delivery {
 public:
  virtual ~Delivery() = default;

  // `wake` runs on the engine's thread, under a lock: it must be quick, and must not read or unsubscribe.
  virtual std::unique_ptr<Subscription> subscribe(Interest interest, std::function<void()> wake) = 0;
  // A run of one. NOT_FOUND: not here yet. OUT_OF_RANGE: trimmed. UNAVAILABLE: the node is recovering or
  // mending it, or it is not on two disks yet.
  virtual absl::StatusOr<Run> fetch(MemberId origin, ledger::Sequence sequence) = 0;
  // Where a reader of this node's copy would stand before that batch, whether or not that much is offered.
  // OUT_OF_RANGE: trimmed. DATA_LOSS: the batch before is missing or damaged. In the node's own stream, the
  // next block can stand in for a damaged one.
  virtual absl::StatusOr<ledger::Position> position_before(MemberId origin, ledger::Sequence next) = 0;

  // The node has that batch, and does not give it out as committed yet.
  virtual bool awaits_commit(MemberId origin, ledger::Sequence sequence) const = 0;

  // These three see only committed blocks.
  // As `fetch`. Also UNAVAILABLE while the batch awaits its commit.
  virtual absl::StatusOr<Run> fetch_committed(MemberId origin, ledger::Sequence sequence) = 0;
  // After all that precede the first block of that time or later. Nothing if the node retains none of those.
  virtual absl::StatusOr<std::optional<ledger::Position>> seek(MemberId origin, ledger::WallTime time) = 0;
  // From `offset` until they pass `bytes`. If that is trimmed: OUT_OF_RANGE, unless `start` is kOldest.
  virtual absl::StatusOr<Blocks> fetch_blocks(MemberId origin, Offset offset, Start start,
                                              std::size_t bytes) = 0;
};

}  // namespace tallyrun::custody
