// Lets only a few calls read their request at a time. gRPC takes in all of a request that is being read, but
// only the beginning of the others, and past its quota it cancels calls too late to bound a crowd of large
// ones.
#pragma once

#include <deque>

#include "api/call.h"

namespace tallyrun::api {

// Belongs to one loop's thread.
class ReadQueue : public std::enable_shared_from_this<ReadQueue> {
 public:
  // Lasts until it is dropped, or its time is up.
  using Turn = std::shared_ptr<const void>;
  using OnTurn = std::function<void(Call& call, Turn turn)>;

  explicit ReadQueue(OnTurn on_turn) : on_turn_{std::move(on_turn)} {}

  void add(Call& call);

 private:
  void call_next();

  const OnTurn on_turn_;
  std::deque<std::weak_ptr<Call>> waiting_;
  std::deque<std::pair<std::weak_ptr<const void>, Instant>> turns_;  // with when each began
  bool will_look_again_ = false;
};

}  // namespace tallyrun::api
