#include "api/read_queue.h"

namespace tallyrun::api {
namespace {

constexpr std::size_t kTurnsMax = 2;
// A slow client goes on reading after its turn, but no longer keeps the others waiting. Turns are shorter
// while many wait, or a thousand that send nothing would hold the rest up for a minute.
constexpr Duration kTurnTimeMax = 100ms, kRoundTime = 2s;

}  // namespace

void ReadQueue::add(Call& call) {
  waiting_.push_back(call.weak_from_this());
  call_next();
}

void ReadQueue::call_next() {
  const Instant now = Instant::clock::now();
  while (!waiting_.empty()) {
    const std::shared_ptr<Call> call = waiting_.front().lock();
    if (!call || !call->open()) {
      waiting_.pop_front();
      continue;
    }
    const Duration turn_time = std::min(kTurnTimeMax, kRoundTime / static_cast<int>(waiting_.size()));
    std::erase_if(turns_, [&](const auto& it) { return it.first.expired() || now - it.second >= turn_time; });
    const Handle<ReadQueue> self{call->loop(), weak_from_this()};
    if (turns_.size() >= kTurnsMax) {
      if (std::exchange(will_look_again_, true)) return;
      return self.after(turn_time, [](ReadQueue& queue) {
        queue.will_look_again_ = false;
        queue.call_next();
      });
    }
    const Turn turn{this, [weak = weak_from_this(), self](const void*) {
                      const auto queue = weak.lock();
                      if (queue && !queue->waiting_.empty()) self.post(&ReadQueue::call_next);
                    }};
    waiting_.pop_front();
    turns_.emplace_back(turn, now);
    on_turn_(*call, turn);
  }
}

}  // namespace tallyrun::api
