#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "base/time.h"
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

// A reader's search for the first new batch of one stream.
struct NewSearch {
  std::optional<Instant>
      came_at;  // it is before the first look if the node has only since learned of the stream
  bool has_begun = false, was_behind = false;
  std::optional<std::uint64_t> last_old_block;
  // If it came before any report: how the node's copy stood then, and what the voters remember.
  ledger::Position first_end;
  ledger::Sequence first_uncommitted = 1;
  std::shared_ptr<const Recall> recall;
  bool is_in_vain = false;  // nobody can tell where the stream stood
};

}  // namespace tallyrun::engine
