#include "lab/run/observers.h"

namespace tallyrun::lab {

using Depth = Inquiry::Depth;
using Json = nlohmann::json;

double moved_between(const std::map<std::size_t, double>& before,
                     const std::map<std::size_t, double>& after) {
  // An origin that had or has no plan moved nothing between relays.
  if (before.empty() || after.empty()) return 0;
  std::map<std::size_t, double> changes = after;
  for (const auto& [relay, share] : before) changes[relay] -= share;
  double sum = 0;
  for (const auto& change : changes) sum += std::abs(change.second);
  return sum / 2;
}

void Observers::Mailbox::ask(Depth depth) {
  const std::lock_guard lock{mutex_};
  question_ = depth;
  waiting_since_ = std::min(waiting_since_, Instant::clock::now());
}

Instant Observers::Mailbox::waiting_since() {
  const std::lock_guard lock{mutex_};
  return waiting_since_;
}

Observers::Answer Observers::Mailbox::latest() {
  const std::lock_guard lock{mutex_};
  return latest_;
}

std::optional<Depth> Observers::Mailbox::question() {
  const std::lock_guard lock{mutex_};
  if (question_) asked_ = *question_;
  return std::exchange(question_, std::nullopt);
}

void Observers::Mailbox::answer(Claims claims) {
  const std::lock_guard lock{mutex_};
  waiting_since_ = kNever;
  latest_ = {std::move(claims), asked_, Instant::clock::now()};
}

Observers::Observers(const scenario::Scenario& scenario, System& system, std::span<const Endpoint> endpoints,
                     const std::vector<std::size_t>& traced)
    : scenario_{scenario}, churn_periods_{scoring::churn_periods(scenario)} {
  for (const Endpoint& endpoint : endpoints) {
    Site& site = sites_.emplace_back();
    site.index = endpoint.site;
    site.traced = std::count(traced.begin(), traced.end(), site.index) > 0;
    loop_.add(endpoint.connect(system.observe(site.index, site.mailbox)));
  }
  loop_.start();
}

std::size_t Observers::count_ready() {
  std::size_t count = 0;
  for (Site& site : sites_) {
    if (site.mailbox.latest().claims.ready) {
      ++count;
    } else {
      site.mailbox.ask(Depth::kBrief);
    }
  }
  return count;
}

Duration Observers::silent_for(std::size_t endpoint, Instant since) {
  const Instant now = Instant::clock::now();
  return now - std::min(now, std::max(since, sites_[endpoint].mailbox.waiting_since()));
}

void Observers::poll(const Clock& clock, History& history) {
  const Duration left = scenario_.load_end() - clock.now();
  const Depth depth = left > 0s && left <= 1s ? Depth::kSummary : Depth::kBrief;
  // A status costs its node work, so each is asked every second only while the plans count.
  const bool plans_count = std::any_of(churn_periods_.begin(), churn_periods_.end(),
                                       [&](scoring::Period period) { return period.contains(clock.now()); });
  ++polls_;
  for (Site& site : sites_) {
    Answer answer = site.mailbox.latest();
    if (answer.at != site.previous.at) take(site, std::move(answer), clock, history.sites[site.index]);
    const bool due = plans_count || site.traced || (polls_ + site.index) % 5 == 0;
    if (due) site.mailbox.ask(site.traced ? Depth::kFull : depth);
  }
}

void Observers::take(Site& site, Answer answer, const Clock& clock, SiteHistory& history) {
  Answer& previous = site.previous;
  const Moment at = clock.at(answer.at);
  if (previous.at >= clock.zero) {
    const double moved = moved_between(previous.claims.relay_shares, answer.claims.relay_shares);
    history.plan_moves.push_back({clock.at(previous.at), at, static_cast<float>(moved)});
  }
  if (scenario_.scores(previous.at - clock.zero) && scenario_.scores(at)) {
    site.counted_for += answer.at - previous.at;
    for (const auto& [name, total] : answer.claims.counters) {
      const std::uint64_t before = previous.claims.counters[name];
      site.counted[name] += total >= before ? total - before : total;  // a restart begins again at zero
    }
  }
  if (answer.depth >= Depth::kSummary && at < scenario_.load_end() + 1s) site.summary = answer.claims.json;
  if (answer.depth == Depth::kFull) site.trace.emplace_back(at, answer.claims.json);
  previous = std::move(answer);
}

Json Observers::claims() const {
  const auto parsed = [](const std::string& text) { return Json::accept(text) ? Json::parse(text) : Json{}; };
  Json result;
  std::map<std::string, double> all_rates;
  double control_share = 0;
  for (const Site& site : sites_) {
    std::map<std::string, double> rates;
    for (const auto& [name, count] : site.counted) {
      all_rates[name] += rates[name] =
          Rate::of(static_cast<double>(count), site.counted_for).bytes_per_second;
    }
    result["sites"].push_back(
        {{"site", site.index}, {"per_second", rates}, {"status", parsed(site.summary)}});
    control_share =
        std::max(control_share, Rate{rates["control_bytes_sent"]} / scenario_.sites[site.index].uplink);
    for (const auto& [at, status] : site.trace) {
      result["traces"][std::to_string(site.index)].push_back(
          {{"at_s", to_seconds(at)}, {"status", parsed(status)}});
    }
  }
  result["all_sites_per_second"] = all_rates;
  result["control_share_of_uplink_max"] = control_share;
  return result;
}

}  // namespace tallyrun::lab
