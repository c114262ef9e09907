// One gRPC call. On the wire every kind of call is a stream of messages each way, so one class serves all.
#pragma once

#include <grpcpp/impl/codegen/proto_utils.h>
#include <grpcpp/server_context.h>
#include <grpcpp/support/async_stream.h>

#include <optional>
#include <utility>

#include "absl/status/statusor.h"
#include "rpc/loop.h"

namespace tallyrun::api {

grpc::ByteBuffer serialize(const google::protobuf::Message& message);

// Belongs to its loop's thread. At most one read and one write may be under way.
class Call : public std::enable_shared_from_this<Call> {
 public:
  explicit Call(std::shared_ptr<rpc::Loop> loop) : loop_{std::move(loop)} {}

  const std::shared_ptr<rpc::Loop>& loop() const { return loop_; }
  grpc::ServerContext& context() { return context_; }
  // The common name in its certificate; empty unless that has exactly one.
  std::string client() const;
  // Until it is finished or cancelled. After that, reading, writing and finishing do nothing.
  bool open() const { return open_; }
  // Keeps `state` alive until the call is over.
  void keep(std::shared_ptr<const void> state) { kept_.push_back(std::move(state)); }

  // `on_message` gets nothing when the client has no more to say. A malformed message finishes the call.
  template <typename Message>
  void read(std::function<void(std::optional<Message>)> on_message) {
    read_bytes([this, on_message = std::move(on_message)](bool ok) {
      if (!ok) return on_message(std::nullopt);
      if (incoming_.Length() > request_bytes_max_)
        return finish(absl::InvalidArgumentError("the request is too large"));
      Message message;
      if (grpc::SerializationTraits<Message>::Deserialize(&incoming_, &message).ok()) {
        return on_message(std::move(message));
      }
      finish(absl::InvalidArgumentError("the request is no " + message.GetTypeName()));
    });
  }
  // `on_written` runs when the socket has taken the message, and never if the call ends first.
  void write(const grpc::ByteBuffer& message, rpc::Loop::Task on_written);
  // Waits for a write that is under way.
  void finish(const absl::Status& status);
  // The only response, or an error. `kept` is dropped once it is written.
  void reply(const absl::StatusOr<grpc::ByteBuffer>& response, std::shared_ptr<const void> kept = {});
  void cancel();

 private:
  friend class Router;

  void read_bytes(rpc::Loop::Completion on_read);
  void on_over();

  std::shared_ptr<rpc::Loop> loop_;
  grpc::ServerContext context_;
  grpc::ServerAsyncReaderWriter<grpc::ByteBuffer, grpc::ByteBuffer> stream_{&context_};
  grpc::ByteBuffer incoming_;
  std::size_t request_bytes_max_ = 0;
  bool open_ = true;
  bool writing_ = false;
  std::optional<absl::Status> finish_after_write_;
  std::vector<std::shared_ptr<const void>> kept_;
};

// Reaches an object of a loop from any thread, without keeping it alive: the engine may answer long after
// a client has gone, or the server has.
template <typename Target>
class Handle {
 public:
  Handle(std::shared_ptr<rpc::Loop> loop, std::weak_ptr<Target> target)
      : loop_{std::move(loop)}, target_{std::move(target)} {}

  template <typename Action>
  void post(Action action) const {
    loop_->post(bound(std::move(action)));
  }
  // From the loop's own thread.
  template <typename Action>
  void after(Duration delay, Action action) const {
    loop_->after(delay, bound(std::move(action)));
  }

 private:
  template <typename Action>
  rpc::Loop::Task bound(Action action) const {
    return [target = target_, action = std::move(action)]() mutable {
      if (const auto alive = target.lock()) std::invoke(action, *alive);
    };
  }

  std::shared_ptr<rpc::Loop> loop_;
  std::weak_ptr<Target> target_;
};

// Answers a call that has one response, from any thread.
class Reply : public Handle<Call> {
 public:
  explicit Reply(Call& call) : Handle{call.loop(), call.weak_from_this()} {}

  // The response is empty if the status is OK.
  void operator()(const absl::Status& status) const;
  void operator()(const google::protobuf::Message& response) const;
};

}  // namespace tallyrun::api
