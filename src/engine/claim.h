#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "base/time.h"
#include "ledger/block.h"
#include "ledger/cursor.h"

namespace tallyrun::engine {

// What an answer may say beyond what the node holds. Each is false if the node is out of date.
enum class Claim {
  kBeginning,  // this is a stream's oldest batch
  kEnd,        // it had no later one when the node came in touch
  kLevel,      // nor has the node fallen behind since
  kCut,        // no earlier cut of this member's went further
  kRoster,     // there is no other member, and no later end of a closed stream
  kConsumers,  // these are all, at their last positions
};

struct Recall;

// By both of the node's clocks, since the steady one stands still while its machine is paused.
struct Moment {
  Instant at;
  ledger::WallTime time;
};

// What a reader of new batches says of itself.
struct NewReader {
  // It says how long it has waited whenever it calls, so it loses nothing if a call breaks unanswered.
  bool keeps_time = false;
  Duration waited{};
  std::optional<ledger::WallTime> made_at;

  bool is_late() const { return waited > Duration::zero(); }
};

// A reader's search for the first new batch of one stream.
struct NewSearch {
  enum class Failure { kNone, kCutOff, kForgotten };

  NewReader reader;
  // When the reader was made. It is the same for all streams, so the first search sets it for the others.
  std::optional<Moment> moment;
  bool has_begun = false, was_behind = false, was_cut_off = false;
  std::optional<std::uint64_t> last_old_block;
  // If it came before any report: how the node's copy stood then, and what the voters remember.
  ledger::Position first_end;
  ledger::Sequence first_uncommitted = 1;
  std::shared_ptr<const Recall> recall;
  bool is_recalled = false;  // so what is trimmed beyond the place was new, and the reader must be told
  Failure failure = Failure::kNone;
};

}  // namespace tallyrun::engine
