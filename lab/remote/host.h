// One host's part of a network that the lab emulates across several:
//
//   node -> TUN -> uplink queue -> core ==(the real network)==> core -> downlink queue -> TUN -> node
#pragma once

#include <filesystem>

#include "lab/history/history.h"

namespace tallyrun::lab {

// For each site, its host. The largest uplinks are dealt out first, so that they spread evenly.
std::vector<std::size_t> deal_sites(const scenario::Scenario& scenario, std::size_t hosts);

struct HostOptions {
  std::filesystem::path program;   // the node's
  std::filesystem::path network;   // as lay_out_emulated wrote it
  std::vector<std::string> hosts;  // the same list everywhere
  std::string name;                // this one, among them
  int port = 0;                    // on which they exchange packets
  bool open_apis = false;          // to clients on other hosts
};

// Runs this host's nodes until it is interrupted or one of them ends. Prints a line of JSON each second, with
// what they and the emulator have used.
absl::Status host_sites(const Setup& setup, const HostOptions& options);

}  // namespace tallyrun::lab
