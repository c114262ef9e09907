// What became of each batch: the sites' separate records, joined.
#pragma once

#include <span>

#include "lab/history/history.h"
#include "lab/judge/report.h"

namespace tallyrun::lab {

struct Fate {
  const Offer* offer = nullptr;
  std::uint16_t origin = 0;
  Serial serial = 0;
  Moment durable = kNotYet;
  Sighting first{kNotYet, kNotYet};                              // at any other site
  Moment delivered = kNotYet;                                    // at the last other site
  Moment read = kNotYet;                                         // at any site, its own too
  std::uint32_t sequence_least = UINT32_MAX, sequence_most = 0;  // under which it was read
  bool seen_at_origin = false, certified = false;
  bool lost_with_disk = false, moved_with_disk = false;

  bool saved() const { return offer->outcome == Outcome::kSaved; }
  bool has_receipt() const { return saved() && offer->sequence != kSequenceForgotten; }
  Moment saved_at() const { return saved() ? offer->answer.at : kNotYet; }
  bool seen_by_peer() const { return first.at != kNotYet; }
  // What a default subscriber has read is committed, also at its own site.
  bool stored_by_peer() const { return seen_by_peer() || seen_at_origin || certified; }
  void see_at_peer(Sighting seen) {
    first = {std::min(first.absent, seen.absent), std::min(first.at, seen.at)};
  }
};

// For people.
std::string name(const Fate& fate);

class Fates {
 public:
  // Both must outlive this, and agree in their numbers of sites and events.
  Fates(const scenario::Scenario& scenario, const History& history);

  const scenario::Scenario& scenario() const { return scenario_; }
  const History& history() const { return history_; }
  std::size_t sites() const { return history_.sites.size(); }

  // By origin, then by serial.
  std::span<const Fate> all() const { return fates_; }
  std::span<const Fate> of(std::size_t origin) const {
    return all().subspan(firsts_[origin], firsts_[origin + 1] - firsts_[origin]);
  }
  // Its place in all(), unless it is not what its producer sent.
  std::optional<std::size_t> identify(const Delivery& delivery) const;

  // The same, as scoring needs it. This must outlive it.
  scoring::Run run() const;

  struct Fault {
    const scenario::Event* event;
    Occurrence when;
  };
  const std::vector<Fault>& faults_at(std::size_t site) const { return faults_[site]; }

 private:
  // For each of all(), when the site's subscriber first had it.
  std::vector<Duration> arrivals(std::size_t site) const;
  void join_deliveries();
  bool destroyed_by(const Fate& fate, Moment latest) const;

  const scenario::Scenario& scenario_;
  const History& history_;
  std::vector<Fate> fates_;
  std::vector<std::size_t> firsts_;
  std::vector<std::vector<Fault>> faults_;
};

}  // namespace tallyrun::lab
