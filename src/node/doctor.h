#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace tallyrun::node {

struct Finding {
  enum class Verdict { kFine, kWarning, kFailure };
  Verdict verdict{};
  std::string subject;
  std::string text;  // what was found, and what to do about it
};

// Checks the configuration, the keys, the disks, the sockets, and TCP, UDP and the MTU to every peer.
// The process must ignore SIGPIPE.
std::vector<Finding> examine(const std::filesystem::path& config_file);

}  // namespace tallyrun::node
