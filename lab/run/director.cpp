#include "lab/run/director.h"

#include "lab/run/sleep.h"
#include "lab/wan/punctual.h"

namespace tallyrun::lab {
namespace {

using scenario::Action;
using scenario::Event;

bool kills(const Event& event) {
  return event.is_fault() && event.action != Action::kPause && event.action != Action::kCut;
}

}  // namespace

absl::StatusOr<std::vector<Occurrence>> Director::play(Clock clock, const std::stop_token& stop) {
  wan::ask_to_be_punctual(wan::Urgency::kClients);
  const std::vector<Event>& events = scenario_.events;
  std::vector<Occurrence> occurrences(events.size());
  absl::Status status;
  for (const Duration time : scenario_.turning_points()) {
    if (!sleep_until(clock.zero + time, stop)) return absl::CancelledError();
    // Whatever is to happen together does, before the slower work on the disks.
    for (std::size_t index = 0; index < events.size(); ++index) {
      if (events[index].begin != time) continue;
      occurrences[index].begin = clock.now();
      strike(events[index]);
    }
    for (std::size_t index = 0; index < events.size(); ++index) {
      if (events[index].begin == time)
        status.Update(damage_disks(events[index], clock.zero + occurrences[index].begin));
      if (events[index].end != time) continue;
      status.Update(undo(events[index]));
      occurrences[index].end = clock.now();
    }
    if (!status.ok()) return status;
  }
  return occurrences;
}

void Director::strike(const Event& event) {
  if (event.action == Action::kSetLink) set_links(event, event.begin);
  if (event.action == Action::kCut) count_cuts(event, +1);
  for (const std::size_t site : event.sites) {
    if (event.action == Action::kPause) hosts_[site].pause();
    if (kills(event)) hosts_[site].kill();
  }
}

absl::Status Director::damage_disks(const Event& event, Instant struck) {
  absl::Status status;
  for (const std::size_t site : event.sites) {
    if (kills(event)) status.Update(hosts_[site].damage_disk(event, struck));
  }
  return status;
}

absl::Status Director::undo(const Event& event) {
  if (event.action == Action::kSetLink) set_links(event, event.end);
  if (event.action == Action::kCut) count_cuts(event, -1);
  absl::Status status;
  for (const std::size_t site : event.sites) {
    if (event.action == Action::kPause) hosts_[site].resume();
    if (kills(event)) status.Update(hosts_[site].restart());
  }
  return status;
}

void Director::set_links(const Event& event, Duration time) {
  for (const std::size_t site : event.sites) {
    const scenario::Site links = scenario_.site_at(site, time);
    emulator_.set_uplink(site, links.uplink);
    emulator_.set_downlink(site, links.downlink);
  }
}

void Director::count_cuts(const Event& event, int change) {
  const auto count = [&](std::size_t from, std::size_t to) {
    emulator_.set_cut(from, to, (cuts_[from * hosts_.size() + to] += change) > 0);
  };
  for (const std::size_t site : event.sites) {
    for (const std::size_t other : event.from) {
      count(site, other);
      if (!event.one_way) count(other, site);
    }
  }
}

}  // namespace tallyrun::lab
