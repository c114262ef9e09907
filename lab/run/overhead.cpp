#include "lab/run/overhead.h"

#include "lab/run/proc.h"

namespace tallyrun::lab {

void Overhead::note(const scenario::Scenario& scenario, Duration now) {
  std::optional<Reading>& reading = first_ ? last_ : first_;
  if (reading || now < (first_ ? scenario.load_end() : scenario.warmup)) return;
  reading = {now, idle_seconds(), cpu_seconds_by_thread()};
}

double Overhead::idle_cores() const {
  if (!first_ || !last_) return NAN;
  return (last_->idle_seconds - first_->idle_seconds) / to_seconds(last_->at - first_->at);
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
