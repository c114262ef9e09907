#include "api/serving/connection.h"

#include <malloc.h>
#include <nghttp2/nghttp2.h>

namespace tallyrun::api {
namespace {

constexpr std::uint32_t kStreamsMax = 1024;
constexpr std::size_t kHeaderBytesMax = 16 << 10;
constexpr std::size_t kFrameHeaderBytes = 9, kSmallFrameBytes = 16 << 10, kLargeFrameBytes = 256 << 10;
// Only the windows of the streams hold a client back.
constexpr std::int32_t kConnectionWindowBytes = 1 << 30;
// What a session may hold without a charge: its tables and a frame, and something for each call.
constexpr std::size_t kSessionBytes = 64 << 10, kCallBytes = 1 << 10;
// Connections take turns at the thread. One that overruns its turn sits out the next ones.
constexpr Duration kTurn = 250us;
// No turn takes longer, unless the thread was kept from its core.
constexpr Duration kDebtMax = 25ms;

}  // namespace

struct Connection::Callbacks {
  using Session = nghttp2_session;
  static Connection& of(void* user) { return *static_cast<Connection*>(user); }

  // The session's memory is counted where it is allocated.
  static void* counted(void* memory, void* user) {
    of(user).session_bytes_ += malloc_usable_size(memory);
    return memory;
  }
  static void* uncounted(void* memory, void* user) {
    of(user).session_bytes_ -= malloc_usable_size(memory);
    return memory;
  }
  static nghttp2_mem allocator(Connection& connection) {
    return {&connection, [](std::size_t size, void* user) { return counted(std::malloc(size), user); },
            [](void* memory, void* user) { std::free(uncounted(memory, user)); },
            [](std::size_t count, std::size_t size, void* user) {
              return counted(std::calloc(count, size), user);
            },
            [](void* memory, std::size_t size, void* user) {
              return counted(std::realloc(uncounted(memory, user), size), user);
            }};
  }

  // The session would hand us all of such a frame, and reset its stream only once the client reads.
  static bool overruns_its_window(Session* session, const nghttp2_frame_hd& frame) {
    const std::int32_t window = nghttp2_session_get_stream_local_window_size(session, frame.stream_id);
    return frame.type == NGHTTP2_DATA && window >= 0 && std::cmp_greater(frame.length, window);
  }
  static int on_frame_begun(Session* session, const nghttp2_frame_hd* frame, void* user) {
    if (overruns_its_window(session, *frame)) return NGHTTP2_ERR_CALLBACK_FAILURE;
    Connection& self = of(user);
    self.data_due_ = frame->type == NGHTTP2_DATA ? frame->length : 0;
    if (frame->type == NGHTTP2_HEADERS) self.heading_ = {};
    if (frame->type != NGHTTP2_HEADERS && frame->type != NGHTTP2_CONTINUATION) return 0;
    self.heading_.bytes += kFrameHeaderBytes + frame->length;
    return self.heading_.bytes > kHeaderBytesMax ? NGHTTP2_ERR_CALLBACK_FAILURE : 0;
  }
  // Headers are counted again as they are unpacked, since one byte can stand for a long one.
  static int on_header(Session*, const nghttp2_frame*, const std::uint8_t* name, std::size_t name_size,
                       const std::uint8_t* value, std::size_t value_size, std::uint8_t, void* user) {
    Heading& heading = of(user).heading_;
    if ((heading.bytes += name_size + value_size) > 2 * kHeaderBytesMax) return NGHTTP2_ERR_CALLBACK_FAILURE;
    const std::string_view key = as_text({name, name_size}), text = as_text({value, value_size});
    if (key == ":path") heading.path = text.substr(0, 256);
    if (key == ":method") heading.is_post = text == "POST";
    if (key == "content-type") heading.is_grpc = is_grpc_with_protobuf(text);
    if (key == "grpc-encoding") heading.may_compress = text != "identity";
    if (key != "grpc-timeout") return 0;
    if (const auto timeout = parse_timeout(text)) heading.deadline = Instant::clock::now() + *timeout;
    return 0;
  }
  static int on_data(Session* session, std::uint8_t, std::int32_t id, const std::uint8_t* data,
                     std::size_t size, void* user) {
    Connection& self = of(user);
    self.data_due_ -= std::min(size, self.data_due_);
    // Our narrow windows bind only once the client has acknowledged them.
    if (self.data_before_settings_ && (*self.data_before_settings_ += size) > NGHTTP2_INITIAL_WINDOW_SIZE)
      return NGHTTP2_ERR_CALLBACK_FAILURE;
    nghttp2_session_consume_connection(session, size);
    self.show_life();
    Call* const call = self.find(id);
    if (call == nullptr) return 0;
    if (call->inflow_.is_charged()) self.traffic_.arriving.on_moved(size);
    call->on_data({data, size});
    return 0;
  }
  static int on_frame(Session*, const nghttp2_frame* frame, void* user) {
    Connection& self = of(user);
    const auto [size, id, type, flags, reserved] = frame->hd;
    if (type == NGHTTP2_SETTINGS && (flags & NGHTTP2_FLAG_ACK) != 0) self.data_before_settings_.reset();
    if (type == NGHTTP2_HEADERS && frame->headers.cat == NGHTTP2_HCAT_REQUEST) self.open_call(id);
    Call* const call = type == NGHTTP2_HEADERS || type == NGHTTP2_DATA ? self.find(id) : nullptr;
    if (call == nullptr) return 0;
    if (type == NGHTTP2_DATA) call->stream_.allow(frame->data.padlen);
    if ((flags & NGHTTP2_FLAG_END_STREAM) != 0) call->on_data_ended();
    return 0;
  }
  // The session would wait to say goodbye, to a client that may never read.
  static int on_invalid_frame(Session*, const nghttp2_frame*, int error, void*) {
    return error == NGHTTP2_ERR_PROTO ? NGHTTP2_ERR_CALLBACK_FAILURE : 0;
  }
  static int on_stream_closed(Session*, std::int32_t id, std::uint32_t, void* user) {
    of(user).close_call(id);
    return 0;
  }

  static ssize_t frame_size(Session*, std::uint8_t, std::int32_t id, std::int32_t, std::int32_t,
                            std::uint32_t, void* user) {
    Connection& self = of(user);
    const std::shared_ptr<Response>& response = self.find(id)->response_;
    if (!self.large_frames_ && response && response->bytes_unframed > kLargeFrameBytes &&
        !self.hall_.large_framers.spent()) {
      self.large_frames_ = self.hall_.large_framers.charge(1);
      self.seat_->socket.gather_records();
    }
    return self.large_frames_ ? kLargeFrameBytes : kSmallFrameBytes;
  }
  static int frame_data(Session*, nghttp2_frame* frame, const std::uint8_t* header, std::size_t size,
                        nghttp2_data_source*, void* user) {
    Connection& self = of(user);
    self.outflow_.add_copy({header, kFrameHeaderBytes});
    self.find(frame->hd.stream_id)->frame(size, self.outflow_);
    self.traffic_.leaving.on_moved(size);
    return self.outflow_.full() ? NGHTTP2_ERR_PAUSE : 0;
  }
  // A call is over with its answer, whatever the client has yet to say.
  static int on_frame_sent(Session* session, const nghttp2_frame* frame, void*) {
    if (frame->hd.type == NGHTTP2_HEADERS && (frame->hd.flags & NGHTTP2_FLAG_END_STREAM) != 0 &&
        nghttp2_session_get_stream_remote_close(session, frame->hd.stream_id) == 0)
      nghttp2_submit_rst_stream(session, NGHTTP2_FLAG_NONE, frame->hd.stream_id, NGHTTP2_NO_ERROR);
    return 0;
  }

  static Session* new_session(Connection& connection) {
    nghttp2_session_callbacks* callbacks = nullptr;
    nghttp2_option* options = nullptr;
    TALLYRUN_CHECK(nghttp2_session_callbacks_new(&callbacks) == 0 && nghttp2_option_new(&options) == 0);
    nghttp2_session_callbacks_set_on_begin_frame_callback(callbacks, on_frame_begun);
    nghttp2_session_callbacks_set_on_header_callback(callbacks, on_header);
    nghttp2_session_callbacks_set_on_data_chunk_recv_callback(callbacks, on_data);
    nghttp2_session_callbacks_set_on_frame_recv_callback(callbacks, on_frame);
    nghttp2_session_callbacks_set_on_invalid_frame_recv_callback(callbacks, on_invalid_frame);
    nghttp2_session_callbacks_set_on_stream_close_callback(callbacks, on_stream_closed);
    nghttp2_session_callbacks_set_data_source_read_length_callback(callbacks, frame_size);
    nghttp2_session_callbacks_set_send_data_callback(callbacks, frame_data);
    nghttp2_session_callbacks_set_on_frame_send_callback(callbacks, on_frame_sent);
    nghttp2_option_set_no_auto_window_update(options, 1);
    nghttp2_option_set_no_closed_streams(options, 1);
    // A cancelled call pays for its turn and keeps its slot, so nobody need be cut off for cancelling.
    nghttp2_option_set_stream_reset_rate_limit(options, UINT32_MAX, UINT32_MAX);

    Session* session = nullptr;
    nghttp2_mem memory = allocator(connection);
    TALLYRUN_CHECK(nghttp2_session_server_new3(&session, callbacks, &connection, options, &memory) == 0);
    nghttp2_option_del(options);
    nghttp2_session_callbacks_del(callbacks);
    return session;
  }
};

void Hall::announce_closing() {
  closing = true;
  calls_loop->wake_watchers();
  for (const std::shared_ptr<Loop>& loop : delivery_loops) loop->wake_watchers();
}

void Connection::serve(Hall& hall, std::shared_ptr<Seat> seat) {
  std::make_shared<Connection>(hall, std::move(seat))->move_to(hall.calls_loop);
}

Connection::Connection(Hall& hall, std::shared_ptr<Seat> seat)
    : hall_{hall}, seat_{std::move(seat)}, session_{Callbacks::new_session(*this)} {
  const std::array<nghttp2_settings_entry, 5> settings{
      {{NGHTTP2_SETTINGS_MAX_CONCURRENT_STREAMS, kStreamsMax},
       {NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, Inflow::kWindowBytesMin},
       {NGHTTP2_SETTINGS_MAX_FRAME_SIZE, kLargeFrameBytes},
       {NGHTTP2_SETTINGS_MAX_HEADER_LIST_SIZE, kHeaderBytesMax},
       {NGHTTP2_SETTINGS_NO_RFC7540_PRIORITIES, 1}}};
  nghttp2_submit_settings(session_, NGHTTP2_FLAG_NONE, settings.data(), settings.size());
  nghttp2_session_set_local_window_size(session_, NGHTTP2_FLAG_NONE, 0, kConnectionWindowBytes);
}

Connection::~Connection() {
  end_calls();
  nghttp2_session_del(session_);
}

void Connection::move_to(std::shared_ptr<Loop> loop) {
  loop_ = loop;
  loop->post([self = shared_from_this()] { self->settle(); });
}

void Connection::leave_loop() {
  stay_ = nullptr;
  flush_posted_ = ticking_ = waits_to_write_ = false;
  loop_->forget(seat_->socket.descriptor());
}

// The calls end here, on their own thread: the loop that it came from may be the last to let go of it.
void Connection::close() {
  leave_loop();
  end_calls();
}

void Connection::end_calls() {
  for (const auto& [id, call] : std::exchange(calls_, {})) call->on_over();
}

void Connection::settle() {
  if (!loop_->watch(seat_->socket.descriptor(), [self = shared_from_this()] { self->on_ready(); })) return;
  stay_ = {this, [](Connection*) {}};
  handle_calls();
  flush();
}

void Connection::on_ready() {
  const bool was_posted = std::exchange(flush_posted_, true);  // it flushes below
  if (!read_for_a_turn()) return close();
  if (std::shared_ptr<Loop> loop = better_loop()) {
    leave_loop();
    return move_to(std::move(loop));
  }
  handle_calls();
  flush_posted_ = was_posted;
  flush();
}

// A client that hears nothing for some seconds sends a ping, which waits behind its own large request, and
// then hangs up for want of an answer. Any frame keeps it from that.
void Connection::show_life() {
  const Instant now = Instant::clock::now();
  if (now < show_life_at_) return;
  show_life_at_ = now + 1s;
  nghttp2_submit_ping(session_, NGHTTP2_FLAG_NONE, nullptr);
}

bool Connection::read_for_a_turn() {
  std::array<std::uint8_t, kLargeFrameBytes> buffer;
  const auto receive = [&](ByteView bytes) {
    return nghttp2_session_mem_recv(session_, bytes.data(), bytes.size()) >= 0;
  };
  credit_ = std::clamp(credit_ + kTurn, -kDebtMax, kTurn);
  for (Instant now = Instant::clock::now(); credit_ > 0s && unhandled_.empty();) {
    // The data of a large frame is cheap. Whatever follows it may be thousands of tiny frames.
    const std::size_t wanted = std::min(data_due_ + Socket::kRecordBytes, buffer.size());
    const std::optional<std::size_t> count = seat_->socket.read({buffer.data(), wanted});
    if (!count || !sieve_.pass({buffer.data(), *count}, receive)) return false;
    const Instant before = std::exchange(now, Instant::clock::now());
    credit_ -= now - before;
    if (*count < Socket::kRecordBytes) break;
  }
  return true;
}

void Connection::open_call(std::int32_t id) {
  Stream stream{session_, id, [this] { flush_soon(); }};
  if (!heading_.is_post) return stream.refuse_method();
  if (!heading_.is_grpc) return stream.refuse_content_type();
  absl::StatusOr<Router::Admission> admitted = hall_.router.admit(heading_.path, seat_->client);
  if (!admitted.ok()) {
    stream.end_without_response({admitted.status()});
    // A user is judged once for each connection, and the directory may have been wrong.
    if (!seat_->client.trusted.ok()) stream.retire_connection();
    return;
  }
  stream.take_turns();
  admitted->caller.connected_at = began_at_;
  const auto call = std::make_shared<Call>(std::move(stream), admitted->route, std::move(admitted->slot),
                                           std::move(admitted->caller), heading_.deadline);
  call->may_compress_ = heading_.may_compress;
  calls_.emplace(id, call);
  unhandled_.push_back({call, &admitted->handler});
  seat_->idle_since = kNever;
}

void Connection::close_call(std::int32_t id) {
  const auto closed = calls_.extract(id);
  if (!closed) return;
  closed.mapped()->on_over();
  if (calls_.empty()) seat_->idle_since = Instant::clock::now();
}

Call* Connection::find(std::int32_t id) const {
  const auto found = calls_.find(id);
  return found == calls_.end() ? nullptr : found->second.get();
}

// Null if it should stay.
std::shared_ptr<Loop> Connection::better_loop() const {
  if (calls_.size() != 1) return nullptr;
  const Call& call = *calls_.begin()->second;
  const bool delivers = call.route().threads == ThreadGroup::kDelivery;
  if (call.loop() != nullptr || delivers == (loop_ != hall_.calls_loop)) return nullptr;
  return delivers ? hall_.delivery_loops[hall_.moves++ % hall_.delivery_loops.size()] : hall_.calls_loop;
}

void Connection::handle_calls() {
  if (unhandled_.empty()) return;
  const Instant began = Instant::clock::now();
  for (const auto& [unhandled, handler] : std::exchange(unhandled_, {})) {
    const std::shared_ptr<Call> call = unhandled.lock();
    if (!call) continue;
    call->loop_ = loop_;
    (*handler)(*call);
  }
  credit_ -= Instant::clock::now() - began;
}

// Later in this round of the loop, so that what is queued meanwhile goes in the same write.
void Connection::flush_soon() {
  if (std::exchange(flush_posted_, true)) return;
  handle().post([](Connection& self) {
    self.flush_posted_ = false;
    self.flush();
  });
}

void Connection::flush() {
  const std::shared_ptr<Connection> self = shared_from_this();
  std::vector<Loop::Task> written;
  const bool was_posted = std::exchange(flush_posted_, true);
  if (hall_.closing && !std::exchange(going_away_, true)) {
    nghttp2_submit_goaway(session_, NGHTTP2_FLAG_NONE, nghttp2_session_get_last_proc_stream_id(session_),
                          NGHTTP2_NO_ERROR, nullptr, 0);
  }
  if (!write(written) || holds_too_much()) return close();
  flush_posted_ = was_posted;

  const bool has_more = !outflow_.empty() || nghttp2_session_want_write(session_) != 0;
  if (!has_more && nghttp2_session_want_read(session_) == 0) return close();
  if (std::exchange(waits_to_write_, has_more) != has_more)
    loop_->watch_for(seat_->socket.descriptor(), true, has_more);
  tick_soon();
  for (const Loop::Task& task : written) task();
}

bool Connection::write(std::vector<Loop::Task>& written) {
  while (!outflow_.full()) {
    const std::uint8_t* frame = nullptr;
    const ssize_t size = nghttp2_session_mem_send(session_, &frame);
    if (size < 0) return false;
    if (size == 0) break;
    outflow_.add_copy({frame, static_cast<std::size_t>(size)});
  }
  return outflow_.write_to(seat_->socket, written);
}

// Such as refusals and acknowledgements that the client asks for, and does not read.
bool Connection::holds_too_much() {
  const std::size_t allowed =
      kSessionBytes + calls_.size() * kCallBytes + (large_frames_ ? 2 * kLargeFrameBytes : 0);
  excess_ = nullptr;
  if (session_bytes_ <= allowed) return false;
  excess_ = hall_.excess.charge(session_bytes_ - allowed);
  return hall_.excess.spent();
}

void Connection::tick_soon() {
  if ((calls_.empty() && outflow_.empty()) || std::exchange(ticking_, true)) return;
  handle().after(Progress::kTick, &Connection::on_tick);
}

void Connection::on_tick() {
  const std::shared_ptr<Connection> self = shared_from_this();
  ticking_ = false;
  outflow_.on_tick();
  // Part of a frame has been written, so the rest cannot be thrown away while the connection lasts.
  if (outflow_.is_in_the_way()) return close();
  const auto is_open = [](const auto& entry) { return entry.second->open(); };
  if (outflow_.abandoned() && std::ranges::none_of(calls_, is_open)) return close();
  const Instant now = Instant::clock::now();
  traffic_.arriving.on_tick();
  traffic_.leaving.on_tick();
  for (const auto& [id, call] : calls_) call->on_tick(now, traffic_);
  tick_soon();
}

}  // namespace tallyrun::api
