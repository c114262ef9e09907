#include "lab/load/loop.h"

#include <sys/epoll.h>

#include "lab/wan/punctual.h"

namespace tallyrun::lab {
namespace {

constexpr std::size_t kReadBytes = 512 << 10;
// Whoever moved this much at once probably has more.
constexpr std::size_t kBusyBytes = 128 << 10;

}  // namespace

void Loop::add(Connection connection, std::function<void(Moment)> chore) {
  clients_.push_back({std::move(connection), std::move(chore)});
}

void Loop::start() {
  if (!clients_.empty()) thread_ = std::jthread{[this](const std::stop_token& stop) { run(stop); }};
}

bool Loop::serve(Moment begun, MutableByteView buffer) {
  bool busy = false;
  Moment now = begun;
  for (Client& client : clients_) {
    if (std::exchange(client.readable, false)) {
      busy |= client.connection.read(clock_, buffer) >= kBusyBytes;
      now = clock_.now();
    } else {
      client.connection.found_empty(begun);
    }
    if (client.chore) client.chore(now);
    if (const std::size_t written = client.connection.write(now); written > 0) {
      busy |= written >= kBusyBytes;
      now = clock_.now();
    }
  }
  return busy;
}

void Loop::run(const std::stop_token& stop) {
  ::pthread_setname_np(::pthread_self(), "clients");
  wan::ask_to_be_punctual(wan::Urgency::kClients);

  const wan::Descriptor epoll{::epoll_create1(EPOLL_CLOEXEC)};
  for (Client& client : clients_) {
    epoll_event event{.events = EPOLLIN, .data = {.ptr = &client}};
    TALLYRUN_CHECK(::epoll_ctl(epoll.get(), EPOLL_CTL_ADD, client.connection.socket(), &event) == 0);
  }
  std::vector<epoll_event> events(clients_.size());
  Bytes buffer(kReadBytes);
  Moment counted_from = clock_.now(), worked{};
  while (!stop.stop_requested()) {
    const Moment begun = clock_.now();
    const int count = ::epoll_wait(epoll.get(), events.data(), static_cast<int>(events.size()), 0);
    if (count < 0) continue;
    for (int index = 0; index < count; ++index) static_cast<Client*>(events[index].data.ptr)->readable = true;

    const bool busy = serve(begun, buffer);
    worked += clock_.now() - begun;
    if (const Moment span = clock_.now() - counted_from; span >= 1s) {
      busy_share_max_ = std::max<double>(busy_share_max_, ratio(std::exchange(worked, {}), span));
      counted_from += span;
    }
    if (!busy) std::this_thread::sleep_until(clock_.zero + begun + turn_);
  }
}

}  // namespace tallyrun::lab
