// One run on this machine, from an empty network to its history.
//
//    producer --+                  +------------------+                  +-- producer
//  subscriber --+-- node -- TUN -- |     emulator     | -- TUN -- node --+-- subscriber
//    observer --+    |             +------------------+            |     +-- observer
//                  disk             director: events             disk
#pragma once

#include "lab/load/system.h"
#include "lab/run/confinement.h"
#include "lab/run/interference.h"
#include "scenario/stalls.h"

namespace tallyrun::lab {

struct RunOptions {
  std::filesystem::path directory = "/var/tmp";
  std::filesystem::path keep;  // for the nodes' logs; empty: they are removed with the rest
  std::vector<std::size_t> traced;
  bool on_disk = false;  // the replicas too, and the page cache keeps nothing for long
  bool ignore_syncs = false;
  Interference interference;
  std::optional<Confinement> confinement;
  scenario::Stalls stalls;
  // The drain ends when nothing has moved for this long, and a node that is silent as long has hung.
  double patience_s = 30;
  double drain_s_max = 600;
  // However slow the machine is, every node must save so many batches in each calm stretch between events,
  // and so many after the load. The next event or the end of the load waits for that, and so does the end of
  // the drain.
  std::size_t saves_between = 0, saves_afterwards = 0;
};

// Call it before any thread is started. A failure means that the lab could not do its work.
absl::StatusOr<History> run(Setup setup, System& system, const RunOptions& options);

}  // namespace tallyrun::lab
