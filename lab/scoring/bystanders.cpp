#include "lab/scoring/bystanders.h"

#include "lab/scoring/phases.h"

namespace tallyrun::scoring {
namespace {

constexpr Duration kShareWindow = 5s;
constexpr Duration kTimely = 2s;
// Of the offered load. It keeps rounding errors from making a network look contended.
constexpr double kNearlyAll = 1 - 1e-9;

// The batches that must arrive everywhere, in the order in which they were saved.
std::vector<std::size_t> in_saving_order(std::span<const Batch> batches) {
  std::vector<std::size_t> order;
  for (std::size_t index = 0; index < batches.size(); ++index) {
    if (batches[index].saved != kForever && !batches[index].lost_with_disk) order.push_back(index);
  }
  std::ranges::sort(order, {}, [&](std::size_t index) { return batches[index].saved; });
  return order;
}

// For each batch, when the first site besides its origin had it.
std::vector<Duration> first_arrivals(const Run& run) {
  std::vector<Duration> first(run.batches.size(), kForever);
  for (std::size_t site = 0; site < run.sites(); ++site) {
    const std::vector<Duration> arrivals = run.arrivals(site);
    for (std::size_t index = 0; index < first.size(); ++index) {
      if (run.batches[index].origin != site) first[index] = std::min(first[index], arrivals[index]);
    }
  }
  return first;
}

bool is_in_a_fault(const Run& run, std::size_t site, Duration time) {
  for (std::size_t index = 0; index < run.events.size(); ++index) {
    const scenario::Event& event = run.scenario.events[index];
    if (event.is_fault() && run.events[index].contains(time) && std::ranges::count(event.sites, site) > 0)
      return true;
  }
  return false;
}

// The first time, from `time` on, at which the site has everything that was saved `allowed` earlier. That is
// without what only an absent origin has, or where absences overlap, nobody would ever be a bystander again.
Duration caught_up(const Run& run, std::span<const std::size_t> order, std::span<const Duration> first,
                   std::size_t site, Duration allowed, Duration time) {
  const std::vector<Duration> arrivals = run.arrivals(site);
  for (const std::size_t index : order) {
    if (run.batches[index].saved + allowed > time) break;
    if (first[index] > time && is_in_a_fault(run, run.batches[index].origin, time)) continue;
    time = std::max(time, arrivals[index]);
  }
  return time;
}

// For each batch, when the last of its receivers that count had it. Nothing if none counts.
template <typename Counts>
std::vector<std::optional<Duration>> last_arrivals(const Run& run, Counts counts) {
  std::vector<std::optional<Duration>> last(run.batches.size());
  for (std::size_t site = 0; site < run.sites(); ++site) {
    const std::vector<Duration> arrivals = run.arrivals(site);
    for (std::size_t index = 0; index < last.size(); ++index) {
      const Batch& batch = run.batches[index];
      if (batch.saved == kForever || batch.origin == site || !counts(site, batch)) continue;
      last[index] = std::max(last[index].value_or(0s), arrivals[index]);
    }
  }
  return last;
}

}  // namespace

Bystanders::Bystanders(const Run& run) : run_{run}, absences_(run.sites()), catch_up_s_(run.events.size()) {
  const Duration allowed = run.latency_promised();
  const std::vector<std::size_t> order = in_saving_order(run.batches);
  const std::vector<Duration> first = run.events.empty() ? std::vector<Duration>{} : first_arrivals(run);
  for (std::size_t index = 0; index < run.events.size(); ++index) {
    if (!run.scenario.events[index].is_fault()) continue;
    const Period fault = run.events[index];
    for (const std::size_t site : run.scenario.events[index].sites) {
      const Duration back = caught_up(run, order, first, site, allowed, fault.end);
      absences_[site].push_back({fault.begin - allowed, back});
      catch_up_s_[index] = std::max(catch_up_s_[index], milliseconds_between(fault.end, back) / 1e3);
    }
  }
}

bool Bystanders::absent(std::size_t site, Period period) const {
  return std::ranges::any_of(absences_[site], [&](Period absence) { return absence.overlaps(period); });
}

Series Bystanders::latencies() const {
  const auto stands_by = [&](std::size_t site, const Batch& batch) {
    return !absent(site, {batch.saved, batch.saved + 1ns});
  };
  const std::vector<std::optional<Duration>> last = last_arrivals(run_, stands_by);
  std::vector<Series::Point> points;
  for (std::size_t index = 0; index < last.size(); ++index) {
    const Batch& batch = run_.batches[index];
    if (!last[index] || !stands_by(batch.origin, batch)) continue;
    points.push_back({batch.saved, milliseconds_between(batch.saved, *last[index])});
  }
  return Series{std::move(points)};
}

std::optional<double> Bystanders::least_share() const {
  const Period scored = run_.scored();
  const auto window_at = [&](Duration time) {
    const Duration begin = time - (time - scored.begin) % kShareWindow;
    return Period{begin, begin + kShareWindow};
  };
  const std::vector<std::optional<Duration>> last =
      last_arrivals(run_, [&](std::size_t site, const Batch& batch) {
        return scored.contains(batch.saved) && !absent(site, window_at(batch.saved));
      });
  std::vector<Series::Point> timely_points, others_points;
  for (std::size_t index = 0; index < last.size(); ++index) {
    const Batch& batch = run_.batches[index];
    if (!scored.contains(batch.saved)) continue;
    const Series::Point point{batch.saved, static_cast<double>(batch.bytes)};
    if (absent(batch.origin, window_at(batch.saved))) {
      others_points.push_back(point);
    } else if (last[index] && *last[index] <= batch.saved + kTimely) {
      timely_points.push_back(point);
    }
  }
  const Series timely{std::move(timely_points)}, by_others{std::move(others_points)};
  std::optional<double> least;
  for (Period window = window_at(scored.begin); window.end <= scored.end; window = window_at(window.end)) {
    const double room = room_in(window, by_others.sum_in(window));
    if (room > 0) least = std::min(least.value_or(kInfinite), timely.sum_in(window) / room);
  }
  return least;
}

double Bystanders::room_in(Period period, double saved_by_others) const {
  double optimum = 0, offered = 0;
  for (const Phase& phase : phases_of(run_, period)) {
    std::vector<plan::Site> bystanders;
    for (std::size_t site = 0; site < run_.sites(); ++site) {
      if (absent(site, period)) continue;
      offered += bystanders.emplace_back(phase.sites[site]).demand.bytes_in(phase.length());
    }
    if (bystanders.size() < 2) return 0;
    optimum += plan::optimum(bystanders).bytes_in(phase.length());
  }
  const bool contended = optimum < offered * kNearlyAll;
  return contended ? optimum - saved_by_others : optimum;
}

}  // namespace tallyrun::scoring
