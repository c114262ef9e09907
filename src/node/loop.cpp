#include "node/loop.h"

namespace tallyrun::node {
namespace {

// A backlog is read in parts, so that sending and timers go on meanwhile. The older it is, the longer the
// parts: what is sent late only waits, but what is read late is lost.
constexpr Duration kReadTimeMin = 1ms;
constexpr Duration kReadTimeMax = 10ms;
constexpr Duration kComputeTimeMin = 1ms;

Instant clock_now() { return std::chrono::steady_clock::now(); }

}  // namespace

Loop::Loop(engine::Engine& engine, net::Transport& transport, Executors& executors, Mailbox& mailbox,
           AfterPoll after_poll)
    : engine_{engine},
      transport_{transport},
      executors_{executors},
      mailbox_{mailbox},
      after_poll_{std::move(after_poll)},
      thread_{[this](const std::stop_token& stop) { run(stop); }} {}

Loop::~Loop() {
  thread_.request_stop();
  mailbox_.wake();
}

void Loop::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "engine");
  while (true) {
    const Instant began = clock_now();
    for (custody::Completion& completion : mailbox_.take()) completion(began);
    if (stop.stop_requested()) return;
    const bool more_waiting = receive();
    poll();
    if (executors_.work_in_place(std::max(engine_.pace().spare_time, kComputeTimeMin))) poll();
    executors_.end_turn();
    if (!more_waiting) rest();
  }
}

void Loop::poll() {
  const Instant now = clock_now();
  engine_.set_unsent(transport_.unsent_bytes());
  const engine::Output output = engine_.poll(now);
  transport_.set_dial_share(engine_.pace().dial_share);
  transport_.send(output.trains, now);
  engine_.on_sent(clock_now());
  after_poll_(output, now);
}

void Loop::rest() {
  const multicast::Pace& pace = engine_.pace();
  const Instant deadline = engine_.next_deadline();
  if (clock_now() >= std::max(pace.turn_until, pace.gather_until)) {
    mailbox_.sleep(deadline, transport_.descriptor());
  } else if (pace.gather_until <= pace.turn_until) {
    std::this_thread::sleep_until(pace.turn_until);
  } else {
    mailbox_.doze(std::clamp(deadline, pace.turn_until, pace.gather_until));
  }
}

bool Loop::receive() {
  const Instant began = clock_now();
  Instant now = began, arrived = began;
  do {
    const auto on_datagram = [&](const Arrival& arrival) {
      arrived = arrival.at;
      now = std::max(now, arrived);
      engine_.on_datagram(arrival, now);
    };
    const auto on_burst = [&](const multicast::Burst& burst) {
      arrived = burst.last_at;
      now = std::max(now, arrived);
      engine_.on_burst(burst, now);
    };
    if (!transport_.receive(on_datagram, on_burst).more_waiting) return false;
    now = clock_now();
  } while (now - began < std::clamp((now - arrived) / 4, kReadTimeMin, kReadTimeMax));
  return true;
}

}  // namespace tallyrun::node
