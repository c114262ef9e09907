// Joins the emulators of several hosts. A flight crosses the real network while it is in the emulated core,
// so that network's delay and jitter are hidden as long as they are less than the scenario's.
#pragma once

#include <atomic>
#include <mutex>
#include <vector>

#include "absl/status/status.h"
#include "lab/wan/counters.h"
#include "lab/wan/descriptor.h"
#include "lab/wan/frame_pool.h"
#include "lab/wan/timetable.h"
#include "lab/wan/topology.h"

namespace tallyrun::lab::wan {

// What must be added to another host's clock to read ours, with the quickest crossing of late.
class ClockLag {
 public:
  Duration update(Instant sent, Instant arrived);

 private:
  Duration lag_{};
  Instant updated_ = kLongAgo;
};

class Trunk {
 public:
  explicit Trunk(Placement placement) : placement_{std::move(placement)} {}
  [[nodiscard]] absl::Status open();

  // From any thread. Takes out the flights that are bound for other hosts.
  void divert(std::vector<Flight>& flights);
  // From one thread. Sends the bundles that are due, and adds what has come to `flights`.
  void exchange(std::vector<Flight>& flights);

  TrunkCounters counters() const { return {received_, lost_}; }

 private:
  // Flights for one host share a datagram, since the real network's cost is for each.
  struct Bundle {
    Bytes bytes;
    Instant leave_by = kNever;
    std::uint64_t number = 0;
  };
  struct Sender {
    ClockLag lag;
    std::optional<std::uint64_t> number_last;
  };

  void pack(const Flight& flight, Instant now);
  void send(std::size_t host);
  void unpack(Sender& sender, Slice bundle, std::vector<Flight>& flights);

  const Placement placement_;
  Descriptor socket_;
  std::mutex bundles_mutex_;
  std::vector<Bundle> bundles_{placement_.hosts.size()};
  std::vector<Sender> senders_{placement_.hosts.size()};
  FramePool frames_;
  std::atomic<std::uint64_t> received_ = 0;
  std::atomic<std::uint64_t> lost_ = 0;
};

}  // namespace tallyrun::lab::wan
