#pragma once

#include "custody/saving/retry_state.h"
#include "custody/state/context.h"
#include "ledger/checkpoint.h"

namespace tallyrun::custody {

// Rebuilds the retry state from the node's own checkpoint and the log after it.
class Replay {
 public:
  Replay(const Context& context, RetryState& retries) : context_{context}, retries_{retries} {}

  // Takes the next step, and says whether the retry state has reached `end`. Damage holds it up until it
  // is mended.
  [[nodiscard]] bool advance(const ledger::Checkpoint& checkpoint, Offset end, Instant now);
  bool has_reached(Offset end) const { return !reading_ && reached_ == end; }
  // The log that it has read is gone.
  void forget() { reached_.reset(); }
  // Of the last block before the point that it has reached.
  const ledger::Seal& seal() const { return seal_; }
  // Without `producers`: the last at which a floor can stand.
  const ledger::Checkpoint& last_sound() const { return last_sound_; }

 private:
  struct Stretch {
    Offset end = 0;
    std::vector<RetryState::Entry> entries;
    ledger::Seal seal;
    ledger::Checkpoint last_sound;
  };
  static Stretch read(const Context& context, Offset from, ledger::Checkpoint last_sound, std::size_t bytes);

  const Context& context_;
  RetryState& retries_;
  std::optional<Offset> reached_;
  ledger::Seal seal_;
  ledger::Checkpoint last_sound_;
  bool reading_ = false;
  Instant retry_at_ = kLongAgo;
};

}  // namespace tallyrun::custody
