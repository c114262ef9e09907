#include "sim/flow/draw.h"

#include <fmt/format.h>

#include <array>
#include <cmath>
#include <vector>

#include "base/random.h"
#include "plan/fair_rates.h"

namespace tallyrun::sim::flow {
namespace {

class Sketch {
 public:
  Sketch(std::uint64_t seed, bool wide) : seed_{seed}, wide_{wide}, random_{Random{seed}.next()} {
    sites_.resize(std::lround(between(4, wide ? 300 : 80)));
    draw_map();
    draw_links();
    draw_demands();
  }

  std::string write() {
    const Told told = trait("undeclared", 0.3)    ? Told::kNothing
                      : trait("misinformed", 0.3) ? Told::kGuesses
                                                  : Told::kTruth;
    const bool tunnels = trait("tunnels", 0.15);
    std::string body = write_network();
    body += write_load();
    for (std::size_t site = 0; site < sites_.size(); ++site) {
      body += write_site(site, told);
      if (tunnels && (site == 0 || random_.chance(0.2)))
        body += fmt::format("mtu = {:.0f}\n", between(1280, 1480));
    }
    body += write_events();
    return fmt::format("name = \"{}\"\nseed = {}\nwarmup_s = {}\nmeasure_s = 20\n{}", fmt::join(traits_, "+"),
                       seed_, told == Told::kGuesses ? 40 : 20, body);
  }

 private:
  // What the nodes know of their links.
  enum class Told { kTruth, kGuesses, kNothing };

  // Log-uniform.
  double between(double least, double most) { return least * std::pow(most / least, random_.fraction()); }

  bool trait(std::string_view name, double probability) {
    const bool has = random_.chance(probability);
    if (has) traits_.push_back(name);
    return has;
  }

  // Regions are points in a plane, so no detour is shorter than the straight way.
  void draw_map() {
    const double farthest = between(100, 400);
    std::vector<std::pair<double, double>> points{{0, 0}, {farthest, 0}};
    for (std::uint64_t more = random_.below(5); more > 0; --more) {
      points.emplace_back(farthest * (0.1 + 0.8 * random_.fraction()),
                          farthest * 0.8 * (random_.fraction() - 0.5));
    }
    for (const auto& [from_x, from_y] : points) {
      const double inside = farthest * between(0.04, 0.17);
      std::vector<long>& row = round_trips_.emplace_back();
      for (const auto& [x, y] : points) {
        const double distance = std::hypot(x - from_x, y - from_y);
        row.push_back(std::lround(distance == 0 ? inside : std::max(distance, farthest * 0.17)));
      }
    }
    farthest_ = from_seconds(farthest / 1e3);
  }

  void draw_links() {
    const double smallest = between(5, 50);
    const double spread = between(1, 20);
    const auto count = static_cast<double>(sites_.size());
    Rate uplinks;
    for (plan::Site& site : sites_) {
      site.uplink = Rate::megabits(std::round(smallest * between(1, spread)));
      uplinks += site.uplink;
    }
    const bool symmetric = trait("symmetric", 0.15);
    for (plan::Site& site : sites_) {
      site.downlink = symmetric ? site.uplink : std::max(site.uplink, uplinks / count * between(1.3, 4));
    }
    if (!symmetric && trait("narrow", 0.2)) {
      sites_[random_.below(sites_.size())].downlink = uplinks / count * between(0.3, 0.8);
    }
  }

  void draw_demands() {
    const double skew = between(1, 100);
    const bool listeners = trait("listeners", 0.2);
    const bool weighted = trait("weighted", 0.2);
    Rate total;
    for (plan::Site& site : sites_) {
      site.demand = listeners && total > Rate{} && random_.chance(0.6) ? Rate{} : Rate{between(1, skew)};
      site.weight = weighted ? std::round(between(1, 4)) : 1;
      total += site.demand;
    }
    const bool light = random_.chance(0.35);
    traits_.insert(traits_.begin(), light ? "light" : "saturated");
    const double factor = sustainable_factor() * (light ? between(0.2, 0.75) : between(2, 8));
    for (plan::Site& site : sites_) site.demand = site.demand * factor;
  }

  // By how much all demands can grow before the links no longer carry them.
  double sustainable_factor() const {
    Rate total;
    Rate uplinks;
    for (const plan::Site& site : sites_) {
      total += site.demand;
      uplinks += site.uplink;
    }
    double factor = uplinks / total / static_cast<double>(sites_.size() - 1);
    for (const plan::Site& site : sites_) {
      factor = std::min({factor, site.uplink / site.demand, site.downlink / (total - site.demand)});
    }
    return factor;
  }

  std::string write_network() {
    std::vector<std::string> names;
    std::vector<std::string> rows;
    for (const std::vector<long>& row : round_trips_) {
      names.push_back(fmt::format("\"r{}\"", names.size()));
      rows.push_back(fmt::format("[{}]", fmt::join(row, ", ")));
    }
    std::string text = fmt::format("[network]\nregions = [{}]\nrtt_ms = [{}]\nbuffer_ms = {:.0f}\n",
                                   fmt::join(names, ", "), fmt::join(rows, ", "), between(10, 250));
    if (trait("lossy", 0.3)) {
      text += fmt::format("loss_percent = {:.3f}\n", between(0.02, 3));
      if (trait("in-runs", 0.5)) text += fmt::format("loss_burst = {:.1f}\n", between(1.5, 8));
    }
    if (trait("jitter", 0.3)) {
      text += fmt::format("jitter_ms = {:.1f}\n", between(0.005, 0.1) * ratio(farthest_, 1ms));
      if (trait("in-order", 0.5)) text += "jitter_in_order = true\n";
    }
    return text;
  }

  // A batch crosses the smallest link in a tenth of the round trip, or no system could keep the promise.
  std::string write_load() {
    Rate smallest = kUnlimited;
    for (const plan::Site& site : sites_) smallest = std::min({smallest, site.uplink, site.downlink});
    const double ceiling =
        std::min(smallest.bytes_in(farthest_ / 10),
                 plan::optimum(sites_).bytes_in(250ms) / static_cast<double>(sites_.size()));
    const double most = std::max(512.0, ceiling / between(1, 10));
    std::string text =
        fmt::format("[load]\nbatch_bytes = [{:.0f}, {:.0f}]\n", std::max(256.0, most / between(1, 16)), most);
    if (trait("bursts", 0.2)) {
      const double on = between(0.2, 2);
      text += fmt::format("burst_on_s = {:.2f}\nburst_off_s = {:.2f}\n", on, on * between(0.5, 3));
    }
    return text;
  }

  std::string write_site(std::size_t index, Told told) {
    const plan::Site& site = sites_[index];
    const auto megabits = [](Rate rate) { return rate / Rate::megabits(1); };
    const auto declare = [&](Rate rate) {
      return told == Told::kNothing || random_.chance(0.33) ? 0 : megabits(rate) * between(0.3, 3);
    };
    std::string text = fmt::format(
        "[[sites]]\nregion = \"r{}\"\nuplink_mbit = {:.1f}\ndownlink_mbit = {:.1f}\noffered_mb_s = "
        "{:.6f}\nweight = {}\n",
        index < 2 ? index : random_.below(round_trips_.size()), megabits(site.uplink),
        megabits(site.downlink), site.demand / Rate::megabytes(1), site.weight);
    if (told == Told::kTruth) return text;
    text += fmt::format("declared_uplink_mbit = {:.1f}\n", declare(site.uplink));
    text += fmt::format("declared_downlink_mbit = {:.1f}\n", declare(site.downlink));
    return text;
  }

  // Each happens to up to a sixth of the sites, and a path event between those and as many others.
  std::string write_events() {
    std::string text;
    if (trait("rerouted", 0.12)) {
      text += write_event("set_path",
                          fmt::format("extra_rtt_ms = {:.0f}", between(0.05, 0.4) * ratio(farthest_, 1ms)));
    }
    if (trait("narrow-paths", 0.12)) {
      // On average a path carries this much.
      const Rate mean = plan::optimum(sites_) / static_cast<double>(sites_.size());
      text += write_event("set_path",
                          fmt::format("rate_mbit = {:.4f}", mean / Rate::megabits(1) * between(0.2, 2)));
    }
    if (trait("lossy-paths", 0.12))
      text += write_event("set_path", fmt::format("loss_percent = {:.2f}", between(0.3, 20)));
    if (trait("slow-disk", 0.12))
      text += write_event("slow_disk", fmt::format("sync_ms = {:.0f}", between(20, 500)));
    if (wide_ && trait("outage", 0.25))
      text += write_event(std::array{"pause", "kill", "cut"}[random_.below(3)], "");
    return text;
  }

  std::string write_event(std::string_view action, const std::string& key) {
    const std::size_t count = 1 + random_.below(std::max<std::size_t>(1, sites_.size() / 6));
    std::vector<std::size_t> near, far;
    for (std::size_t next = random_.below(sites_.size()); near.size() < count; next += 2) {
      near.push_back(next % sites_.size());
      far.push_back((next + 1) % sites_.size());
    }
    const double at = between(1, 8);
    std::string text =
        fmt::format("[[events]]\ndo = \"{}\"\n{}\nat_s = {:.1f}\nfor_s = {:.1f}\nsites = [{}]\n", action, key,
                    at, between(3, 10), fmt::join(near, ", "));
    if (action == "set_path") text += fmt::format("from = [{}]\n", fmt::join(far, ", "));
    return text;
  }

  std::uint64_t seed_;
  bool wide_;
  Random random_;
  std::vector<std::string_view> traits_;
  std::vector<std::vector<long>> round_trips_;
  Duration farthest_{};
  std::vector<plan::Site> sites_;
};

}  // namespace

std::string draw_scenario(std::uint64_t seed, bool wide) { return Sketch{seed, wide}.write(); }

}  // namespace tallyrun::sim::flow
