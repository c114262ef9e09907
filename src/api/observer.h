// Looks at the engine once a second, and remembers the last minutes. HTTP is answered from here alone, so no
// number of requests can load the engine.
#pragma once

#include <deque>
#include <mutex>

#include "api/backend.h"
#include "api/serving/door.h"

namespace tallyrun::api {

// One second of the page's plots.
struct Sample {
  double uptime_seconds = 0;
  double goodput = 0, optimum = 0;
  // Means; nothing if no batch was timed.
  std::optional<double> save_seconds, confirm_seconds;
  double round_trip_max_seconds = 0;
  std::uint64_t bytes_behind = 0;      // what this node lacks of all streams
  std::uint64_t own_bytes_unheld = 0;  // the most that a member lacks of this node's
};

class Observer : public std::enable_shared_from_this<Observer> {
 public:
  Observer(Backend& backend, const Door& door) : backend_{backend}, door_{door} {}

  // Goes on until the loop stops.
  void start(const std::shared_ptr<Loop>& loop);

  // From any thread. Nothing if the engine has not answered for several seconds, or not yet.
  std::shared_ptr<const v1::NodeStatus> latest() const;
  std::deque<Sample> history() const;

 private:
  void look(const Handle<Observer>& handle);
  void record(v1::NodeStatus status);

  Backend& backend_;
  const Door& door_;
  mutable std::mutex mutex_;
  std::shared_ptr<const v1::NodeStatus> latest_;
  Instant latest_at_ = kLongAgo;
  std::deque<Sample> history_;
};

}  // namespace tallyrun::api
