// How the commands that read batches print them.
#pragma once

#include "cli/commands.h"
#include "tallyrun/v1/delivery.pb.h"
#include "tallyrun/v1/monitoring.pb.h"

namespace tallyrun::cli {

struct BatchFormat {
  bool json = false, raw = false;

  void add_flags(CLI::App& command);
  void print(const v1::NodeStatus& status, const v1::Run& run, int index) const;
};

}  // namespace tallyrun::cli
