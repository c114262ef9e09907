// The network between the edge links. No packet crosses it in less than one window of time, so within a
// window every site can run on its own, and the result does not depend on the threads.
#pragma once

#include <array>
#include <vector>

#include "base/bytes.h"
#include "base/time.h"

namespace tallyrun::sim::flow {

// What IP, UDP and the seal add to each datagram.
inline constexpr std::size_t kPacketOverhead = 51;

struct Packet {
  Duration at{};  // when it reaches the next stage of its way
  std::uint32_t from = 0;
  std::uint32_t counter = 0;  // of the pair
  Duration keyed_at{};        // names the keys that sealed it
  Slice datagram;

  std::size_t bytes() const { return datagram.size() + kPacketOverhead; }
};

class Core {
 public:
  Core(std::size_t sites, std::size_t workers, Duration window) : window_{window} {
    for (auto& mail : mail_) mail.assign(workers, Mailboxes(sites));
  }

  Duration window() const { return window_; }
  Duration window_end() const { return window_ * (windows_ + 1); }
  // Only while no site runs.
  void next_window() { ++windows_; }

  void post(std::size_t worker, std::size_t to, Packet packet) {
    mail_[windows_ % 2][worker][to].push_back(std::move(packet));
  }

  // Hands over what was posted to a site in the window before this one, in no particular order.
  template <typename Take>
  void collect(std::size_t to, Take take) {
    for (Mailboxes& mailboxes : mail_[(windows_ + 1) % 2]) {
      if (mailboxes[to].empty()) continue;
      for (Packet& packet : mailboxes[to]) take(std::move(packet));
      mailboxes[to].clear();
    }
  }

 private:
  using Mailboxes = std::vector<std::vector<Packet>>;

  Duration window_;
  std::int64_t windows_ = 0;
  std::array<std::vector<Mailboxes>, 2> mail_;  // by the window's parity, then by worker
};

}  // namespace tallyrun::sim::flow
