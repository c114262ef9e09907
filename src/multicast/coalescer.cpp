#include "multicast/coalescer.h"
#include "base/experiment.h"

namespace tallyrun::multicast {
namespace {

// Each is at most a datagram. Honest voters send a few dozen in one interval.
constexpr std::size_t kVoteFramesMax = 128;

}  // namespace

Actions Coalescer::take_due(const Pace& pace, Instant now) {
  const Instant next = std::max(now + pace.store_interval, pace.gather_until);
  Actions due = std::exchange(pending_, {});
  awaits_sync_ |= !due.candidates.empty();
  if (now < blocks_due_) {
    pending_.candidates.swap(due.candidates);
  } else if (!due.candidates.empty()) {
    blocks_due_ = next;
  }
  if (KNOB("HOLD", 1) && awaits_sync_ && now < votes_due_ && due.votes.size() < kVoteFramesMax) {
    pending_.votes.swap(due.votes);
  } else if (!due.votes.empty()) {
    votes_due_ = next + pace.store_interval / 4;  // so that the next sync usually ends first
  }
  return due;
}

Instant Coalescer::next_deadline() const {
  return std::min(pending_.candidates.empty() ? kNever : blocks_due_,
                  pending_.votes.empty() ? kNever : votes_due_);
}

}  // namespace tallyrun::multicast
