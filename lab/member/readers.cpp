#include "lab/member/readers.h"

#include <numeric>

namespace tallyrun::lab::member {
namespace {

std::uint64_t sum(const std::deque<Subscriber>& subscribers, std::uint64_t (Subscriber::*total)() const) {
  return std::transform_reduce(subscribers.begin(), subscribers.end(), std::uint64_t{}, std::plus{},
                               std::mem_fn(total));
}

}  // namespace

Readers::Readers(const scenario::Scenario& scenario, std::size_t subscriptions, ReadMode mode,
                 bool uses_library)
    : histories_(std::min(subscriptions, scenario.sites.size())),
      uses_library_{uses_library || getenv("LIBRARY")} {
  for (SiteHistory& history : histories_)
    subscribers_.emplace_back(scenario.seed, scenario.sites.size(), history, mode);
}

void Readers::start(const sockaddr_in& api, Clock clock, CommitSchedule schedule) {
  for (Subscriber& subscriber : subscribers_) {
    const Partition partition{loops_.size() + library_readers_.size(), subscribers_.size()};
    if (uses_library_) {
      const client::Node node =
          client::Node::at({"127.0.0.1:" + std::to_string(ntohs(api.sin_port))}).value();
      library_readers_.emplace_back(node, subscriber, clock, schedule, partition);
      continue;
    }
    Loop& loop = loops_.emplace_back(clock, 1ms);
    loop.add({open_tcp_socket(), api, consuming(subscriber, schedule, partition)});
    loop.start();
  }
}

void Readers::stop(SiteHistory& history) {
  loops_.clear();
  library_readers_.clear();
  for (const SiteHistory& own : histories_) {
    for (const auto* read : {&own.deliveries, &own.tentative})
      std::ranges::copy(*read, std::back_inserter(history.deliveries));
  }
  std::ranges::stable_sort(history.deliveries, {}, [](const Delivery& delivery) { return delivery.seen.at; });
  for (const Subscriber& subscriber : subscribers_)
    std::ranges::copy(subscriber.complaints(), std::back_inserter(history.failures));
}

std::uint64_t Readers::batches() const { return sum(subscribers_, &Subscriber::count); }
std::uint64_t Readers::bytes() const { return sum(subscribers_, &Subscriber::bytes); }

}  // namespace tallyrun::lab::member
