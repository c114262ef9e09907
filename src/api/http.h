// The read-only web server: metrics, liveness, readiness and the status page.
#pragma once

#include "api/observer.h"
#include "api/serving/door.h"

namespace tallyrun::api {

// Answers one request on each connection, and waits for no client. It must outlive its loop's thread, and the
// observer and the door must outlive it.
class HttpServer {
 public:
  HttpServer(Loop& loop, std::vector<Socket> listeners, std::size_t connections_max, const Observer& observer,
             const Door& door, bool is_local);

 private:
  struct Response {
    int code = 200;
    std::string_view type = "text/plain";
    Slice body;
  };
  class Exchange;

  Response respond(std::string_view method, std::string_view path);

  const Observer& observer_;
  const Door& door_;
  const bool is_local_;  // only this machine can reach it
  // Each is made once for a status, and shared by all who ask.
  std::shared_ptr<const v1::NodeStatus> shown_;
  Slice metrics_, page_data_;
  Lobby lobby_;
};

}  // namespace tallyrun::api
