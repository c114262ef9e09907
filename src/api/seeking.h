#pragma once

#include "engine/engine.h"
#include "tallyrun/v1/audit.pb.h"

namespace tallyrun::api {

// A search for a time. The engine's thread says what the node may claim, and a reader's thread searches.
class Seeking {
 public:
  static absl::StatusOr<Seeking> of(const v1::SeekRequest& request, const engine::Engine& engine,
                                    Instant now);
  absl::StatusOr<ledger::Cursor> find(custody::Delivery& delivery) const;

 private:
  absl::StatusOr<std::optional<ledger::Position>> find_in(MemberId origin, custody::Delivery& delivery) const;

  ledger::WallTime time_;
  std::map<MemberId, absl::Status> level_;  // of each stream that is sought: whether the node is
  std::set<MemberId> untrimmed_;
};

}  // namespace tallyrun::api
