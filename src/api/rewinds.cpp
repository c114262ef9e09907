#include "api/rewinds.h"

namespace tallyrun::api {

void Rewinds::add(const std::string& consumer, const custody::Caller& caller, Instant now) {
  constexpr std::size_t kNamesMax = 1024;
  if (last_.size() >= kNamesMax) add_all(now);
  last_[consumer] = {now, caller.connected_at};
}

void Rewinds::add_all(Instant at) {
  if (at <= forgotten_until_) return;
  forgotten_until_ = at;
  std::erase_if(last_, [&](const auto& entry) { return entry.second.at <= at; });
}

bool Rewinds::may_precede_one(const std::string& consumer, const custody::Caller& caller) const {
  const auto found = last_.find(consumer);
  if (found == last_.end()) return caller.connected_at < forgotten_until_;
  return caller.connected_at < found->second.at && caller.connected_at != found->second.connection;
}

std::uint64_t Rewinds::fence(const std::string& consumer) const {
  const auto found = last_.find(consumer);
  const Instant since = found != last_.end() ? found->second.at : std::max(started_at_, forgotten_until_);
  return since.time_since_epoch().count();
}

}  // namespace tallyrun::api
