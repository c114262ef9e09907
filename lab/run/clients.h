// The producers and subscribers of some sites, on a few threads.
#pragma once

#include <deque>
#include <span>

#include "lab/load/loop.h"
#include "lab/load/system.h"
#include "lab/run/endpoint.h"

namespace tallyrun::lab {

class Clients {
 public:
  // They write their sites' offers and deliveries into `history` until stop().
  Clients(const scenario::Scenario& scenario, System& system, std::span<const Endpoint> endpoints,
          History& history);

  Producer& producer(std::size_t endpoint) { return sites_[endpoint].producer; }
  void start(Clock clock);
  // For any thread. Every site must save so many more of the batches that fall due after `since`.
  void owe(std::size_t batches, Moment since);
  std::vector<std::size_t> sites_that_owe() const;
  void end_load();
  void stop();
  // After stop(): the busiest thread's work in its busiest quarter of a second.
  double busy_share_max() const { return busy_share_max_; }

  struct Totals {
    std::uint64_t saved = 0, saved_bytes = 0, refused = 0, deliveries = 0, delivered_bytes = 0;
    bool answered = true;  // every offer has its outcome
  };
  Totals totals() const;
  // Every offer has its outcome, and every subscriber has reached each producer's latest receipt.
  bool drained() const;

 private:
  struct Site {
    Site(const scenario::Scenario& scenario, Endpoint way, History& history);

    Endpoint endpoint;
    Producer producer;
    std::deque<Subscriber> subscribers;  // the one that is scored, and perhaps a tentative one
    std::optional<Auditor> auditor;
  };

  System& system_;
  History& history_;
  std::deque<Site> sites_;
  std::optional<Loop> loop_;
  double busy_share_max_ = 0;
};

}  // namespace tallyrun::lab
