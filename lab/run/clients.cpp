#include "lab/run/clients.h"

namespace tallyrun::lab {

Clients::Site::Site(const scenario::Scenario& scenario, Endpoint way, History& history)
    : endpoint{std::move(way)}, producer{scenario, endpoint.site, history.sites[endpoint.site]} {
  const auto subscribe = [&](ReadMode mode) {
    subscribers.emplace_back(scenario.seed, scenario.sites.size(), history.sites[endpoint.site], mode);
  };
  subscribe(ReadMode::kDefault);
  if (history.setup.tentative) subscribe(ReadMode::kTentative);
}

Clients::Clients(const scenario::Scenario& scenario, System& system, std::span<const Endpoint> endpoints,
                 History& history)
    : system_{system}, history_{history} {
  for (const Endpoint& endpoint : endpoints) sites_.emplace_back(scenario, endpoint, history);
  if (!history.setup.certificates) return;
  const double share = Auditor::sampled_share(scenario);
  for (Site& site : sites_) {
    const std::size_t index = site.endpoint.site;
    site.producer.show_receipts(site.auditor.emplace(scenario, index, share, history.sites[index]));
  }
}

void Clients::start(Clock clock) {
  loop_.emplace(clock, 1ms, std::max(1U, std::thread::hardware_concurrency() / 4));
  for (Site& site : sites_) {
    Producer& producer = site.producer;
    const auto opener = [&producer, open = system_.produce(site.endpoint.site, producer)] {
      producer.connection_lost();
      return open();
    };
    loop_->add(site.endpoint.connect(opener), [&producer](Moment now) { return producer.advance(now); });
  }
  for (Site& site : sites_) {
    if (!site.auditor) continue;
    loop_->add(site.endpoint.connect(system_.certify(*site.auditor)),
               std::bind_front(&Auditor::due, &*site.auditor));
  }
  // One kind after the other, so that each is spread over all threads.
  for (std::size_t kind = 0; kind < sites_.front().subscribers.size(); ++kind) {
    for (Site& site : sites_)
      loop_->add(site.endpoint.connect(system_.subscribe(site.endpoint.site, site.subscribers[kind])));
  }
  loop_->start();
}

void Clients::owe(std::size_t batches, Moment since) {
  for (Site& site : sites_) site.producer.owe(batches, since);
}

std::vector<std::size_t> Clients::sites_that_owe() const {
  std::vector<std::size_t> owing;
  for (const Site& site : sites_) {
    if (site.producer.owed() > 0) owing.push_back(site.endpoint.site);
  }
  return owing;
}

void Clients::end_load() {
  for (Site& site : sites_) site.producer.end_load();
}

void Clients::stop() {
  busy_share_max_ = loop_->busy_share_max();
  loop_.reset();
  for (const Site& site : sites_) {
    const auto take_from = [&](const auto& client) {
      history_.clients += client.punctuality();
      std::ranges::copy(client.complaints(), std::back_inserter(history_.sites[site.endpoint.site].failures));
    };
    take_from(site.producer);
    if (site.producer.owed() > 0) {
      SiteHistory& its = history_.sites[site.endpoint.site];
      its.failures.push_back(
          {its.offers.empty() ? Moment{} : its.offers.back().due, "did not save again after the load"});
    }
    std::ranges::for_each(site.subscribers, take_from);
  }
}

Clients::Totals Clients::totals() const {
  Totals totals;
  for (const Site& site : sites_) {
    const Producer::Progress& progress = site.producer.progress();
    totals.answered &= site.producer.owed() == 0 && progress.finished;
    totals.saved += progress.saved;
    totals.saved_bytes += progress.saved_bytes;
    totals.refused += progress.refused;
    totals.deliveries += site.subscribers.front().count();
    totals.delivered_bytes += site.subscribers.front().bytes();
  }
  return totals;
}

bool Clients::drained() const {
  if (!totals().answered) return false;
  for (const Site& origin : sites_) {
    const std::uint64_t last = origin.producer.progress().sequence_last;
    for (const Site& site : sites_) {
      for (const Subscriber& subscriber : site.subscribers) {
        if (subscriber.sequence_last(origin.endpoint.site) < last) return false;
      }
    }
  }
  return true;
}

}  // namespace tallyrun::lab
