#include "lab/client/channel.h"

#include <arpa/inet.h>

#include <charconv>

namespace tallyrun::lab {
namespace {

// From this size on, avoiding a copy is worth a system call.
constexpr std::size_t kLargeBytes = 128 << 10;
constexpr std::size_t kFrameHeaderBytes = 9;
constexpr std::uint32_t kFrameBytesMax = (1 << 24) - 1;
// So wide that only TCP ever holds the node back.
constexpr std::int32_t kWindowBytes = 1 << 30;

nghttp2_nv header(std::string_view name, std::string_view value) {
  const auto bytes = [](std::string_view text) { return const_cast<std::uint8_t*>(as_bytes(text).data()); };
  return {bytes(name), bytes(value), name.size(), value.size(), NGHTTP2_NV_FLAG_NONE};
}

}  // namespace

struct Channel::Callbacks {
  using Session = nghttp2_session;
  static Channel& of(void* user) { return *static_cast<Channel*>(user); }

  static ssize_t write(Session*, const std::uint8_t* data, std::size_t size, int, void* user) {
    Writer{*of(user).out_}.bytes({data, size});
    return static_cast<ssize_t>(size);
  }
  static ssize_t frame_size(Session*, std::uint8_t, CallId, std::int32_t, std::int32_t, std::uint32_t,
                            void*) {
    return kFrameBytesMax;
  }
  static ssize_t offer_data(Session*, CallId id, std::uint8_t*, std::size_t room, std::uint32_t* flags,
                            nghttp2_data_source*, void* user) {
    const Call& call = of(user).calls_.at(id);
    const std::size_t left = call.outgoing.empty() ? call.large.size() : call.outgoing.size() - call.sent;
    if (left == 0 && !call.closed) return NGHTTP2_ERR_DEFERRED;
    *flags = NGHTTP2_DATA_FLAG_NO_COPY | (call.closed && left <= room ? NGHTTP2_DATA_FLAG_EOF : 0);
    return static_cast<ssize_t>(std::min(left, room));
  }
  static int write_data(Session*, nghttp2_frame* frame, const std::uint8_t* frame_header, std::size_t size,
                        nghttp2_data_source*, void* user) {
    Call& call = of(user).calls_.at(frame->hd.stream_id);
    Writer writer{*of(user).out_};
    writer.bytes({frame_header, kFrameHeaderBytes});
    if (call.outgoing.empty()) {
      of(user).lent_ = call.large.part(0, size);
      call.large = call.large.after(size);
      return NGHTTP2_ERR_PAUSE;
    }
    writer.bytes(ByteView{call.outgoing}.subspan(call.sent, size));
    call.sent += size;
    if (call.sent < call.outgoing.size()) return 0;
    call.outgoing.clear();
    call.sent = 0;
    return 0;
  }
  static int on_frame_begun(Session*, const nghttp2_frame_hd* frame, void* user) {
    of(user).data_due_ = frame->type == NGHTTP2_DATA ? frame->length : 0;
    return 0;
  }
  static int on_data(Session*, std::uint8_t, CallId id, const std::uint8_t* data, std::size_t size,
                     void* user) {
    of(user).data_due_ -= size;
    of(user).receive(of(user).calls_.at(id), {data, size});
    return 0;
  }
  static int on_header(Session*, const nghttp2_frame* frame, const std::uint8_t* name, std::size_t name_size,
                       const std::uint8_t* value, std::size_t value_size, std::uint8_t, void* user) {
    Call& call = of(user).calls_.at(frame->hd.stream_id);
    const std::string_view key = as_text({name, name_size}), text = as_text({value, value_size});
    if (key == "grpc-status") std::from_chars(text.begin(), text.end(), call.code);
    if (key == "grpc-message") call.reason = text;
    return 0;
  }
  static int on_close(Session*, CallId id, std::uint32_t, void* user) {
    const Call call = std::move(of(user).calls_.extract(id).mapped());
    call.handlers.end({static_cast<absl::StatusCode>(call.code), call.reason});
    return 0;
  }
};

Channel::Channel() {
  nghttp2_session_callbacks* callbacks = nullptr;
  TALLYRUN_CHECK(nghttp2_session_callbacks_new(&callbacks) == 0);
  nghttp2_session_callbacks_set_send_callback(callbacks, Callbacks::write);
  nghttp2_session_callbacks_set_send_data_callback(callbacks, Callbacks::write_data);
  nghttp2_session_callbacks_set_data_source_read_length_callback(callbacks, Callbacks::frame_size);
  nghttp2_session_callbacks_set_on_begin_frame_callback(callbacks, Callbacks::on_frame_begun);
  nghttp2_session_callbacks_set_on_data_chunk_recv_callback(callbacks, Callbacks::on_data);
  nghttp2_session_callbacks_set_on_header_callback(callbacks, Callbacks::on_header);
  nghttp2_session_callbacks_set_on_stream_close_callback(callbacks, Callbacks::on_close);
  nghttp2_session* session = nullptr;
  TALLYRUN_CHECK(nghttp2_session_client_new(&session, callbacks, this) == 0);
  session_.reset(session);
  nghttp2_session_callbacks_del(callbacks);

  const std::array<nghttp2_settings_entry, 3> settings{{{NGHTTP2_SETTINGS_ENABLE_PUSH, 0},
                                                        {NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, kWindowBytes},
                                                        {NGHTTP2_SETTINGS_MAX_FRAME_SIZE, kFrameBytesMax}}};
  nghttp2_submit_settings(session, NGHTTP2_FLAG_NONE, settings.data(), settings.size());
  nghttp2_session_set_local_window_size(session, NGHTTP2_FLAG_NONE, 0, kWindowBytes);
}

// Nearly all that comes next belongs to the large message in progress, so it is read to its place there. What
// does not is handled before the message's own bytes close up over it. A read ends with the next frame's
// header, or all that follows would have to be moved.
MutableByteView Channel::room(MutableByteView spare) {
  for (auto& [id, call] : calls_) {
    if (call.incoming.room().size() < kLargeBytes / 8) continue;
    read_into_ = call.incoming.message();
    const MutableByteView room = call.incoming.room();
    return room.first(std::min(room.size(), data_due_ + kFrameHeaderBytes));
  }
  // The next message is probably like the last. If it will not fit, only its beginning should be copied.
  return message_bytes_last_ < spare.size() / 2 ? spare : spare.first(kLargeBytes / 8);
}

absl::Status Channel::hear(ByteView bytes, Sighting sighting) {
  sighting_ = sighting;
  const ssize_t result = nghttp2_session_mem_recv(session_.get(), bytes.data(), bytes.size());
  if (result < 0 || hung_up_ || nghttp2_session_check_request_allowed(session_.get()) == 0) {
    return absl::UnavailableError("the conversation is over");
  }
  return absl::OkStatus();
}

void Channel::speak(Bytes& out, Moment now) {
  act(now);
  // Only hearing something can end the connection.
  if (hung_up_) nghttp2_submit_ping(session_.get(), NGHTTP2_FLAG_NONE, nullptr);
  out_ = &out;
  if (nghttp2_session_want_write(session_.get()) != 0) nghttp2_session_send(session_.get());
}

Channel::CallId Channel::open(std::string_view method, Handlers handlers) {
  const std::string path = "/tallyrun.v1." + std::string{method};
  const std::array headers{header(":method", "POST"),
                           header(":scheme", "http"),
                           header(":path", path),
                           header(":authority", "localhost"),
                           header("content-type", "application/grpc"),
                           header("te", "trailers")};
  const nghttp2_data_provider provider{.read_callback = Callbacks::offer_data};
  const CallId id =
      nghttp2_submit_request(session_.get(), nullptr, headers.data(), headers.size(), &provider, nullptr);
  TALLYRUN_CHECK(id > 0);
  calls_[id].handlers = std::move(handlers);
  return id;
}

void Channel::send_framed(CallId id, Slice framed) {
  Call& call = calls_.at(id);
  if (framed.size() >= kLargeBytes) {
    call.large = std::move(framed);
  } else {
    Writer{call.outgoing}.bytes(framed.view());
  }
  nghttp2_session_resume_data(session_.get(), id);
}

void Channel::call(std::string_view method, const google::protobuf::MessageLite& request, Handlers handlers) {
  const CallId id = open(method, std::move(handlers));
  const std::string message = request.SerializeAsString();
  Writer writer{calls_.at(id).outgoing};
  writer.fixed(std::uint8_t{0});
  writer.fixed(htonl(static_cast<std::uint32_t>(message.size())));
  writer.bytes(as_bytes(message));
  calls_.at(id).closed = true;
}

bool Channel::has_room(CallId id) const {
  // Enough for one turn; more would keep the thread from its other connections.
  constexpr std::int32_t kTurnBytes = 256 << 10;
  const auto call = calls_.find(id);
  if (call == calls_.end() || !call->second.large.empty()) return false;
  const std::int32_t window = std::min({nghttp2_session_get_stream_remote_window_size(session_.get(), id),
                                        nghttp2_session_get_remote_window_size(session_.get()), kTurnBytes});
  return std::ssize(call->second.outgoing) < window;
}

void Channel::receive(Call& call, ByteView bytes) {
  while (!bytes.empty() && !hung_up_) {
    if (const std::optional<ByteView> whole = call.incoming.whole_in(bytes)) {
      bytes = bytes.subspan(Assembly::kPrefixBytes + whole->size());
      hand_over(call, {nullptr, *whole}, true);
    } else {
      bytes = bytes.subspan(call.incoming.add(bytes));
      if (call.incoming.is_whole()) hand_over(call, std::exchange(call.incoming, {}).message(), false);
    }
  }
}

void Channel::hand_over(const Call& call, const Slice& message, bool is_in_read_buffer) {
  is_in_read_buffer_ = is_in_read_buffer;
  message_bytes_last_ = message.size();
  if (!call.handlers.message(message)) hang_up();
}

}  // namespace tallyrun::lab
