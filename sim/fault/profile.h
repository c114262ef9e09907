// Plain seeds seldom reach the corners in which most bugs were found. So some seeds are drawn from a profile
// that forces one.
#pragma once

#include <array>
#include <string_view>

namespace tallyrun::sim::fault {

// Of faults.
enum Family : unsigned {
  kProcessFaults = 1,
  kDiskFaults = 2,
  kNetworkFaults = 4,
  kRosterChanges = 8,
  kHostility = 16
};

struct Profile {
  std::string_view name;
  double share = 0;                                   // of all seeds
  std::size_t founders_least = 0, founders_most = 0;  // zeros for the usual sizes
  std::size_t newcomers = 1;                          // who may join
  std::size_t faults_least = 2;
  unsigned favoured = 0;      // the families of which most of its seeds have each fault
  bool is_scarce = false;     // memory for a block or two, and loss that lasts
  double long_faults = 0.02;  // the part that last for several leases
};

inline constexpr std::array kProfiles{
    Profile{.name = "plain", .share = 0.48},
    Profile{.name = "handovers",
            .share = 0.06,
            .founders_least = 5,
            .founders_most = 8,
            .faults_least = 8,
            .favoured = kDiskFaults | kRosterChanges},
    Profile{.name = "disasters",
            .share = 0.14,
            .founders_least = 2,
            .founders_most = 4,
            .faults_least = 8,
            .favoured = kDiskFaults | kRosterChanges},
    Profile{.name = "conspiracy",
            .share = 0.14,
            .founders_least = 4,
            .founders_most = 7,
            .faults_least = 4,
            .favoured = kHostility},
    Profile{.name = "growth",
            .share = 0.08,
            .founders_least = 2,
            .founders_most = 4,
            .newcomers = 3,
            .faults_least = 4,
            .favoured = kRosterChanges | kHostility},
    Profile{.name = "scarcity", .share = 0.04, .is_scarce = true},
    Profile{.name = "absences",
            .share = 0.06,
            .founders_least = 6,
            .founders_most = 8,
            .faults_least = 4,
            .long_faults = 0.5},
};

}  // namespace tallyrun::sim::fault
