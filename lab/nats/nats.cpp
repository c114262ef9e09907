#include "lab/nats/nats.h"

#include <fmt/format.h>

#include <fstream>

#include "lab/nats/conversations.h"

namespace tallyrun::lab {
namespace {

// Where `make nats` has put it, or else Debian's package.
std::filesystem::path server_program() {
  const auto beside = std::filesystem::read_symlink("/proc/self/exe").replace_filename("nats-server");
  return std::filesystem::exists(beside) ? beside : "/usr/sbin/nats-server";
}

// A publisher sends each batch to every peer itself, and a receiver takes everyone's.
std::vector<Rate> direct_paces(std::vector<plan::Site> sites, double link_use) {
  if (link_use == 0 || sites.size() < 2) return std::vector<Rate>(sites.size(), kUnlimited);
  std::vector<Rate> paces;
  for (plan::Site& site : sites) {
    paces.push_back(site.uplink * link_use / (sites.size() - 1.0));
    site.demand = std::min(site.demand, paces.back());
    site.downlink = site.downlink * link_use;
  }
  const std::vector<Rate> fair = plan::guarded_rates(sites);
  for (std::size_t site = 0; site < sites.size(); ++site) {
    const bool held_by_a_downlink = fair[site] < sites[site].demand * 0.999;
    if (held_by_a_downlink) paces[site] = fair[site];
  }
  return paces;
}

// NATS drops a connection whose write times out, and loses what was queued for it, so it is given minutes.
// A server stalls its publishers when a route has half of max_pending waiting.
std::string configuration(const std::vector<std::string>& hosts, std::size_t site) {
  std::string routes;
  for (std::size_t peer = 0; peer < site; ++peer)
    routes += fmt::format("    \"nats://{}:6222\"\n", hosts[peer]);
  return fmt::format(R"(listen: "{0}:4222"
max_payload: 8MB
max_pending: 64MB
write_deadline: "600s"
cluster {{
  name: lab
  listen: "{0}:6222"
  routes: [
{1}  ]
}}
)",
                     hosts[site], routes);
}

class Nats : public System {
 public:
  explicit Nats(double link_use) : link_use_{link_use} {}

  absl::StatusOr<std::vector<Installation>> install(const scenario::Scenario& scenario,
                                                    const Grounds& grounds) override {
    const std::filesystem::path server = server_program();
    if (!std::filesystem::exists(server)) return absl::NotFoundError("--system nats needs `make nats` first");
    paces_ = direct_paces(scenario.plan_at(0s), link_use_);
    mesh_ = nats::Mesh(scenario.sites.size());
    std::vector<Installation> installations;
    for (std::size_t site = 0; site < scenario.sites.size(); ++site) {
      const std::filesystem::path file = grounds.disk / fmt::format("nats-{}.conf", site);
      if (!(std::ofstream{file} << configuration(grounds.hosts, site) << std::flush)) {
        return absl::InternalError("cannot write " + file.string());
      }
      installations.push_back({.command = {server, "--config", file},
                               .client_address = grounds.hosts[site] + ":4222",
                               .tcp_window = 256 << 20});
    }
    return installations;
  }

  std::string storage() const override {
    return "none: core NATS keeps nothing on disk, delivers at most once, and here neither encrypts nor "
           "checks signatures";
  }

  Opener produce(std::size_t site, Producer& producer) override {
    return nats::publish(site, producer, paces_[site]);
  }
  Opener subscribe(std::size_t /*site*/, Subscriber& subscriber) override {
    return nats::subscribe(subscriber);
  }
  Opener observe(std::size_t site, Inquiry& inquiry) override { return nats::observe(site, mesh_, inquiry); }

 private:
  double link_use_;
  std::vector<Rate> paces_;
  nats::Mesh mesh_;
};

}  // namespace

std::unique_ptr<System> make_nats(double link_use) { return std::make_unique<Nats>(link_use); }

}  // namespace tallyrun::lab
