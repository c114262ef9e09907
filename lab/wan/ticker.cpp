#include "lab/wan/ticker.h"

#include <pthread.h>

#include <algorithm>
#include <utility>

namespace tallyrun::lab::wan {
namespace {

// A thread calls for help once it has been too busy by this much.
constexpr Duration kOverworkMax = 2ms;
// What one thread would take for the work of two, since it wakes half as often as they do.
constexpr double kMergedCost = 0.94;
constexpr Duration kReviewPeriod = 250ms;

}  // namespace

Ticker::Ticker(const char* name, Urgency urgency, Duration beat, double busy_share_high,
               std::vector<Task> tasks)
    : beat_{beat}, busy_share_high_{busy_share_high} {
  for (Task& task : tasks) lanes_.emplace_back().task = std::move(task);
  for (std::size_t thread = 0; thread < lanes_.size(); ++thread) {
    threads_.emplace_back([this, name, urgency, thread] {
      ::pthread_setname_np(::pthread_self(), name);
      ask_to_be_punctual(urgency);
      run(thread);
    });
  }
}

Ticker::~Ticker() {
  awake_ = 0;
  awake_.notify_all();
}

void Ticker::run(std::size_t thread) {
  Duration overwork{};
  Instant next = kLongAgo;
  while (const std::size_t awake = awake_) {
    if (thread >= awake) {
      awake_.wait(awake);
      continue;
    }
    const Instant begun = Instant::clock::now();
    const bool has_more = run_tasks(thread, awake);
    const Duration worked = Instant::clock::now() - begun;
    const Duration turn = has_more ? worked : std::max(worked, beat_);

    lanes_[thread].worked += worked.count();
    overwork = std::max<Duration>(overwork + worked - scaled(turn, busy_share_high_), 0s);
    if (overwork > kOverworkMax) {
      overwork = 0s;
      change_awake(awake, std::min(2 * awake, lanes_.size()));
    }
    if (thread == 0 && begun - reviewed_ >= kReviewPeriod) review(awake, begun + worked);
    if (has_more) continue;
    // A slow wake-up does not lengthen the beat.
    next = std::max(next + beat_, begun + beat_ / 2);
    std::this_thread::sleep_until(next);
  }
}

bool Ticker::run_tasks(std::size_t thread, std::size_t awake) {
  bool has_more = false;
  for (std::size_t index = thread; index < lanes_.size(); index += awake) {
    if (const std::unique_lock lock{lanes_[index].mutex, std::try_to_lock}) has_more |= lanes_[index].task();
  }
  return has_more;
}

void Ticker::review(std::size_t awake, Instant now) {
  const Duration span = now - std::exchange(reviewed_, now);
  std::vector<double> merged((awake + 1) / 2);
  for (std::size_t thread = 0; thread < lanes_.size(); ++thread) {
    const double busy_share = ratio(Duration{lanes_[thread].worked.exchange(0)}, span);
    busy_share_max_ = std::max<double>(busy_share_max_, busy_share);
    merged[thread % merged.size()] += kMergedCost * busy_share;
  }
  if (std::ranges::max(merged) < busy_share_high_) change_awake(awake, merged.size());
}

void Ticker::change_awake(std::size_t from, std::size_t to) {
  if (awake_.compare_exchange_strong(from, to) && to > from) awake_.notify_all();
}

}  // namespace tallyrun::lab::wan
