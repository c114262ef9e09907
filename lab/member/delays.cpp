#include "lab/member/delays.h"

#include "lab/scoring/samples.h"

namespace tallyrun::lab::member {
namespace {

using Violations = std::map<std::string, std::size_t>;  // by kind

double milliseconds(Duration span) { return to_seconds(span) * 1e3; }

void add_quantiles(nlohmann::ordered_json& json, const std::string& name, scoring::Samples& samples) {
  json[name + "_p50_ms"] = samples.quantile(0.5);
  json[name + "_p99_ms"] = samples.quantile(0.99);
  json[name + "_max_ms"] = samples.quantile(1);
}

// The node's own subscriber must read what the receipts name, in order, and the stand-ins must have as much.
Violations own_violations(const SiteHistory& clients, const ledger::Tip& at_stand_ins) {
  Violations violations;
  std::size_t read = 0, saved = 0;
  for (const Delivery& batch : clients.deliveries) {
    if (batch.origin != index_of(kNode)) continue;
    const bool is_right = batch.serial < clients.offers.size() && batch.sequence == read + kFirstSequence &&
                          batch.sequence == clients.offers[batch.serial].sequence &&
                          batch.mark == mark_of(clients.offers[batch.serial].tag);
    ++(is_right ? read : violations["wrong"]);
  }
  for (const Offer& offer : clients.offers) {
    saved += offer.outcome == Outcome::kSaved ? 1 : 0;
    violations["unanswered"] += offer.outcome == Outcome::kUnknown ? 1 : 0;
  }
  const auto short_of_saved = [saved](std::size_t count) { return saved - std::min(saved, count); };
  violations["unread"] = short_of_saved(read);
  violations["unsent"] = short_of_saved(at_stand_ins.next_sequence - kFirstSequence);
  violations["unreceipted"] = read - std::min(read, saved);
  return violations;
}

scoring::Samples saving_times(const scenario::Scenario& scenario, const SiteHistory& clients) {
  scoring::Samples times;
  for (const Offer& offer : clients.offers) {
    if (offer.outcome == Outcome::kSaved && scenario.scores(offer.due))
      times.add(milliseconds(offer.answer.at - offer.due));
  }
  return times;
}

}  // namespace

nlohmann::ordered_json judge_delays(const scenario::Scenario& scenario, Clock clock, Peers& all,
                                    const SiteHistory& clients) {
  std::deque<StandIn>& peers = all.stand_ins();
  struct Progress {
    std::size_t read = 0;
    Instant deliverable = kLongAgo;
  };
  std::vector<Progress> streams(peers.size());
  scoring::Samples delivery, relay, save = saving_times(scenario, clients);
  Violations violations = own_violations(clients, all.commons().replica.tip());
  Duration pause_max{}, last_read = scenario.warmup;
  for (const Delivery& batch : clients.deliveries) {
    if (batch.origin == index_of(kNode)) continue;
    const std::size_t peer = batch.origin - 1U;
    if (peer >= peers.size() || batch.mark == kWrongPayload || batch.serial != streams[peer].read ||
        batch.sequence != batch.serial + kFirstSequence || batch.serial >= peers[peer].stream().batches()) {
      ++violations["wrong"];
      continue;
    }
    auto& [read, deliverable] = streams[peer];
    deliverable = std::max(deliverable, peers[peer].stream().sent_at(read++));
    if (scenario.scores(deliverable - clock.zero))
      delivery.add(milliseconds(clock.zero + batch.seen.at - deliverable));
    if (scenario.scores(batch.seen.at))
      pause_max = std::max<Duration>(pause_max, batch.seen.at - std::exchange(last_read, batch.seen.at));
  }
  for (std::size_t peer = 0; peer < peers.size(); ++peer) {
    violations["unread"] += peers[peer].stream().batches() - streams[peer].read;
    for (const auto& [at, delay] : peers[peer].relay_delays()) {
      if (scenario.scores(at - clock.zero)) relay.add(milliseconds(delay));
    }
  }

  nlohmann::ordered_json json;
  add_quantiles(json, "delivery", delivery);
  json["pause_max_ms"] = milliseconds(std::max(pause_max, scenario.load_end() - last_read));
  add_quantiles(json, "relay", relay);
  add_quantiles(json, "save", save);
  std::erase_if(violations, [](const auto& kind) { return kind.second == 0; });
  std::size_t total = 0;
  for (const auto& [kind, count] : violations) total += count;
  json["violations"] = total;
  json["violations_by_kind"] = violations;
  return json;
}

}  // namespace tallyrun::lab::member
