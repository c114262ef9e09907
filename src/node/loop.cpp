#include "node/loop.h"

namespace tallyrun::node {
namespace {

// A backlog is read in parts, so that sending and timers go on meanwhile. The older it is, the longer the
// parts: what is sent late only waits, but what is read late is lost.
constexpr Duration kReadTimeMin = 1ms;
constexpr Duration kReadTimeMax = 10ms;

// A late host takes longer turns. Beyond kTurnLong it stores and delivers blocks only in every few.
constexpr Duration kTurnUsual = 1ms, kTurnLong = 3ms;
constexpr int kTurnsPerStore = 4;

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
    const bool reads = began >= gathering_.until();
    const net::Transport::Received received = reads ? receive() : net::Transport::Received{};

    const Instant now = clock_now();
    const engine::Output output = engine_.poll(now);
    transport_.send(output.trains, now);
    if (!output.trains.empty()) engine_.on_sent(began, clock_now());
    const Duration turn = engine_.turn_time();
    executors_.end_turn({.spare_time = std::max(turn - kTurnUsual / 2, gathering_.span() / 8),
                         .store_interval = kTurnsPerStore * (turn - kTurnLong)});
    after_poll_(output, now);

    if (received.more_waiting) continue;
    // The time spent waiting for a core is no rest, or a host that is short of CPU would take turns without
    // end.
    const Instant rest_from = reads ? std::max(began, clock_now() - kTurnUsual) : began;
    if (reads)
      gathering_.on_read(received.datagrams, output.trains.size(), {turn, engine_.gather_time()}, rest_from);
    rest(rest_from);
  }
}

void Loop::rest(Instant turn_began) {
  const Instant next_turn = turn_began + engine_.turn_time();
  const auto deadline = [&] { return std::min(engine_.next_deadline(), executors_.next_deadline()); };
  if (turn_began >= gathering_.until()) {
    mailbox_.sleep(deadline(), transport_.descriptor());
  } else if (gathering_.until() <= next_turn) {
    std::this_thread::sleep_until(gathering_.until());
  } else {
    mailbox_.doze(std::clamp(deadline(), next_turn, gathering_.until()));
  }
}

net::Transport::Received Loop::receive() {
  net::Transport::Received total;
  const Instant began = clock_now();
  Instant now = began, arrived = began;
  do {
    const net::Transport::Received received = transport_.receive([&](const Arrival& arrival) {
      arrived = arrival.at;
      now = std::max(now, arrived);
      engine_.on_datagram(arrival, now);
    });
    total = {total.datagrams + received.datagrams, received.more_waiting};
    if (!total.more_waiting) break;
    now = clock_now();
  } while (now - began < std::clamp((now - arrived) / 4, kReadTimeMin, kReadTimeMax));
  return total;
}

}  // namespace tallyrun::node
