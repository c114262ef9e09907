// gRPC over nghttp2, as a Conversation.
//
// The gRPC library reads its sockets on threads of its own, so it cannot say when an answer was still absent.
// This also makes the lab's clients independent of the product's.
#pragma once

#include <google/protobuf/message_lite.h>
#include <nghttp2/nghttp2.h>

#include <map>

#include "lab/client/assembly.h"
#include "lab/load/conversation.h"

namespace tallyrun::lab {

class Channel : public Conversation {
 public:
  Channel();

  MutableByteView room(MutableByteView spare) final;
  absl::Status hear(ByteView bytes, Sighting sighting) final;
  void speak(Bytes& out, Moment now) final;
  Slice lend() final { return std::exchange(lent_, {}); }

 protected:
  using CallId = std::int32_t;
  struct Handlers {
    // False if the message is malformed. It lasts only for the call, unless it is kept().
    std::function<bool(const Slice& message)> message;
    std::function<void(const absl::Status&)> end;
  };

  // The place to start calls and send messages.
  virtual void act(Moment now) = 0;

  CallId open(std::string_view method, Handlers handlers);
  // A message with its prefix. Only while there is room.
  void send_framed(CallId id, Slice framed);
  // A call with one request.
  void call(std::string_view method, const google::protobuf::MessageLite& request, Handlers handlers);
  // Whether a new message would begin to leave at once.
  bool has_room(CallId id) const;

  // Within handlers: when the bytes came, and a way to end the connection.
  Sighting sighting() const { return sighting_; }
  void hang_up() { hung_up_ = true; }
  Slice kept(const Slice& message) const {
    return is_in_read_buffer_ ? Slice::copy_of(message.view()) : message;
  }

 private:
  struct Call {
    Handlers handlers;
    Bytes outgoing;
    std::size_t sent = 0;
    Slice large;  // follows `outgoing`, and is not copied
    bool closed = false;
    Assembly incoming;
    int code = static_cast<int>(absl::StatusCode::kUnavailable);
    std::string reason;
  };
  struct Callbacks;

  void receive(Call& call, ByteView bytes);
  void hand_over(const Call& call, const Slice& message, bool is_in_read_buffer);

  std::unique_ptr<nghttp2_session, decltype(&nghttp2_session_del)> session_{nullptr, nghttp2_session_del};
  std::map<CallId, Call> calls_;
  Bytes* out_ = nullptr;
  Slice lent_;
  Slice read_into_;  // kept alive while it is read to, even if its call ends
  Sighting sighting_;
  bool is_in_read_buffer_ = false;  // the message that is being handled
  std::size_t data_due_ = 0;        // of the frame in progress
  std::size_t message_bytes_last_ = 0;
  bool hung_up_ = false;
};

inline bool parse(const Slice& bytes, google::protobuf::MessageLite& message) {
  return message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
}

}  // namespace tallyrun::lab
