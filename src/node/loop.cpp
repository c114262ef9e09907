#include "node/loop.h"

namespace tallyrun::node {
namespace {

// Waking for each datagram costs more than handling it. While they keep coming or going, the thread takes one
// turn in this time. The kernel stamps arrivals and the pacer makes up for lateness, so neither suffers.
constexpr Duration kBusyTurn = 1ms;
// In a large network even an idle node gets a steady trickle, and wakes for it with cold caches. Up to this
// many datagrams a turn may wait longer, 20 ms among a thousand members. Deadlines and clients do not.
constexpr std::size_t kTrickleMax = 32;
constexpr Duration kTrickleTurnPerMember = 20us;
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
    for (custody::Completion& completion : mailbox_.take()) completion(began);
    if (stop.stop_requested()) return;
    const net::Transport::Received received = receive();

    const Instant now = clock_now();
    const engine::Output output = engine_.poll(now);
    transport_.send(output.trains, now);
    lanes_.end_turn();
    after_poll_(output, now);

    if (!received.more_waiting) rest(began, received.datagrams + output.trains.size());
  }
}

void Loop::rest(Instant turn_began, std::size_t traffic) {
  const Duration trickle_turn = kTrickleTurnPerMember * engine_.roster()->members.size();
  const Duration turn = std::max(kBusyTurn, trickle_turn);
  // A lone datagram is handled at once. Gathering begins with the second.
  if (traffic > 0 && turn_began - std::exchange(last_traffic_, turn_began) < 2 * turn) {
    gathers_until_ = turn_began + turn;
  }

  if (turn_began >= gathers_until_) {
    mailbox_.sleep(engine_.next_deadline(), transport_.descriptor());
  } else if (traffic > kTrickleMax || trickle_turn < 2 * kBusyTurn) {
    std::this_thread::sleep_until(turn_began + kBusyTurn);
  } else {
    mailbox_.doze(std::max(turn_began + kBusyTurn, std::min(engine_.next_deadline(), gathers_until_)));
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
