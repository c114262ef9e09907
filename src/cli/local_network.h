// What `init` and `up` share: a whole network on this machine.
#pragma once

#include <CLI/CLI.hpp>

#include "node/layout.h"

namespace tallyrun::cli {

struct LocalNetworkOptions {
  std::size_t nodes = 4;
  std::string directory;
  std::uint16_t port = 7400;
  Duration retention = ledger::kDefaultRetention;
  bool ordered = false, json = false;
};

// An option, or without dashes an argument, such as "24 h".
CLI::Option* add_retention(CLI::App& command, const std::string& name, Duration& retention);
void add_flags(CLI::App& command, LocalNetworkOptions& options);
absl::StatusOr<node::Layout> lay_out(const LocalNetworkOptions& options);
// Where each member listens and keeps its files, and its process id if it has one.
void print(const node::Layout& layout, const std::vector<int>& process_ids, bool json);

}  // namespace tallyrun::cli
