#include "lab/load/auditor.h"

#include "scenario/load.h"

namespace tallyrun::lab {
namespace {

// In the whole network. Enough for a p99 in half a minute, and little load beside the batches themselves.
constexpr double kSamplesPerSecond = 40, kSampledShareMax = 0.25;

}  // namespace

Auditor::Auditor(const scenario::Scenario& scenario, std::size_t site, double sampled_share,
                 SiteHistory& history)
    : sampled_share_{sampled_share},
      random_{Random{~scenario.seed}.next() + site},
      record_{history.certifications} {}

double Auditor::sampled_share(const scenario::Scenario& scenario) {
  std::vector<Duration> times = scenario.turning_points();
  times.push_back(scenario.warmup);
  double share = kSampledShareMax;
  for (const Duration time : times) {
    const std::vector<Rate> rates = plan::fair_rates(scenario.plan_at(time));
    double batches = 0;
    for (std::size_t site = 0; site < rates.size(); ++site)
      batches += rates[site].bytes_per_second / mean_batch_bytes(scenario.sites[site].batch_bytes);
    if (batches > 0) share = std::min(share, kSamplesPerSecond / batches);
  }
  return share;
}

void Auditor::on_receipt(Serial serial, const std::function<std::string()>& encode) {
  const std::lock_guard lock{mutex_};
  if (!random_.chance(sampled_share_)) return;
  unanswered_[record_.size()] = encode();
  record_.push_back({.serial = serial});
}

std::optional<Auditor::Request> Auditor::next() {
  const std::lock_guard lock{mutex_};
  const auto found = unanswered_.lower_bound(asked_end_);
  if (found == unanswered_.end()) return std::nullopt;
  asked_end_ = found->first + 1;
  return Request{found->first, found->second};
}

void Auditor::certified(std::size_t number, ByteView certificate, Moment at) {
  const std::lock_guard lock{mutex_};
  unanswered_.erase(number);
  record_[number].at = at;
  record_[number].certificate = as_text(certificate);
}

void Auditor::give_up(std::size_t number) {
  const std::lock_guard lock{mutex_};
  unanswered_.erase(number);
}

void Auditor::connection_lost() {
  const std::lock_guard lock{mutex_};
  asked_end_ = 0;
}

Moment Auditor::due(Moment now) const {
  const Moment receipts_from = receipts_from_;
  const std::lock_guard lock{mutex_};
  return unanswered_.empty() ? receipts_from : now;
}

}  // namespace tallyrun::lab
