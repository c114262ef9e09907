// Plays a scenario's events on the hosts and the network.
#pragma once

#include <deque>
#include <stop_token>

#include "lab/run/host.h"
#include "lab/wan/emulator.h"

namespace tallyrun::lab {

class Director {
 public:
  Director(const scenario::Scenario& scenario, wan::Emulator& emulator, std::deque<Host>& hosts)
      : scenario_{scenario}, emulator_{emulator}, hosts_{hosts}, cuts_(hosts.size() * hosts.size()) {}

  // Returns when the last event has been undone.
  absl::StatusOr<std::vector<Occurrence>> play(Clock clock, const std::stop_token& stop);

 private:
  void strike(const scenario::Event& event);
  absl::Status damage_disks(const scenario::Event& event, Instant struck);
  absl::Status undo(const scenario::Event& event);
  void set_links(const scenario::Event& event, Duration time);
  void count_cuts(const scenario::Event& event, int change);

  const scenario::Scenario& scenario_;
  wan::Emulator& emulator_;
  std::deque<Host>& hosts_;
  std::vector<int> cuts_;  // how many events cut each path
};

}  // namespace tallyrun::lab
