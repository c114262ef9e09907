#pragma once

#include "custody/keeping/records.h"
#include "custody/state/context.h"
#include "custody/talking/outbox.h"

namespace tallyrun::custody {

// Keeps the Memory on disk. The node acts on the latest, but tells others only what is stored.
class Keeper {
 public:
  static constexpr std::string_view kRecord = Memory::kName;

  // Reads the record. If it is missing, or the log is shorter than it says, the node is recovering.
  Keeper(const Context& context, Outbox& outbox, std::function<void()> on_stored);

  // Writes the record of a member that has no past.
  static absl::Status format(store::Archive& archive);

  const Memory& latest() const { return latest_; }
  const Memory& stored() const { return stored_; }
  bool has_forked(MemberId origin) const { return latest_.forks.contains(origin); }
  // Has all written that has changed.
  void flush(Instant now) { due_ = std::min(due_, now); }

  bool is_idle() const { return !writing_since_ && due_ == kNever; }
  bool is_failing() const { return failing_; }
  bool has_room_for_consumer() const;
  // How long the last write took or, if that is longer, the one under way has taken.
  Duration write_time(Instant now) const;

  void poll(Instant now);
  Instant next_deadline() const;

 private:
  template <auto kSection>
  friend class Kept;

  void on_written(Memory memory, const absl::Status& status, Instant now);

  const Context& context_;
  Outbox& outbox_;
  std::function<void()> on_stored_;
  Memory latest_, stored_;
  Instant due_ = kNever;
  Instant not_before_ = kLongAgo;
  std::optional<Instant> writing_since_;
  Duration last_write_time_{};
  bool failing_ = false, cramped_ = false;
};

// The right to change one section of the Memory, and to read all of it.
template <auto kSection>
class Kept {
 public:
  Kept(Keeper& keeper) : keeper_{keeper} {}

  const Keeper& keeper() const { return keeper_; }
  const auto& latest() const { return keeper_.latest_.*kSection; }
  const auto& stored() const { return keeper_.stored_.*kSection; }
  // The change will be on its way to the disk by `due`, with all others made until then. kNever leaves it to
  // the next rise of the counter.
  auto& change(Instant due) {
    keeper_.due_ = std::min(keeper_.due_, due);
    return keeper_.latest_.*kSection;
  }

 private:
  Keeper& keeper_;
};

}  // namespace tallyrun::custody
