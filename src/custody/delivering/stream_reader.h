#pragma once

#include "custody/interface/delivery.h"
#include "store/archive.h"

namespace tallyrun::custody {

// The batches of a block from `from` up to, but without, `until`.
Run run_of(store::StoredBlock block, ledger::Sequence from, ledger::Sequence until);

// As Delivery::position_before, but by the archive alone.
absl::StatusOr<ledger::Position> position_before(store::Archive& archive, MemberId origin,
                                                 ledger::Sequence next);

// One subscriber's way through one stream. It never skips, and never goes on from another history.
class StreamReader {
 public:
  StreamReader(MemberId origin, ledger::Position position) : origin_{origin}, position_{position} {}
  // Begins with whatever is the oldest batch when there first is one.
  explicit StreamReader(MemberId origin) : origin_{origin}, floating_{true} {}

  // Adds runs of batches before `until`, and returns their bytes. DATA_LOSS: try again after a mending.
  absl::StatusOr<std::size_t> read(store::Archive& archive, ledger::Sequence until, std::size_t bytes,
                                   std::vector<Run>& runs);
  // The copy has been cut, perhaps more than once, so its position may no longer lie on it.
  void check_again() { checked_ = false; }
  ledger::Position position() const { return position_; }
  // It was given no position, and has read nothing.
  bool is_floating() const { return floating_; }
  // In this node's copy: a position that is merely ahead of it may be of any history.
  bool has_passed(ledger::Sequence sequence) const { return checked_ && position_.next > sequence; }

 private:
  absl::Status check_position(store::Archive& archive);

  MemberId origin_;
  ledger::Position position_;
  bool floating_ = false;
  bool checked_ = false;
};

}  // namespace tallyrun::custody
