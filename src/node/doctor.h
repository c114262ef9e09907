#pragma once

#include <filesystem>
#include <functional>
#include <set>
#include <string>
#include <vector>

#include "base/time.h"
#include "store/stream.h"

namespace tallyrun::node {

struct Finding {
  enum class Verdict { kFine, kWarning, kFailure };
  Verdict verdict{};
  std::string subject;
  std::string text;  // what was found, and what to do about it
};

struct Disk {
  double free_bytes = 0;
  Duration sync_time{};
  bool is_memory = false;
};

// `retained_bytes` is the most that can come in to that store in one retention.
Finding judge_disk(store::Store store, const Disk& disk, double retained_bytes);

// The peers from which the member's running node gets no answer. None, if it cannot be asked.
using AskNode = std::function<std::set<MemberId>()>;

// Checks the configuration, the keys, the disks, the sockets, and TCP, UDP and the MTU to every peer.
// The process must ignore SIGPIPE.
std::vector<Finding> examine(const std::filesystem::path& config_file, const AskNode& ask_node);

}  // namespace tallyrun::node
