#include "net/thread_demand.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tallyrun::net {
namespace {

// Of a core. A thread that is busier than the second makes datagrams queue. The gap between the two keeps the
// number steady.
constexpr double kBusyWanted = 0.5, kBusyMax = 0.7;
constexpr int kSpansPerReview = 25;

std::size_t threads_for(double threads_cores, double callers_cores, double busy) {
  if (threads_cores + callers_cores <= busy) return 0;
  return static_cast<std::size_t>(std::max(1.0, std::ceil(threads_cores / busy)));
}

}  // namespace

std::size_t ThreadDemand::follow(const Load& load) {
  // One span may be a burst, or a wait for a core. A full thread says nothing of how much more there is to
  // do.
  if (std::exchange(was_behind_, load.stayed_behind) && load.stayed_behind) {
    review_ = {};
    return std::max<std::size_t>(2 * load.threads, 2);
  }
  review_.threads_cores += load.threads_cores / kSpansPerReview;
  review_.callers_cores += load.callers_cores / kSpansPerReview;
  if (++review_.spans < kSpansPerReview) return load.threads;
  const Review mean = std::exchange(review_, {});
  return std::clamp(load.threads, threads_for(mean.threads_cores, mean.callers_cores, kBusyMax),
                    threads_for(mean.threads_cores, mean.callers_cores, kBusyWanted));
}

}  // namespace tallyrun::net
