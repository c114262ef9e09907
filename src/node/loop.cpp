#include "node/loop.h"

namespace tallyrun::node {
namespace {

// A backlog is read in parts, so that sending and timers go on meanwhile.
constexpr Duration kReadTimeMax = 1ms;

Instant clock_now() { return std::chrono::steady_clock::now(); }

}  // namespace

Loop::Loop(engine::Engine& engine, net::Transport& transport, Lanes& lanes, Mailbox& mailbox,
           AfterPoll after_poll)
    : engine_{engine},
      transport_{transport},
      lanes_{lanes},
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
    lanes_.begin_turn(gathering_.span());
    for (custody::Completion& completion : mailbox_.take()) completion(began);
    if (stop.stop_requested()) return;
    const bool reads = began >= gathering_.until();
    const net::Transport::Received received = reads ? receive() : net::Transport::Received{};

    const Instant now = clock_now();
    const engine::Output output = engine_.poll(now);
    transport_.send(output.trains, now);
    lanes_.end_turn();
    after_poll_(output, now);

    if (received.more_waiting) continue;
    if (reads) gathering_.on_read(received.datagrams, output.trains.size(), engine_.gather_time(), began);
    rest(began);
  }
}

void Loop::rest(Instant turn_began) {
  const Instant next_turn = turn_began + Gathering::kSpanMin;
  if (turn_began >= gathering_.until()) {
    mailbox_.sleep(engine_.next_deadline(), transport_.descriptor());
  } else if (gathering_.until() <= next_turn) {
    std::this_thread::sleep_until(gathering_.until());
  } else {
    mailbox_.doze(std::clamp(engine_.next_deadline(), next_turn, gathering_.until()));
  }
}

net::Transport::Received Loop::receive() {
  net::Transport::Received total;
  Instant now = clock_now();
  const Instant end = now + kReadTimeMax;
  do {
    const net::Transport::Received received = transport_.receive([&](const multicast::Arrival& arrival) {
      now = std::max(now, arrival.at);
      engine_.on_datagram(arrival, now);
    });
    total = {total.datagrams + received.datagrams, received.more_waiting};
  } while (total.more_waiting && (now = clock_now()) < end);
  return total;
}

}  // namespace tallyrun::node
