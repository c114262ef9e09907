// The frames of one call, as gRPC lays them on a stream of HTTP/2.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "absl/status/status.h"
#include "base/time.h"

struct nghttp2_session;

namespace tallyrun::api {

struct Ending {
  absl::Status status;
  std::vector<std::pair<std::string, std::string>> metadata;
};

// It only queues frames, and then calls `on_queued`.
struct Stream {
  struct Offer {
    std::size_t bytes = 0;
    bool is_last = false;
  };
  // Says how much the next frame of data will have.
  using Source = std::function<Offer(std::size_t room)>;

  nghttp2_session* session = nullptr;
  std::int32_t id = 0;
  std::function<void()> on_queued;

  // With the other streams of its connection, frame by frame. Otherwise the oldest would always go first.
  void take_turns() const;
  // The session then asks `source`, until that has nothing for now. It must last as long as the stream.
  void begin_response(Source& source) const;
  void resume_response() const;
  void end_response(const Ending& ending) const;
  void end_without_response(const Ending& ending) const;
  // In HTTP's own terms: a client that is not gRPC's would take the usual status of 200 for a success.
  void refuse_method() const;
  void refuse_content_type() const;
  void allow(std::size_t bytes) const;
  void reset() const;
  // The connection's calls go on, but the client must make another for its next.
  void retire_connection() const;
};

bool is_grpc_with_protobuf(std::string_view content_type);
// The value of a header "grpc-timeout". Nothing if it is malformed, or too long to matter.
std::optional<Duration> parse_timeout(std::string_view text);

}  // namespace tallyrun::api
