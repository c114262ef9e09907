#include "lab/judge/fates.h"

#include <fmt/format.h>

namespace tallyrun::lab {

std::string name(const Fate& fate) {
  return fmt::format("batch {} of site {} (sent at {:.3f} s, sequence {})", fate.serial, fate.origin,
                     to_seconds(fate.offer->sent), fate.offer->sequence);
}

Fates::Fates(const scenario::Scenario& scenario, const History& history)
    : scenario_{scenario}, history_{history}, firsts_{0}, faults_(history.sites.size()) {
  for (std::size_t index = 0; index < scenario.events.size(); ++index) {
    const scenario::Event& event = scenario.events[index];
    if (!event.is_fault()) continue;
    for (const std::size_t site : event.sites) faults_[site].push_back({&event, history.events[index]});
  }
  for (std::uint16_t origin = 0; origin < sites(); ++origin) {
    const SiteHistory& site = history.sites[origin];
    Serial count = 0;
    for (const Offer& offer : site.offers) fates_.push_back({&offer, origin, count++});
    for (const Durable& durable : site.durable) {
      if (durable.serial >= count) continue;
      Moment& first = fates_[firsts_.back() + durable.serial].durable;
      first = std::min(first, durable.at);
    }
    for (const Certification& it : site.certifications) {
      if (it.serial < count && it.at != kNotYet) fates_[firsts_.back() + it.serial].certified = true;
    }
    firsts_.push_back(fates_.size());
  }
  join_deliveries();
  for (Fate& fate : fates_) {
    fate.lost_with_disk = fate.saved() && !fate.stored_by_peer() && destroyed_by(fate, kNotYet);
    fate.moved_with_disk = fate.has_receipt() && fate.sequence_least == fate.sequence_most &&
                           fate.sequence_least > fate.offer->sequence && destroyed_by(fate, fate.read);
  }
}

std::optional<std::size_t> Fates::identify(const Delivery& delivery) const {
  if (delivery.origin >= sites() || delivery.serial >= of(delivery.origin).size()) return std::nullopt;
  const std::size_t index = firsts_[delivery.origin] + delivery.serial;
  const Offer& offer = *fates_[index].offer;
  if (offer.sent == kNotYet || delivery.mark != mark_of(offer.tag)) return std::nullopt;
  return index;
}

scoring::Run Fates::run() const {
  const auto time_of = [](Moment moment) { return moment == kNotYet ? scoring::kForever : Duration{moment}; };
  scoring::Run run{.scenario = scenario_,
                   .arrivals = std::bind_front(&Fates::arrivals, this),
                   .is_ordered = history_.setup.ordered};
  for (const Fate& fate : fates_) {
    run.batches.push_back({.due = fate.offer->due,
                           .saved = time_of(fate.saved_at()),
                           .delivered = time_of(fate.delivered),
                           .bytes = fate.offer->bytes,
                           .origin = fate.origin,
                           .refused = fate.offer->outcome == Outcome::kRefused,
                           .lost_with_disk = fate.lost_with_disk});
  }
  for (const Occurrence& event : history_.events) run.events.push_back({event.begin, event.end});
  return run;
}

std::vector<Duration> Fates::arrivals(std::size_t site) const {
  std::vector<Duration> times(fates_.size(), scoring::kForever);
  for (const Delivery& delivery : history_.sites[site].deliveries) {
    if (const auto index = identify(delivery))
      times[*index] = std::min<Duration>(times[*index], delivery.seen.at);
  }
  return times;
}

void Fates::join_deliveries() {
  struct Tally {
    std::size_t peers = 0, peer_last = SIZE_MAX;
    Moment latest{};
  };
  std::vector<Tally> tallies(fates_.size());
  for (std::size_t site = 0; site < sites(); ++site) {
    for (const Delivery& delivery : history_.sites[site].deliveries) {
      const auto index = identify(delivery);
      if (!index) continue;
      Fate& fate = fates_[*index];
      Tally& tally = tallies[*index];
      fate.read = std::min(fate.read, delivery.seen.at);
      fate.sequence_least = std::min(fate.sequence_least, delivery.sequence);
      fate.sequence_most = std::max(fate.sequence_most, delivery.sequence);
      if (site == fate.origin) fate.seen_at_origin = true;
      if (site == fate.origin || site == tally.peer_last) continue;
      fate.see_at_peer(delivery.seen);
      tally = {tally.peers + 1, site, std::max(tally.latest, delivery.seen.at)};
      if (tally.peers == sites() - 1) fate.delivered = tally.latest;
    }
    for (const Delivery& reading : history_.sites[site].tentative) {
      const auto index = identify(reading);
      if (index && site != reading.origin) fates_[*index].see_at_peer(reading.seen);
    }
  }
}

// Whether the receipt came from a disk that was wiped afterwards, or rewound to before it.
bool Fates::destroyed_by(const Fate& fate, Moment latest) const {
  const Offer& offer = *fate.offer;
  return std::any_of(faults_[fate.origin].begin(), faults_[fate.origin].end(), [&](const Fault& fault) {
    if (std::max(offer.sent, offer.answer.absent) > fault.when.end || fault.when.begin > latest) return false;
    if (fault.event->action == scenario::Action::kWipe || fault.event->action == scenario::Action::kFailover)
      return true;
    const Moment rewound_to = moment_of(fault.when.begin - fault.event->age);
    return fault.event->action == scenario::Action::kRollback && offer.answer.at >= rewound_to;
  });
}

}  // namespace tallyrun::lab
