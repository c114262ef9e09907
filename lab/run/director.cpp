#include "lab/run/director.h"

#include <set>

#include "lab/run/sleep.h"
#include "lab/wan/punctual.h"

namespace tallyrun::lab {

using scenario::Action;
using scenario::Event;

absl::StatusOr<std::vector<Occurrence>> Director::play(Clock clock, const Interlude& interlude,
                                                       const std::stop_token& stop) {
  wan::ask_to_be_punctual(wan::Urgency::kClients);
  const std::vector<Event>& events = scenario_.events;
  std::vector<Occurrence> occurrences(events.size());
  absl::Status status;
  const std::vector<Duration> turning_points = scenario_.turning_points();
  std::set times(turning_points.begin(), turning_points.end());
  for (const Event& event : events) times.insert(event.return_at.value_or(event.end));
  if (interlude) times.insert({scenario_.warmup, scenario_.load_end()});
  Duration delay{};
  for (const Duration time : times) {
    if (interlude && time > 0s && is_calm_before(time)) interlude();
    if (!sleep_until(clock.zero + time + delay, stop)) return absl::CancelledError();
    if (interlude) delay = Instant::clock::now() - (clock.zero + time);
    // Whatever is to happen together does, before the slower work on the disks.
    for (std::size_t index = 0; index < events.size(); ++index) {
      if (events[index].begin != time) continue;
      occurrences[index].begin = clock.now();
      strike(events[index]);
    }
    for (std::size_t index = 0; index < events.size(); ++index) {
      if (events[index].begin == time)
        status.Update(damage_disks(events[index], clock.zero + occurrences[index].begin));
      for (const std::size_t site : events[index].sites) {
        if (events[index].return_at == time) status.Update(hosts_[site].bring_first_back());
      }
      if (events[index].end != time) continue;
      status.Update(undo(events[index]));
      occurrences[index].end = clock.now();
    }
    if (!status.ok()) return status;
  }
  return occurrences;
}

bool Director::is_calm_before(Duration time) const {
  return std::ranges::none_of(scenario_.events, [time](const Event& event) {
    return event.is_fault() && event.action != Action::kSlowDisk && event.begin < time && time <= event.end;
  });
}

void Director::strike(const Event& event) {
  follow(event, event.begin);
  for (const std::size_t site : event.sites) {
    if (event.action == Action::kPause) hosts_[site].pause();
    if (event.kills()) hosts_[site].kill();
  }
}

absl::Status Director::damage_disks(const Event& event, Instant struck) {
  absl::Status status;
  for (const std::size_t site : event.sites) {
    if (event.kills()) status.Update(hosts_[site].damage_disk(event, struck));
  }
  return status;
}

absl::Status Director::undo(const Event& event) {
  follow(event, event.end);
  absl::Status status;
  for (const std::size_t site : event.sites) {
    if (event.action == Action::kPause) hosts_[site].resume();
    if (event.kills()) status.Update(hosts_[site].restart());
  }
  return status;
}

void Director::follow(const Event& event, Duration time) {
  for (const std::size_t site : event.sites) {
    const scenario::Site links = scenario_.site_at(site, time);
    emulator_.set_uplink(site, links.uplink);
    emulator_.set_downlink(site, links.downlink);
    hosts_[site].set_sync_delay(scenario_.sync_delay_at(site, time));
    follow_paths(event, site, event.from, time);
  }
  for (const std::size_t site : event.from) follow_paths(event, site, event.sites, time);
}

void Director::follow_paths(const Event& event, std::size_t from, std::span<const std::size_t> destinations,
                            Duration time) {
  const std::vector<scenario::Path> paths = scenario_.paths_from(from, time);
  for (const std::size_t to : destinations) {
    emulator_.set_cut(from, to, paths[to].cut);
    emulator_.set_path(from, to, paths[to].delay, paths[to].loss, paths[to].jitter);
    if (event.path_rate) emulator_.limit_path(from, to, paths[to].rate);
  }
}

}  // namespace tallyrun::lab
