#include "node/lanes.h"

namespace tallyrun::node {
namespace {

// More than this in a busy turn would upset pacing, so the rest goes to threads after all.
constexpr Duration kInPlaceMin = 500us;
// Any of several threads can hash, but each other step of a batch has only one. So those go first.
constexpr int kComputeNiceness = 5;

}  // namespace

Lanes::Lanes(std::size_t threads, Mailbox& mailbox) : mailbox_{mailbox}, works_in_place_{threads == 0} {
  using Urgency = Mailbox::Urgency;
  pools_.emplace_back("origin log", 1, mailbox, Urgency::kUrgent);
  pools_.emplace_back("replicas", 1, mailbox, Urgency::kRoutine);
  pools_.emplace_back("sync", 1, mailbox, Urgency::kRoutine);
  pools_.emplace_back("reads", 1 + threads / 2, mailbox, Urgency::kUrgent);
  pools_.emplace_back("compute", std::max<std::size_t>(2 * threads, 2), mailbox, Urgency::kUrgent,
                      threads == 0 ? 0 : kComputeNiceness);
}

void Lanes::run(custody::Lane lane, custody::Job job) {
  if (lane != custody::Lane::kCompute || in_place_left_ <= 0s) {
    return pools_.at(static_cast<std::size_t>(lane)).add(std::move(job));
  }
  const Instant began = std::chrono::steady_clock::now();
  if (custody::Completion completion = job()) post(std::move(completion));
  in_place_left_ -= std::chrono::steady_clock::now() - began;
}

void Lanes::begin_turn(Duration length) {
  in_place_left_ = works_in_place_ ? std::max(kInPlaceMin, length / 8) : 0s;
}

void Lanes::end_turn() {
  for (Pool& pool : pools_) pool.release();
}

}  // namespace tallyrun::node
