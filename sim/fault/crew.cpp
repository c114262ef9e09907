#include "sim/fault/crew.h"

namespace tallyrun::sim::fault {

using custody::Executor;

void Crew::run(Executor executor, custody::Job job) {
  if (stopped_) return;
  auto& workers = executors_.at(static_cast<std::size_t>(executor));
  const bool computes = executor == Executor::kCompute || executor == Executor::kBulk;
  const bool parallel = computes || executor == Executor::kReads || executor == Executor::kOriginReads;
  Worker& worker = parallel ? dice_.pick(workers) : workers.front();
  worker.jobs.push_back(std::move(job));
  if (!worker.busy) work(worker, computes ? pace_.processor : pace_.disk);
}

void Crew::work(Worker& worker, Duration usual) {
  worker.busy = !worker.jobs.empty();
  if (!worker.busy) return;
  const Duration length = dice_.chance(pace_.stalling) ? dice_.spread(20ms, 2s) : dice_.up_to(usual);
  const Duration before_effect = dice_.up_to(length);
  schedule_(before_effect, [=, this, &worker](Instant) {
    // The result takes the job's place in the queue, so that stop drops it too.
    worker.jobs.front() = [completion = worker.jobs.front()()]() mutable { return std::move(completion); };
    schedule_(length - before_effect, [=, this, &worker](Instant) {
      post(worker.jobs.front()());
      worker.jobs.pop_front();
      work(worker, usual);
    });
  });
}

void Crew::post(custody::Completion completion) {
  if (stopped_ || !completion) return;
  completions_.push_back(std::move(completion));
  schedule_(0s, [this](Instant now) {
    custody::Completion next = std::move(completions_.front());
    completions_.pop_front();
    next(now);
  });
}

void Crew::stop() {
  stopped_ = true;
  executors_ = {};
  completions_.clear();
}

}  // namespace tallyrun::sim::fault
