#include "engine/peer_jobs.h"

namespace tallyrun::engine {
namespace {

using custody::Executor;

// Enough to keep a disk busy for one member that catches up, between two turns of the engine's thread.
constexpr std::size_t kRepairsAtOnce = 8;

}  // namespace

std::size_t PeerJobs::backlog(MemberId peer, Purpose purpose) const {
  const auto jobs_in = [&](bool is_of_origin_log) {
    const auto queue = queues_.find({{peer, purpose}, is_of_origin_log});
    return queue == queues_.end() ? 0 : queue->second.waiting.size() + queue->second.running;
  };
  return jobs_in(true) + jobs_in(false);
}

// The serial executors keep their order, and what computes is short.
void PeerJobs::run(Executor executor, custody::Job job) {
  const bool is_of_origin_log = executor == Executor::kOriginReads;
  if (!client_ || (!is_of_origin_log && executor != Executor::kReads && executor != Executor::kBulk))
    return workers_.run(executor, std::move(job));
  const Line line{*client_, is_of_origin_log};
  queues_[line].waiting.emplace_back(executor, std::move(job));
  hand_over(line);
}

void PeerJobs::hand_over(Line line) {
  Queue& queue = queues_[line];
  const std::size_t running_max = line.first.second == Purpose::kRepair ? kRepairsAtOnce : 1;
  for (; !queue.waiting.empty() && queue.running < running_max; queue.waiting.pop_front()) {
    auto& [executor, job] = queue.waiting.front();
    ++queue.running;
    workers_.run(executor, [this, line, job = std::move(job)]() mutable -> custody::Completion {
      return [this, line, completion = job()](Instant now) mutable {
        --queues_[line].running;
        hand_over(line);
        if (completion) completion(now);
      };
    });
  }
  if (queue.running == 0) queues_.erase(line);
}

}  // namespace tallyrun::engine
