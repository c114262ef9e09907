#include "api/senders.h"

namespace tallyrun::api {

void Senders::add(ledger::Number number, Sender sender) {
  // Batches have been taken back, and nothing says which.
  if (find(number)) *this = {};
  const auto run = runs_.lower_bound(number);
  const ledger::Number previous{number.first, number.second - 1};
  if (run != runs_.end() && run->second.last == previous && run->second.sender == sender) {
    run->second.last = number;
    return;
  }
  runs_.emplace(number, Run{number, sender});
  by_age_.push_back(number);
  if (by_age_.size() <= kRunsMax) return;
  runs_.erase(by_age_.front());
  by_age_.pop_front();
}

std::optional<Sender> Senders::find(ledger::Number number) const {
  const auto run = runs_.lower_bound(number);
  if (run == runs_.end() || run->second.last < number) return std::nullopt;
  return run->second.sender;
}

}  // namespace tallyrun::api
