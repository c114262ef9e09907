#include "api/observer.h"

#include "api/diagnosis.h"

namespace tallyrun::api {
namespace {

constexpr std::size_t kSamplesMax = 300;
constexpr Duration kStale = 5s;

std::optional<double> mean_between(const v1::Histogram& before, const v1::Histogram& after) {
  if (after.count() == before.count()) return std::nullopt;
  return (after.sum() - before.sum()) / static_cast<double>(after.count() - before.count());
}

Sample sample_between(const v1::NodeStatus& before, const v1::NodeStatus& after) {
  Sample sample{.uptime_seconds = after.uptime_seconds(),
                .goodput = throughput_between(before, after).goodput,
                .optimum = after.optimum_rate(),
                .save_seconds = mean_between(before.save_seconds(), after.save_seconds()),
                .confirm_seconds = mean_between(before.confirm_seconds(), after.confirm_seconds()),
                .round_trip_max_seconds = after.round_trip_max_seconds()};
  for (const v1::MemberStatus& member : after.members()) {
    sample.bytes_behind += member.bytes_behind();
    sample.own_bytes_unheld = std::max(sample.own_bytes_unheld, member.own_bytes_unheld());
  }
  return sample;
}

}  // namespace

void Observer::start(const std::shared_ptr<Loop>& loop) { look({loop, weak_from_this()}); }

void Observer::look(const Handle<Observer>& handle) {
  backend_.ask([&backend = backend_, handle](engine::Engine&, Instant now) {
    handle.post([handle, status = backend.status(false, now)](Observer& observer) mutable {
      observer.record(std::move(status));
      handle.after(1s, [handle](Observer& later) { later.look(handle); });
    });
  });
}

void Observer::record(v1::NodeStatus status) {
  if (const absl::Status valid = door_.check_certificates(); !valid.ok()) {
    status.set_ready(false);
    status.set_state("certificate_invalid");
    status.set_detail(std::string{valid.message()});
  }
  const std::lock_guard lock{mutex_};
  if (latest_) history_.push_back(sample_between(*latest_, status));
  if (history_.size() > kSamplesMax) history_.pop_front();
  latest_ = std::make_shared<const v1::NodeStatus>(std::move(status));
  latest_at_ = Instant::clock::now();
}

std::shared_ptr<const v1::NodeStatus> Observer::latest() const {
  const std::lock_guard lock{mutex_};
  return Instant::clock::now() - latest_at_ < kStale ? latest_ : nullptr;
}

std::deque<Sample> Observer::history() const {
  const std::lock_guard lock{mutex_};
  return history_;
}

}  // namespace tallyrun::api
