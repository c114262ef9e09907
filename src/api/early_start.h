// "New" at a node that the others may have left behind. If the reader simply waited, it would have no cursor,
// and would miss batches once its call broke. So it is placed at once, where it misses nothing. It calls
// again with that cursor, and is moved on to where the voters remember that the streams stood at its first
// call.
//
// That moment is the node's clock as it answered, less what the reader had waited when the answer came. So
// any delay, in either direction, makes it only earlier.
#pragma once

#include "engine/engine.h"
#include "tallyrun/v1/delivery.pb.h"

namespace tallyrun::api {

class EarlyStart {
 public:
  // `run` tells this process's clock from that of any other.
  static absl::StatusOr<EarlyStart> of(const v1::SubscribeRequest& request, std::uint64_t run);

  // Before the subscription is opened. False until the voters have answered: call again.
  [[nodiscard]] bool look(const engine::Engine& engine, Instant now);
  // Moves the cursor on. If it may still be too early, gives the call's only response.
  std::optional<v1::SubscribeResponse> settle(ledger::Cursor& cursor, Instant now) const;

 private:
  absl::Status check_reading(const engine::Engine& engine, Instant now);

  std::uint64_t run_ = 0;
  Instant read_at_;  // the clock's reading that the request has brought back
  bool has_looked_ = false;
  bool wants_new_ = false;
  std::set<MemberId> chosen_;                       // the reader has named these positions itself
  std::map<MemberId, engine::NewSearch> searches_;  // those that have yet to end
  ledger::Cursor found_;
  std::string doubt_;  // why the reader must call again
};

}  // namespace tallyrun::api
