#include "lab/remote/time_service.h"

#include <sys/socket.h>

#include "lab/run/progress.h"
#include "lab/wan/descriptor.h"

namespace tallyrun::lab {
namespace {

constexpr int kExchanges = 8;
constexpr double kDriftMax = 100e-6;

// A question is as long as its answer, so the teller amplifies nothing.
struct Exchange {
  Duration asked, told;
};

Duration steady_now() { return Instant::clock::now().time_since_epoch(); }

wan::Descriptor open_udp_socket(timeval patience) {
  wan::Descriptor socket{::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0)};
  ::setsockopt(socket.get(), SOL_SOCKET, SO_RCVTIMEO, &patience, sizeof patience);
  return socket;
}

}  // namespace

ClockOffset own_offset(Duration error) {
  return {std::chrono::system_clock::now().time_since_epoch() - steady_now(), error, Instant::clock::now()};
}

absl::Status tell_time(sockaddr_in address) {
  const wan::Descriptor socket = open_udp_socket({.tv_usec = 200'000});
  if (::bind(socket.get(), reinterpret_cast<sockaddr*>(&address), sizeof address) != 0) {
    return absl::ErrnoToStatus(errno, "cannot listen");
  }
  catch_interrupts();
  const Duration offset = own_offset({}).offset;
  while (sleep_until(kLongAgo).ok()) {
    Exchange exchange{};
    sockaddr asker{};
    socklen_t size = sizeof asker;
    if (::recvfrom(socket.get(), &exchange, sizeof exchange, 0, &asker, &size) != sizeof exchange) continue;
    if (std::exchange(exchange.told, steady_now() + offset) != 0s) continue;  // an answer is no question
    ::sendto(socket.get(), &exchange, sizeof exchange, 0, &asker, size);
  }
  return absl::OkStatus();
}

absl::StatusOr<ClockOffset> measure_offset(sockaddr_in teller) {
  const wan::Descriptor socket = open_udp_socket({.tv_sec = 1});
  std::optional<ClockOffset> best;
  for (int count = 0; count < kExchanges; ++count) {
    Exchange exchange{steady_now(), 0s};
    ::sendto(socket.get(), &exchange, sizeof exchange, 0, reinterpret_cast<sockaddr*>(&teller),
             sizeof teller);
    if (::recv(socket.get(), &exchange, sizeof exchange, 0) != sizeof exchange) continue;
    const Duration error = (steady_now() - exchange.asked) / 2;
    const Duration middle = exchange.asked + error;
    if (!best || error < best->error) best = {exchange.told - middle, error, Instant{middle}};
  }
  if (!best)
    return absl::UnavailableError("the clock does not answer; is `tallyrun-lab clock` running there?");
  return *best;
}

Duration error_bound(const ClockOffset& before, const std::optional<ClockOffset>& after, Instant until) {
  const Duration by_drift = before.error + scaled(until - before.at, kDriftMax);
  if (!after) return by_drift;
  const Duration shift = std::chrono::abs(after->offset - before.offset);
  const Duration by_both = std::max(before.error, shift + after->error);
  // If the measurements contradict the assumed drift, believe them.
  return shift - after->error > by_drift ? by_both : std::min(by_drift, by_both);
}

}  // namespace tallyrun::lab
