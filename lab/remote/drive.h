// The lab's clients for nodes that somebody else has started, on any machines.
#pragma once

#include <filesystem>

#include "lab/history/history.h"

namespace tallyrun::lab {

// Writes a network for the scenario into `directory`. Site i runs on hosts[i modulo their number]; the sites
// of one host get the ports `port`, `port` + 2 and so on, and each API the port after its node's.
absl::Status lay_out(const Setup& setup, const std::vector<std::string>& hosts, int port,
                     const std::filesystem::path& directory);

// The same for host_sites(), where the nodes have the emulator's addresses. The API of site i gets `port` + 1
// + i. Prints a line for each host, with its name and its sites.
absl::Status lay_out_emulated(const Setup& setup, const std::vector<std::string>& hosts, int port,
                              const std::filesystem::path& directory);

struct DriveOptions {
  std::filesystem::path network;     // as lay_out wrote it
  std::vector<std::size_t> sites;    // whose clients run here
  std::vector<std::string> apis;     // one for each of `sites`; empty: as in their configurations
  double start = 0;                  // of the load, in Unix seconds on the reference clock
  std::string clock;                 // who tells the time; empty: this machine's clock is the reference
  double clock_error_ms = 0;         // ... and is known to be right to within this
  double patience_s = 15;            // the drain ends when nothing has moved for this long
  std::size_t saves_afterwards = 0;  // by each of these nodes, before the drain ends
};

// A history of those sites alone.
absl::StatusOr<History> drive(Setup setup, const DriveOptions& options);

}  // namespace tallyrun::lab
