// Asks the nodes about themselves, on a thread apart from the clients'.
#pragma once

#include <deque>
#include <mutex>
#include <nlohmann/json.hpp>
#include <span>

#include "lab/load/loop.h"
#include "lab/load/system.h"
#include "lab/run/endpoint.h"
#include "lab/scoring/phases.h"

namespace tallyrun::lab {

class Observers {
 public:
  Observers(const scenario::Scenario& scenario, System& system, std::span<const Endpoint> endpoints,
            const std::vector<std::size_t>& traced);

  // Before the load. Asks again, and says how many were ready when they last answered.
  std::size_t count_ready();
  // About once a second during the run. Takes in the answers so far, and asks what is needed next.
  void poll(const Clock& clock, History& history);
  // Since the oldest question that has had no answer, but from `since` at the earliest.
  Duration silent_for(std::size_t endpoint, Instant since);

  // The counters' rates in the scored period, the nodes' last summaries in it, and the traces.
  nlohmann::json claims() const;

 private:
  struct Answer {
    Claims claims;
    Inquiry::Depth depth{};
    Instant at = kLongAgo;
  };
  class Mailbox final : public Inquiry {
   public:
    void ask(Depth depth);
    Answer latest();
    Instant waiting_since();
    std::optional<Depth> question() override;
    void answer(Claims claims) override;

   private:
    std::mutex mutex_;
    std::optional<Depth> question_;
    Depth asked_{};
    Instant waiting_since_ = kNever;
    Answer latest_;
  };
  struct Site {
    std::size_t index = 0;
    bool traced = false;
    Mailbox mailbox;
    Answer previous;
    std::map<std::string, std::uint64_t> counted;
    Duration counted_for{};
    std::string summary;
    std::vector<std::pair<Moment, std::string>> trace;
  };

  void take(Site& site, Answer answer, const Clock& clock, SiteHistory& history);

  const scenario::Scenario& scenario_;
  const std::vector<scoring::Period> churn_periods_;
  std::size_t polls_ = 0;
  std::deque<Site> sites_;
  Loop loop_{Clock{}, 10ms};
};

// The part of a stream that goes another way under the second plan.
double moved_between(const std::map<std::size_t, double>& before, const std::map<std::size_t, double>& after);

}  // namespace tallyrun::lab
