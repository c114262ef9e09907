#include "sim/flow/crew.h"

#include <chrono>

namespace tallyrun::sim::flow {
namespace {

// A round is often shorter than it takes to sleep and be woken, so spin for a while first.
std::uint32_t await_change(const std::atomic<std::uint32_t>& value, std::uint32_t old) {
  const auto patience_ends = std::chrono::steady_clock::now() + std::chrono::microseconds{200};
  while (value == old && std::chrono::steady_clock::now() < patience_ends) continue;
  value.wait(old);
  return value;
}

}  // namespace

Crew::Crew(std::size_t workers, std::size_t tasks, Task task)
    : workers_{workers}, task_{std::move(task)}, claims_(tasks) {
  for (std::size_t worker = 1; worker < workers; ++worker) {
    threads_.emplace_back([this, worker] { serve(worker); });
  }
}

Crew::~Crew() {
  stopping_ = true;
  ++round_;
  round_.notify_all();
}

void Crew::run_round() {
  unfinished_ = static_cast<std::uint32_t>(claims_.size());
  const std::uint32_t round = ++round_;
  round_.notify_all();
  work(0, round);
  for (std::uint32_t left = unfinished_; left > 0;) left = await_change(unfinished_, left);
}

void Crew::serve(std::size_t worker) {
  for (std::uint32_t round = await_change(round_, 0); !stopping_; round = await_change(round_, round)) {
    work(worker, round);
  }
}

void Crew::work(std::size_t worker, std::uint32_t round) {
  const std::size_t first = worker * claims_.size() / workers_;
  std::uint32_t done = 0;
  for (std::size_t step = 0; step < claims_.size(); ++step) {
    const std::size_t index = (first + step) % claims_.size();
    std::atomic<std::uint32_t>& claim = claims_[index].round;
    std::uint32_t unclaimed = round - 1;
    if (claim != unclaimed || !claim.compare_exchange_strong(unclaimed, round)) continue;
    task_(index, worker);
    ++done;
  }
  if (done > 0 && (unfinished_ -= done) == 0) unfinished_.notify_one();
}

}  // namespace tallyrun::sim::flow
