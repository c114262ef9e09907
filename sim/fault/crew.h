// Custody's workers for one run of a process. A job takes effect at one instant and is reported at a later
// one, so other jobs, datagrams and crashes come between.
#pragma once

#include <array>
#include <deque>
#include <memory>

#include "custody/interface/workers.h"
#include "sim/fault/dice.h"
#include "sim/fault/timeline.h"

namespace tallyrun::sim::fault {

struct Pace {
  Duration disk{}, processor{};  // the most that a usual job takes
  double stalling = 0;           // the chance that a job takes up to seconds instead
};

class Crew final : public custody::Workers {
 public:
  // Runs an action in the process after a delay, or later if it is paused, or never if it has ended.
  using Schedule = std::function<void(Duration delay, std::function<void(Instant now)>)>;

  Crew(Schedule schedule, Dice dice, Pace pace) : schedule_{std::move(schedule)}, dice_{dice}, pace_{pace} {}

  void run(custody::Executor executor, custody::Job job) override;
  void post(custody::Completion completion) override;
  // Drops all that has not run, and all that comes later.
  void stop();

 private:
  // A serial executor has one worker, and a parallel executor several.
  struct Worker {
    std::deque<custody::Job> jobs;
    bool busy = false;
  };
  static constexpr std::size_t kLanes = 10, kWorkersInLane = 3;

  void work(Worker& worker, Duration usual);

  Schedule schedule_;
  Dice dice_;
  Pace pace_;
  std::array<std::array<Worker, kWorkersInLane>, kLanes> executors_;
  std::deque<custody::Completion> completions_;
  bool stopped_ = false;
};

}  // namespace tallyrun::sim::fault
