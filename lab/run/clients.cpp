#include "lab/run/clients.h"

namespace tallyrun::lab {

Clients::Clients(const scenario::Scenario& scenario, System& system, std::span<const Endpoint> endpoints,
                 History& history)
    : system_{system}, history_{history} {
  for (const Endpoint& endpoint : endpoints)
    sites_.emplace_back(scenario, endpoint, history.sites[endpoint.site]);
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
    loop_->add(site.endpoint.connect(system_.subscribe(site.endpoint.site, site.subscriber)));
  }
  loop_->start();
}

void Clients::stop() {
  busy_share_max_ = loop_->busy_share_max();
  loop_.reset();
  for (const Site& site : sites_) {
    history_.clients += site.producer.punctuality();
    history_.clients += site.subscriber.punctuality();
    auto& failures = history_.sites[site.endpoint.site].failures;
    for (const auto* complaints : {&site.producer.complaints(), &site.subscriber.complaints()}) {
      failures.insert(failures.end(), complaints->begin(), complaints->end());
    }
  }
}

Clients::Totals Clients::totals() const {
  Totals totals;
  for (const Site& site : sites_) {
    const Producer::Progress& progress = site.producer.progress();
    totals.answered &= progress.finished;
    totals.saved += progress.saved;
    totals.saved_bytes += progress.saved_bytes;
    totals.refused += progress.refused;
    totals.deliveries += site.subscriber.count();
    totals.delivered_bytes += site.subscriber.bytes();
  }
  return totals;
}

bool Clients::drained() const {
  if (!totals().answered) return false;
  for (const Site& origin : sites_) {
    const std::uint64_t last = origin.producer.progress().sequence_last;
    for (const Site& site : sites_) {
      if (site.subscriber.sequence_last(origin.endpoint.site) < last) return false;
    }
  }
  return true;
}

}  // namespace tallyrun::lab
