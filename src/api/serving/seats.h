// The connections of clients that have been let in. They are few enough to leave the stores their
// descriptors.
#pragma once

#include <atomic>

#include "api/serving/roles.h"
#include "api/serving/socket.h"
#include "base/time.h"

namespace tallyrun::api {

// It is taken for as long as its descriptor is open.
struct Seat {
  Seat(Socket greeted, Client caller) : socket{std::move(greeted)}, client{std::move(caller)} {}

  Socket socket;
  const Client client;
  std::atomic<Instant> idle_since = Instant::clock::now();  // kNever while it has a call
};

// For one thread; the seats themselves may go to others.
class Seats {
 public:
  explicit Seats(std::size_t count) : count_{count} {}

  // When all are taken, the client that has the most gives one up: the one that has been idle longest, or
  // else its newest. Null if that would end a call of a client that has no more than the newcomer would.
  std::shared_ptr<Seat> take(Socket socket, Client client);
  void hang_up_on(const std::function<bool(const Client&)>& is_unwelcome);

 private:
  using Place = std::vector<std::weak_ptr<Seat>>::iterator;

  bool make_room_for(const std::string& newcomer);
  Place hang_up(Place place);

  const std::size_t count_;
  std::vector<std::weak_ptr<Seat>> taken_;    // the oldest first
  std::vector<std::weak_ptr<Seat>> leaving_;  // hung up on, and not closed yet
};

}  // namespace tallyrun::api
