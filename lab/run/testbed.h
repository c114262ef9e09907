// The emulated network, with a system installed on its hosts.
#pragma once

#include <deque>

#include "lab/run/endpoint.h"
#include "lab/run/host.h"
#include "lab/run/interference.h"
#include "lab/run/workspace.h"
#include "lab/wan/emulator.h"

namespace tallyrun::lab {

struct Testbed {
  std::unique_ptr<wan::Emulator> emulator;
  std::deque<Host> hosts;  // not started yet
  std::vector<Endpoint> endpoints;
};

struct TestbedOptions {
  std::filesystem::path logs;
  bool ignore_syncs = false;
  Interference interference;
};

// It refers to the scenario.
wan::Topology topology_of(const scenario::Scenario& scenario);

absl::Status build_testbed(const scenario::Scenario& scenario, System& system, const Workspace& workspace,
                           const TestbedOptions& options, Testbed& testbed);

}  // namespace tallyrun::lab
