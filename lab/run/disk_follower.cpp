#include "lab/run/disk_follower.h"

#include <pthread.h>

namespace tallyrun::lab {

DiskFollower::DiskFollower(std::deque<Host>& hosts, Clients& clients) : hosts_{hosts} {
  for (std::size_t site = 0; site < hosts_.size(); ++site) {
    if (DiskWatch* watch = hosts_[site].watch()) {
      clients.producer(site).show_signatures(std::bind_front(&DiskWatch::expect, watch));
    }
  }
  thread_ = std::jthread{[this](const std::stop_token& stop) { follow(stop); }};
}

void DiskFollower::follow(const std::stop_token& stop) {
  ::pthread_setname_np(::pthread_self(), "disks");
  for (Instant measured = kLongAgo; !stop.stop_requested(); std::this_thread::sleep_for(500ms)) {
    const Instant second = std::chrono::floor<std::chrono::seconds>(Instant::clock::now());
    if (std::exchange(measured, second) != second) {
      for (std::size_t site = 0; site < hosts_.size(); ++site)
        disk_bytes_[site].push_back(hosts_[site].disk_bytes());
    }
    for (Host& host : hosts_) host.follow_disk();
  }
}

void DiskFollower::conclude(const Clock& clock, History& history) {
  thread_ = {};
  for (std::size_t site = 0; site < hosts_.size(); ++site) {
    hosts_[site].follow_disk();
    SiteHistory& record = history.sites[site];
    record.disk_bytes = std::move(disk_bytes_[site]);
    const DiskWatch* watch = hosts_[site].watch();
    if (watch == nullptr) continue;
    record.disk_watched = true;
    for (const DiskWatch::Find& find : watch->finds()) {
      record.durable.push_back({find.serial, clock.at(find.at)});
    }
  }
}

}  // namespace tallyrun::lab
