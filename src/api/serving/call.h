// One gRPC call. On the wire every kind of call is a stream of messages each way, so one class serves all.
#pragma once

#include <google/protobuf/message.h>

#include "absl/status/statusor.h"
#include "api/serving/encoded.h"
#include "api/serving/inflow.h"
#include "api/serving/outflow.h"
#include "api/serving/route.h"
#include "api/serving/stream.h"
#include "custody/interface/caller.h"

namespace tallyrun::api {

// Belongs to its loop's thread. At most one read and one write may be under way.
class Call : public std::enable_shared_from_this<Call> {
 public:
  // Gets nothing when the client has no more to say.
  using OnRequest = std::function<void(std::optional<Request>)>;

  Call(Stream stream, const Route& route, Budget::Charge slot, custody::Caller caller, Instant deadline)
      : stream_{std::move(stream)},
        route_{route},
        slot_{std::move(slot)},
        caller_{std::move(caller)},
        deadline_{deadline} {}

  const std::shared_ptr<Loop>& loop() const { return loop_; }
  const Route& route() const { return route_; }
  // Its place among the route's calls. Work that may outlast the call should keep it.
  const Budget::Charge& slot() const { return slot_; }
  const custody::Caller& caller() const { return caller_; }
  Instant deadline() const { return deadline_; }
  // Until it is finished or cancelled. After that, reading, writing and finishing do nothing.
  bool open() const { return open_; }
  // Keeps `state` alive until the call is over.
  void keep(std::shared_ptr<const void> state) { kept_.push_back(std::move(state)); }
  void retire_connection() const {
    if (open_) stream_.retire_connection();
  }

  void read(OnRequest on_request);
  // For a call that has only one request. It must come soon, and whatever follows it is ignored.
  void read_single(std::function<void(Request)> on_request);
  // Lets the client send so many bytes that nobody has asked for yet. The caller answers for that memory.
  void widen_window(std::size_t bytes);
  // A malformed request finishes the call.
  template <typename Message>
  std::optional<Message> parse(const Request& request) {
    Message message;
    return parse(request, message) ? std::optional{std::move(message)} : std::nullopt;
  }

  // `on_written` runs when the socket has taken the message, and never if the call ends first.
  void write(const Encoded& message, Loop::Task on_written);
  // Waits for a write that is under way.
  void finish(const absl::Status& status) { finish(Ending{status}); }
  void finish(Ending ending);
  // The only response, or an error. `kept` is dropped once it is written.
  void reply(const absl::StatusOr<Encoded>& response, std::shared_ptr<const void> kept = {});

 private:
  friend class Connection;

  void on_data(ByteView bytes);
  void on_data_ended();
  void on_tick(Instant now, const Traffic& traffic);
  void cancel();
  void on_over();
  // Moves the bytes that were offered to the connection.
  void frame(std::size_t bytes, Outflow& outflow);

  bool parse(const Request& request, google::protobuf::Message& message);
  ByteView gather(ByteView bytes);
  void gather_backlog();
  bool make_room(const Inflow::Prefix& prefix);
  void stop_reading();
  Stream::Offer offer(std::size_t room);

  const Stream stream_;
  const Route& route_;
  const Budget::Charge slot_;
  const custody::Caller caller_;
  const Instant deadline_;
  std::shared_ptr<Loop> loop_;  // from when it is handled
  bool open_ = true;
  std::vector<std::shared_ptr<const void>> kept_;

  Inflow inflow_;
  Bytes backlog_;  // came while nobody was reading
  OnRequest on_request_;
  Progress arriving_;
  bool single_ = false, gathering_ = false, queued_for_room_ = false;
  bool data_ended_ = false, data_ignored_ = false;
  bool may_compress_ = false;  // as its headers say

  Stream::Source source_;  // set once the response has begun
  std::shared_ptr<Response> response_;
  std::optional<Ending> ending_;  // that waits for the response
  Progress leaving_;
};

// Answers a call that has one response, from any thread. It keeps the call's slot, so a client cannot have
// more work under way by cancelling the calls that asked for it.
class Reply : public Handle<Call> {
 public:
  explicit Reply(Call& call)
      : Handle{call.loop(), call.weak_from_this()}, slot_{call.slot()}, outbox_{call.route().outbox} {}

  // For one who has a bound of its own on what it keeps waiting.
  Reply without_slot() const;

  // The response is empty if the status is OK.
  void operator()(const absl::Status& status) const;
  void operator()(const google::protobuf::MessageLite& response) const { (*this)(serialize(response)); }
  void operator()(const Encoded& response) const;

 private:
  Budget::Charge slot_;
  Budget outbox_;
};

}  // namespace tallyrun::api
