// Throwaway: replays each block's commit with one kind of wait after another taken out.
#pragma once
#include <cstdio>
#include <functional>
#include "base/experiment.h"
#include "sim/flow/record.h"
#include "sim/flow/votes.h"
extern std::vector<double> xp_uplink;
extern double xp_waits[3];
extern std::vector<std::pair<double, double>> xp_arrived[256][256];
namespace tallyrun::sim::flow::peel {
using V = std::vector<double>;
inline std::vector<int> voters;
inline int quorum_size, n;
inline double kth(V& t) { std::ranges::nth_element(t, t.begin() + quorum_size - 1); return t[quorum_size - 1]; }
inline double at_reader(int j, const V& held, auto vote) {
  V t;
  for (int v : voters) t.push_back(v == j ? held[v] : vote(v, j));
  return std::max(held[j], kth(t));
}
inline double commit(int o, const V& held, auto vote) {
  double last = 0;
  for (int j = 0; j < n; ++j) if (j != o) last = std::max(last, at_reader(j, held, vote));
  return last;
}
inline double instant(int o, const V& held) { return commit(o, held, [&](int v, int j) { return held[v] + xp::way[v][j]; }); }
inline void prepare(const scenario::Scenario& s) {
  n = s.sites.size();
  const auto c = configuration_of(s);
  for (auto v : c.voters) voters.push_back(index_of(v));
  quorum_size = c.quorum;
  for (auto& site : s.sites) xp_uplink.push_back(site.uplink.bytes_per_second * 8e-6);
  xp::way = xp::through = std::vector<V>(n, V(n));
  xp::blocks.resize(n), xp::hops.resize(n);
  xp::synced = xp::votes_left = std::vector(n, std::vector<V>(n));
  for (int a = 0; a < n; ++a) for (int b = 0; b < n; ++b) xp::way[a][b] = a == b ? 0 : 1000 * to_seconds(s.round_trip(a, b)) / 2;
  for (int o = 0; o < n; ++o) for (int r = 0; r < n; ++r) {
    V held(n);
    for (int j = 0; j < n; ++j) held[j] = j == o ? 0 : xp::way[o][r] + xp::way[r][j];
    xp::through[o][r] = instant(o, held);
  }
}
// Group commit: when each of the sorted arrivals is durable.
struct Disk {
  V begins; double time;
  Disk(V arrivals, double its_time, double pause) : time{its_time} {
    std::ranges::sort(arrivals);
    for (double a : arrivals) if (begins.empty() || a > begins.back()) begins.push_back(begins.empty() ? a : std::max(a, begins.back() + std::max(time, pause)));
  }
  double done(double a) const { return *std::ranges::lower_bound(begins, a) + time; }
};
inline void print(const Record& r) {
  std::vector<std::pair<std::string, std::vector<std::pair<double, int>>>> rows;
  auto add = [&](const std::string& name, double ms, int weight) {
    auto it = std::ranges::find(rows, name, [](auto& p) { return p.first; });
    if (it == rows.end()) rows.push_back({name, {}}), it = rows.end() - 1;
    it->second.push_back({ms, weight});
  };
  struct B { int o, i; double saved; int weight; V stored; };
  std::vector<B> all;
  const bool full = KNOB("FULL", 0);
  auto timed = [&](const V& held) { return [&held](int v, int j) {
    const V& left = xp::votes_left[v][j];
    auto it = std::ranges::lower_bound(left, held[v]);
    return (it == left.end() ? held[v] : *it) + xp::way[v][j]; }; };
  for (int o = 0; o < n; ++o) for (std::size_t i = 0; i < r.sites[o].blocks.size(); ++i) {
    const Block& b = r.sites[o].blocks[i];
    if (!r.scenario.scores(b.saved_at)) continue;
    const double t0 = 1000 * to_seconds(b.saved_at);
    const int w = b.batches;
    V stored(n, t0), synced(n, t0);
    double actual = 0;
    for (int j = 0; j < n; ++j) if (j != o) {
      stored[j] = 1000 * to_seconds(r.sites[j].accepted_at[o].at(i));
      synced[j] = xp::synced[j][o].at(i);
      actual = std::max(actual, 1000 * to_seconds(r.sites[j].committed_at[o].at(i)));
    }
    all.push_back({o, int(i), t0, w, stored});
    add("actual", actual - t0, w);
    add("-uncountable", commit(o, synced, [&](int v, int j) {
      auto& a = xp_arrived[v][j];
      auto it = std::ranges::lower_bound(a, synced[v], {}, &std::pair<double, double>::first);
      return it == a.end() ? synced[v] + xp::way[v][j] : it->second; }) - t0, w);
    add("-vote_links", commit(o, synced, timed(synced)) - t0, w);
    add("-vote_timers", instant(o, synced) - t0, w);
    add("-sync", instant(o, stored) - t0, w);
    const xp::Block& x = xp::blocks[o].at(b.range.end);
    const char* names[] = {"-fanout_links+order", "-turn_in_round", "-relay_queue", "-firsthop_links", "-dispatch"};
    V held(n);
    for (int l = 0; l < xp::kLevels; ++l) {
      for (int j = 0; j < n; ++j) held[j] = x.at[j][l];
      add(names[l], instant(o, held), w);
      if (l == 0 && i > 0 && full) {
        V ordered = held;
        for (int k = 1; k <= 8 && k <= int(i); ++k) {
          const xp::Block& p = xp::blocks[o].at(r.sites[o].blocks[i - k].range.end);
          for (int j = 0; j < n; ++j) ordered[j] = std::max(ordered[j], p.at[j][0] + p.saved - x.saved);
        }
        add("(only_links_removed)", instant(o, ordered), w);
      }
    }
    double mean = 0, bytes = 0;
    for (auto [relay, size] : x.relays) mean += size * xp::through[o][relay], bytes += size;
    add("-striping", mean / bytes, w);
    add("best_relay", std::ranges::min(xp::through[o]), w);
    add("relays_per_block", x.relays.size(), w);
    add("block_kB", bytes / 1000, w);
    if (!full) continue;
    add("actual_" + r.scenario.network.regions[r.scenario.sites[o].region], actual - t0, w);
    add("tentative", std::ranges::max(stored) - t0, w);
    auto via = [&](int c, int j) { V t; for (int v : voters) t.push_back(synced[v] + xp::way[v][c]); return std::max(synced[j], kth(t) + xp::way[c][j]); };
    double by_origin = 0, by_near = 0;
    for (int j = 0; j < n; ++j) if (j != o) {
      by_origin = std::max(by_origin, via(o, j));
      int c = 0;
      while (r.scenario.sites[c].region != r.scenario.sites[j].region) ++c;
      by_near = std::max(by_near, via(c, j));
    }
    add("instant_via_origin", by_origin - t0, w);
    add("instant_via_region", by_near - t0, w);
  }
  if (full) {
    const double pause = 1000 * to_seconds(r.scenario.round_trip_max()) / 32;
    struct C { double ms; int replica, record; };
    for (C c : {C{0, 0, 0}, {2, 1, 0}, {1, 3, 2}, {1, 1, 0}, {2, 3, 2}, {10, 3, 2}, {10, 2, 1}, {10, 1, 2}, {10, 1, 1}, {10, 1, 0}, {10, 3, 0}}) {
      std::vector<Disk> disks, records;
      for (int j = 0; j < n; ++j) {
        V a;
        for (auto& b : all) if (b.o != j) a.push_back(b.stored[j]);
        disks.emplace_back(a, c.ms * c.replica, pause);
      }
      std::vector<V> known(n);
      for (auto& b : all) {
        V held(n);
        for (int j = 0; j < n; ++j) held[j] = j == b.o ? b.saved : disks[j].done(b.stored[j]);
        for (int j = 0; j < n; ++j) known[j].push_back(at_reader(j, held, timed(held)));
      }
      for (int j = 0; j < n; ++j) records.emplace_back(known[j], c.ms * c.record, pause);
      char name[60];
      std::snprintf(name, 60, "sync%g_replica%d_record%d", c.ms, c.replica, c.record);
      for (std::size_t k = 0; k < all.size(); ++k) {
        double last = 0;
        for (int j = 0; j < n; ++j) if (j != all[k].o) last = std::max(last, c.record ? records[j].done(known[j][k]) : known[j][k]);
        add(name, last - all[k].saved, all[k].weight);
      }
    }
  }
  for (auto& [name, s] : rows) {
    std::ranges::sort(s);
    double total = 0, sum = 0, seen = 0, p50 = 0, p99 = 0;
    for (auto [v, w] : s) total += w, sum += v * w;
    for (auto [v, w] : s) { if (seen < total * .5) p50 = v; if (seen < total * .99) p99 = v; seen += w; }
    std::fprintf(stderr, "peel %-26s mean %6.1f p50 %6.1f p99 %6.1f n %.0f\n", name.c_str(), sum / total, p50, p99, total);
  }
  std::fprintf(stderr, "peel uplink_wait %.1f downlink_wait %.1f\n", xp_waits[0] / xp_waits[1], xp_waits[2] / xp_waits[1]);
  std::fprintf(stderr, "peel blocks/s %.0f bytes/frame %.1f frames/s %.0f\n", all.size() / to_seconds(r.scenario.measure), xp::vote_bytes / xp::vote_frames, xp::vote_frames / to_seconds(r.scenario.load_end()));
}
}
