#pragma once

#include <mutex>
#include <span>
#include <vector>

#include "lab/wan/counters.h"
#include "lab/wan/network.h"
#include "lab/wan/site.h"
#include "lab/wan/timetable.h"

namespace tallyrun::lab::wan {

// Holds the packets that are bound for some of the sites, and writes each to its device when it is due.
class Egress {
 public:
  Egress(Network& network, std::span<const Site> sites) : network_{network}, sites_{sites} {}

  // From any thread. Leaves `flights` empty.
  void expect(std::vector<Flight>& flights);
  void deliver(Lateness& lateness);

 private:
  void collect_expected();
  void write_due(Lateness& lateness);
  void write(const Flight& flight);

  Network& network_;
  std::span<const Site> sites_;
  std::mutex mutex_;
  std::vector<Flight> expected_;
  std::vector<Flight> collected_;
  Timetable in_core_;
  Timetable on_downlinks_;
  std::vector<Flight> due_;
  std::vector<std::pair<std::uint32_t, std::uint32_t>> order_;  // sites, and places in due_
};

}  // namespace tallyrun::lab::wan
