#pragma once

#include "custody/keeping/memory.h"
#include "custody/state/context.h"

namespace tallyrun::custody {

// Keeps the Memory on disk. The node acts on the latest, but tells others only what is stored.
class Keeper {
 public:
  using OnStored = std::function<void(const Memory& before)>;

  // Reads the record. If it is missing, or the log is shorter than it says, the node is recovering.
  Keeper(Context& context, OnStored on_stored);

  // Writes the record of a member that has no past.
  static absl::Status format(store::Archive& archive);

  const Memory& latest() const { return latest_; }
  const Memory& stored() const { return stored_; }
  // The change will be on its way to the disk by `due`, with all others made until then.
  Memory& change(Instant due);
  // Brings forward the write of what has changed, if anything has.
  void hurry(Instant now);

  // The disk is not what it was: nothing that it says of others can be relied on.
  void distrust(Instant now);

  // How long the last write took or, if that is longer, the one under way has taken.
  Duration write_time(Instant now) const;

  void poll(Instant now);
  Instant next_deadline() const;

 private:
  void on_written(Memory memory, const absl::Status& status, Instant now);

  Context& context_;
  OnStored on_stored_;
  Memory latest_, stored_;
  Instant due_ = kNever;
  Instant not_before_ = kLongAgo;
  std::optional<Instant> writing_since_;
  Duration last_write_time_{};
  bool failing_ = false;
};

}  // namespace tallyrun::custody
