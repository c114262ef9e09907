#include "engine/peer_jobs.h"

namespace tallyrun::engine {
namespace {

using custody::Executor;

// Enough to keep a disk busy for one member that catches up, between two turns of the engine's thread.
constexpr std::size_t kRepairsAtOnce = 8;

}  // namespace

std::size_t PeerJobs::backlog(MemberId peer, Purpose purpose) const {
  const auto queue = queues_.find({peer, purpose});
  return queue == queues_.end() ? 0 : queue->second.waiting.size() + queue->second.running;
}

// The serial executors keep their order, and what computes is short.
void PeerJobs::run(Executor executor, custody::Job job) {
  if (!client_ || (executor != Executor::kReads && executor != Executor::kBulk))
    return workers_.run(executor, std::move(job));
  queues_[*client_].waiting.emplace_back(executor, std::move(job));
  hand_over(*client_);
}

void PeerJobs::hand_over(Client client) {
  Queue& queue = queues_[client];
  const std::size_t running_max = client.second == Purpose::kRepair ? kRepairsAtOnce : 1;
  for (; !queue.waiting.empty() && queue.running < running_max; queue.waiting.pop_front()) {
    auto& [executor, job] = queue.waiting.front();
    ++queue.running;
    workers_.run(executor, [this, client, job = std::move(job)]() mutable -> custody::Completion {
      return [this, client, completion = job()](Instant now) mutable {
        --queues_[client].running;
        hand_over(client);
        if (completion) completion(now);
      };
    });
  }
  if (queue.running == 0) queues_.erase(client);
}

}  // namespace tallyrun::engine
