// Plays a scenario's events on the hosts and the network.
#pragma once

#include <deque>
#include <functional>
#include <span>
#include <stop_token>

#include "lab/run/host.h"
#include "lab/wan/emulator.h"

namespace tallyrun::lab {

class Director {
 public:
  Director(const scenario::Scenario& scenario, wan::Emulator& emulator, std::deque<Host>& hosts)
      : scenario_{scenario}, emulator_{emulator}, hosts_{hosts} {}

  // Events, and the ends of the warm-up and of the load, divide a run into stretches.
  // It is called in each of them, unless a node is stopped or cut off in it.
  // If it outlasts the stretch, all later events come so much later.
  using Interlude = std::function<void()>;

  // Returns when the last event has been undone.
  absl::StatusOr<std::vector<Occurrence>> play(Clock clock, const Interlude& interlude,
                                               const std::stop_token& stop);

 private:
  bool is_calm_before(Duration time) const;
  void strike(const scenario::Event& event);
  absl::Status damage_disks(const scenario::Event& event, Instant struck);
  absl::Status undo(const scenario::Event& event);
  // Gives the links, paths or disks that the event touches the state that the scenario has in force.
  void follow(const scenario::Event& event, Duration time);
  void follow_paths(const scenario::Event& event, std::size_t from, std::span<const std::size_t> destinations,
                    Duration time);

  const scenario::Scenario& scenario_;
  wan::Emulator& emulator_;
  std::deque<Host>& hosts_;
};

}  // namespace tallyrun::lab
