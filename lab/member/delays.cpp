#include "lab/member/delays.h"

#include "lab/scoring/samples.h"

namespace tallyrun::lab::member {
namespace {

double milliseconds(Duration span) { return to_seconds(span) * 1e3; }

void add_quantiles(nlohmann::ordered_json& json, const std::string& name, scoring::Samples& samples) {
  json[name + "_p50_ms"] = samples.quantile(0.5);
  json[name + "_p99_ms"] = samples.quantile(0.99);
  json[name + "_max_ms"] = samples.quantile(1);
}

}  // namespace

nlohmann::ordered_json judge_delays(const scenario::Scenario& scenario, Clock clock,
                                    std::deque<StandIn>& peers, const SiteHistory& subscriber) {
  struct Progress {
    std::size_t read = 0;
    Instant deliverable = kLongAgo;
  };
  std::vector<Progress> streams(peers.size());
  scoring::Samples delivery, relay;
  std::size_t violations = 0;
  Duration pause_max{}, last_read = scenario.warmup;
  for (const Delivery& batch : subscriber.deliveries) {
    const std::size_t peer = batch.origin - 1U;
    if (peer >= peers.size() || batch.mark == kWrongPayload || batch.serial != streams[peer].read ||
        batch.sequence != batch.serial + kFirstSequence ||
        batch.serial >= peers[peer].stream().sent_at().size()) {
      ++violations;
      continue;
    }
    auto& [read, deliverable] = streams[peer];
    deliverable = std::max(deliverable, peers[peer].stream().sent_at()[read++]);
    if (scenario.scores(deliverable - clock.zero))
      delivery.add(milliseconds(clock.zero + batch.seen.at - deliverable));
    if (scenario.scores(batch.seen.at))
      pause_max = std::max<Duration>(pause_max, batch.seen.at - std::exchange(last_read, batch.seen.at));
  }
  for (std::size_t peer = 0; peer < peers.size(); ++peer) {
    violations += peers[peer].stream().sent_at().size() - streams[peer].read;
    for (const auto& [at, delay] : peers[peer].relay_delays()) {
      if (scenario.scores(at - clock.zero)) relay.add(milliseconds(delay));
    }
  }

  nlohmann::ordered_json json;
  add_quantiles(json, "delivery", delivery);
  json["pause_max_ms"] = milliseconds(std::max(pause_max, scenario.load_end() - last_read));
  add_quantiles(json, "relay", relay);
  json["violations"] = violations;
  return json;
}

}  // namespace tallyrun::lab::member
