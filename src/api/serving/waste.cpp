#include "api/serving/waste.h"

#include <algorithm>

namespace tallyrun::api {
namespace {

constexpr Duration kTolerated = 1s;
// So long after a flood has ended, its machine is let in again.
constexpr Duration kDebtMax = 20s;

}  // namespace

void Waste::add(const std::string& source, Duration time, Instant now) {
  std::erase_if(paid_off_at_, [&](const auto& debt) { return debt.second <= now; });
  if (paid_off_at_.size() >= sources_max_ && !paid_off_at_.contains(source)) return;
  Instant& paid_off_at = paid_off_at_.try_emplace(source, now).first->second;
  paid_off_at = std::min(paid_off_at + 2 * std::ssize(paid_off_at_) * time, now + kDebtMax);
}

bool Waste::is_excessive(const std::string& source, Instant now) const {
  const auto debt = paid_off_at_.find(source);
  return debt != paid_off_at_.end() && debt->second > now + kTolerated;
}

}  // namespace tallyrun::api
