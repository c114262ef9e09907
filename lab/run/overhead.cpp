#include "lab/run/overhead.h"

#include <unistd.h>

namespace tallyrun::lab {

void Overhead::note(const scenario::Scenario& scenario, double nodes_seconds, Duration now) {
  std::optional<Reading>& reading = first_ ? last_ : first_;
  if (reading || now < (first_ ? scenario.load_end() : scenario.warmup)) return;
  reading = {now, unused_seconds(), nodes_seconds, cpu_seconds_of(::getpid()),
             cpu_seconds_by_thread(::getpid())};
}

void Overhead::account(Yardstick& yardstick) const {
  if (!first_ || !last_) return;
  const double seconds = to_seconds(last_->at - first_->at);
  yardstick.idle_cores = (last_->unused.idle - first_->unused.idle) / seconds;
  yardstick.stolen_cores = (last_->unused.stolen - first_->unused.stolen) / seconds;
  yardstick.lab_cores = (last_->lab_seconds - first_->lab_seconds) / seconds;
  const double nodes = (last_->nodes_seconds - first_->nodes_seconds) / seconds;
  const double known = yardstick.idle_cores + yardstick.stolen_cores + yardstick.lab_cores + nodes;
  yardstick.others_cores = std::max(0.0, CPU_COUNT(&allowed_cores()) - known);
}

nlohmann::json Overhead::to_json() const {
  if (!first_ || !last_) return nlohmann::json::object();
  const double seconds = to_seconds(last_->at - first_->at);
  std::map<std::string, double> cores = last_->cpu_seconds;
  for (const auto& [name, before] : first_->cpu_seconds) cores[name] -= before;
  for (auto& thread : cores) thread.second /= seconds;
  return {{"cores", cores}};
}

}  // namespace tallyrun::lab
