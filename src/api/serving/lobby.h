// Where connections are while nobody vouches for them: in a TLS handshake, or for one HTTP request. Anybody
// can come here, so the places and the time are few, and a newcomer always gets a place: those who merely
// hold theirs cannot keep others out. One handshake can be made to cost a hundred honest ones, so the
// machines that they come from take turns.
#pragma once

#include <list>
#include <map>

#include "api/serving/listener.h"
#include "api/serving/loop.h"

namespace tallyrun::api {

// Belongs to its loop's thread, and must outlive that thread.
class Lobby {
 public:
  // Takes one visit a step further, whenever its socket is ready.
  using Visit = std::function<Socket::Greeting(Socket&)>;

  struct Rules {
    std::size_t places = 0;
    Duration visit_time_max{};
    Visit visit;                          // each visitor gets a copy
    std::function<void(Socket)> on_done;  // gets the sockets of the visits that end well
    std::function<void(const absl::Status&)> on_accept_failed;
  };

  // From any thread.
  Lobby(Loop& loop, std::vector<Socket> listeners, Rules rules);

  void send_all_away();

 private:
  struct Visitor {
    Accepted accepted;
    Visit visit;
    Instant came;
    bool heard = false;  // its first message was whole, and made sense
  };
  using Place = std::list<Visitor>::iterator;

  void watch(const Socket& listener);
  void accept(const Socket& listener, Instant& queued_since);
  bool accept_one(const Socket& listener);
  void enter(Accepted accepted);
  void advance(Place place);
  Duration& turn_of(const std::string& source);
  Place least_deserving();
  Socket leave(Place place);
  void send_late_away();

  Loop& loop_;
  const std::vector<Socket> listeners_;
  const Rules rules_;
  std::list<Visitor> visitors_;            // the oldest first
  std::map<std::string, Duration> turns_;  // what each machine has taken of this round of the loop
  bool timing_ = false;
};

}  // namespace tallyrun::api
