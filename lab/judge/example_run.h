// For tests: a flawless history with round numbers, in which to plant things.
#pragma once

#include "lab/judge/judge.h"

namespace tallyrun::lab {

// Three sites, 100 ms apart. Each offers 10,000 bytes every 100 ms for 12 s, of which the last 10 are scored.
// A batch is durable after 4 ms, has its receipt after 5, and reaches site i after 55 + 10 i.
struct ExampleRun {
  static constexpr Serial kBatches = 120;

  explicit ExampleRun(const std::string& events = "", const std::string& uplink_mbit = "100") {
    history.setup.scenario_text = R"(
      name = "example"
      seed = 1
      warmup_s = 2
      measure_s = 10
      network = {regions = ["here"], rtt_ms = [[100]]}
      load = {batch_bytes = [10000, 10000]}
      sites = [{count = 3, region = "here", downlink_mbit = 100, offered_mb_s = 0.1, uplink_mbit = )" +
                                  uplink_mbit + "}]\nevents = [" + events + "]";
    const scenario::Scenario scenario = *scenario_of(history.setup);
    for (const auto& event : scenario.events)
      history.events.push_back({moment_of(event.begin), moment_of(event.end)});
    history.sites.resize(3, {.disk_watched = true});
    for (Serial serial = 0; serial < kBatches; ++serial) {
      for (std::uint16_t origin = 0; origin < 3; ++origin) add(origin, serial);
    }
  }

  static Sighting seen_at(Duration time) { return {moment_of(time - 1ms), moment_of(time)}; }

  Offer& offer(std::size_t origin, Serial serial) { return history.sites[origin].offers[serial]; }
  std::deque<Delivery>::iterator delivery(std::size_t site, std::size_t origin, Serial serial) {
    auto& deliveries = history.sites[site].deliveries;
    return std::find_if(deliveries.begin(), deliveries.end(),
                        [&](const Delivery& each) { return each.origin == origin && each.serial == serial; });
  }
  void withhold(std::size_t site, std::size_t origin, Serial serial) {
    history.sites[site].deliveries.erase(delivery(site, origin, serial));
  }
  // Nobody gets the batch, and the later ones move up.
  void drop(std::size_t origin, Serial serial, std::uint64_t incarnation_after) {
    for (std::size_t site = 0; site < 3; ++site) {
      withhold(site, origin, serial);
      for (Serial later = serial + 1; later < kBatches; ++later) --delivery(site, origin, later)->sequence;
    }
    for (Serial later = serial + 1; later < kBatches; ++later) {
      --offer(origin, later).sequence;
      offer(origin, later).incarnation = incarnation_after;
    }
  }
  // What the site would have got in between comes at the end.
  void stall(std::size_t site, Duration begin, Duration end) {
    for (Delivery& each : history.sites[site].deliveries) {
      if (each.seen.at >= begin && each.seen.at < end) each.seen = seen_at(end);
    }
  }

  Report report() const { return *judge(history); }

  History history;

 private:
  void add(std::uint16_t origin, Serial serial) {
    const Duration due = serial * 100ms;
    const std::uint64_t tag = origin * 1000 + serial;
    history.sites[origin].offers.push_back(
        {moment_of(due), moment_of(due), seen_at(due + 5ms), 10'000, Outcome::kSaved, tag, 1, serial + 1});
    history.sites[origin].durable.push_back({serial, moment_of(due + 4ms)});
    for (std::size_t site = 0; site < 3; ++site) {
      history.sites[site].deliveries.push_back(
          {seen_at(due + 55ms + site * 10ms), serial + 1, serial, origin, mark_of(tag)});
    }
  }
};

}  // namespace tallyrun::lab
