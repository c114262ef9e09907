// One client's connection: HTTP/2 between its socket and its calls.
//
// We do this ourselves because gRPC's own server takes in calls, resets, headers and responses without a
// bound that could be set or even seen; see journal/bug-s4-clients-exhaust-memory.md.
#pragma once

#include "api/serving/reset_sieve.h"
#include "api/serving/router.h"
#include "api/serving/seats.h"

namespace tallyrun::api {

// What all connections share. It must outlive the loops' threads.
struct Hall {
  Router& router;
  std::shared_ptr<Loop> calls_loop;
  std::vector<std::shared_ptr<Loop>> delivery_loops;
  // What connections hold beyond the little that each may.
  Budget excess;
  // The number of connections that may send large frames, for which a session keeps a large buffer.
  Budget large_framers;
  std::atomic<std::size_t> moves = 0;
  std::atomic<bool> closing = false;

  // Tells every client, by a GOAWAY, which of its calls have been taken, and that no more will be.
  void announce_closing();
};

// Its loop owns it. While it has no other call, it moves to a loop of the group that its next call belongs
// to.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  // From any thread.
  static void serve(Hall& hall, std::shared_ptr<Seat> seat);

  Connection(Hall& hall, std::shared_ptr<Seat> seat);
  ~Connection();

 private:
  struct Callbacks;

  // Of the call whose headers are coming in.
  struct Heading {
    std::string path;
    bool is_post = false, is_grpc = false, may_compress = false;
    Instant deadline = kNever;
    std::size_t bytes = 0;
  };
  struct Unhandled {
    std::weak_ptr<Call> call;
    const Router::Handler* handler;
  };

  Handle<Connection> handle() const { return {loop_, stay_}; }
  void move_to(std::shared_ptr<Loop> loop);
  void leave_loop();
  void close();
  void end_calls();
  void settle();

  void on_ready();
  bool read_for_a_turn();
  void show_life();
  void open_call(std::int32_t id);
  void close_call(std::int32_t id);
  Call* find(std::int32_t id) const;
  std::shared_ptr<Loop> better_loop() const;
  void handle_calls();

  void flush_soon();
  void flush();
  bool write(std::vector<Loop::Task>& written);
  bool holds_too_much();
  void tick_soon();
  void on_tick();

  Hall& hall_;
  const std::shared_ptr<Seat> seat_;
  const Instant began_at_ = Instant::clock::now();
  std::shared_ptr<Loop> loop_;
  std::shared_ptr<Connection>
      stay_;  // owns nothing; tasks reach the connection only while it is on their loop
  bool flush_posted_ = false, ticking_ = false, waits_to_write_ = false;
  bool going_away_ = false;

  std::size_t session_bytes_ = 0;
  nghttp2_session* session_ = nullptr;
  ResetSieve sieve_;
  Budget::Charge excess_, large_frames_;

  Duration credit_{};
  Instant show_life_at_ = Instant::clock::now() + 1s;
  std::size_t data_due_ = 0;  // of the frame that is coming in
  std::optional<std::size_t> data_before_settings_ = 0;
  Heading heading_;
  std::unordered_map<std::int32_t, std::shared_ptr<Call>> calls_;
  std::vector<Unhandled> unhandled_;
  Outflow outflow_;
  Traffic traffic_;
};

}  // namespace tallyrun::api
