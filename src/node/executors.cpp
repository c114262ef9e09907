#include "node/executors.h"
#include "base/trial.h"

namespace tallyrun::node {
namespace {

// Any of several threads can hash, but each other step of a batch has only one. So those go first.
const int kComputeNiceness = TRIAL("T_NICE", 5);

}  // namespace

Executors::Executors(std::size_t threads, Mailbox& mailbox) : mailbox_{mailbox} {
  using Urgency = Mailbox::Urgency;
  pools_.emplace_back("origin log", mailbox, Urgency::kUrgent);
  pools_.emplace_back("replicas", mailbox, Urgency::kRoutine);
  pools_.emplace_back("sync", mailbox, Urgency::kRoutine);
  pools_.emplace_back("reads", mailbox, Urgency::kUrgent);
  pools_.emplace_back("compute", mailbox, Urgency::kUrgent);
  pools_.emplace_back("bulk", mailbox, Urgency::kUrgent);
  pools_.emplace_back("replica sync", mailbox, Urgency::kUrgent);
  pools_.emplace_back("replica upkeep", mailbox, Urgency::kRoutine);
  pools_.emplace_back("origin reads", mailbox, Urgency::kUrgent);
  pools_.emplace_back("commits", mailbox, Urgency::kUrgent);
  pool_of(custody::Executor::kReplicas).set_threads(2);
  set_threads(threads);
}

void Executors::set_threads(std::size_t threads) {
  works_in_place_ = threads == 0;
  pool_of(custody::Executor::kReads).set_threads(1 + threads / 4);
  pool_of(custody::Executor::kOriginReads).set_threads(1 + threads / 4);
  pool_of(custody::Executor::kCompute)
      .set_threads(std::max<std::size_t>(TRIAL("T_COMPUTE", 2) * threads, 2), works_in_place_ ? 0 : kComputeNiceness);
  pool_of(custody::Executor::kBulk).set_threads(std::max<std::size_t>(2 * threads, 2), kComputeNiceness);
}

// A small node syncs on the thread that has just appended. If that takes long, the pool's other thread goes
// on appending. There is never more than one sync at a time.
void Executors::run(custody::Executor executor, custody::Job job) {
  using enum custody::Executor;
  if (executor == kCompute && works_in_place_) return in_place_.push_back(std::move(job));
  if (executor == kReplicaSync && would_sync_follow_append()) return pool_of(kReplicas).add(std::move(job));
  pool_of(executor).add(std::move(job), /*is_barrier=*/executor == kReplicas);
}

bool Executors::would_sync_follow_append() const {
  return works_in_place_ && pools_.at(static_cast<std::size_t>(custody::Executor::kReplicas)).holds_jobs();
}

void Executors::end_turn() {
  for (Pool& pool : pools_) pool.release();
  if (!in_place_.empty()) mailbox_.wake();
}

// Each job is completed at once, so that a block which was verified in this turn is also stored in it.
bool Executors::work_in_place(Duration spare_time) {
  if (in_place_.empty()) return false;
  Instant now = std::chrono::steady_clock::now();
  for (const Instant until = now + spare_time; !in_place_.empty(); in_place_.pop_front()) {
    if (now >= until) {
      pool_of(custody::Executor::kCompute).add(std::move(in_place_.front()));
      continue;
    }
    custody::Completion completion = in_place_.front()();
    now = std::chrono::steady_clock::now();
    if (completion) completion(now);
  }
  return true;
}

void Executors::stop() {
  in_place_.clear();
  pools_.clear();
}

}  // namespace tallyrun::node
