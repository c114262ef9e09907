// Where slow work runs. The daemon gives the executors threads; the simulator gives them delays.
#pragma once

#include "absl/functional/any_invocable.h"
#include "base/time.h"

namespace tallyrun::custody {

// Jobs of a serial executor run one at a time, and complete, in the order given. Executors may share a
// thread.
enum class Executor {
  kOriginLog,  // serial: seals, appends and syncs this node's own blocks
  kReplicas,   // serial: appends others' blocks, and syncs only after a jump
  kSync,       // serial: the origin log's upkeep: records, syncs in the background, trims, mending
  kReads,      // parallel: reads of the replicas, mostly for peers
  kCompute,    // parallel: hashes and checks signatures, and touches no disk
  kBulk,  // parallel: the same for floors and blocks of very many batches, which must not hold up the rest
  kReplicaSync,    // serial: the syncs of others' blocks, for which delivery waits
  kReplicaUpkeep,  // serial: as kSync, for the replica store, so that neither disk waits for the other
  kOriginReads,    // parallel: as kReads, for the origin log, and for the same reason
  kCommits,        // serial: the record of commits, for which delivery waits too
};

// Runs on the engine's thread, which then polls.
using Completion = absl::AnyInvocable<void(Instant now)>;
using Job = absl::AnyInvocable<Completion()>;

// Stop the workers, dropping what has not run, before destroying the engine.
class Workers {
 public:
  virtual ~Workers() = default;

  // From the engine's thread. The job may run inside this call, but its completion never does.
  virtual void run(Executor executor, Job job) = 0;
  // From any thread. Never runs the completion inside this call.
  virtual void post(Completion completion) = 0;
  // Whether a job of kReplicaSync, given now, would run straight after one of kReplicas. It is only a hint.
  virtual bool would_sync_follow_append() const { return false; }
};

}  // namespace tallyrun::custody
