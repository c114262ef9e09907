#include "api/serving/user_directory.h"

#include <thread>

#include "api/serving/local_user.h"

namespace tallyrun::api {

UserDirectory::Verdict UserDirectory::ask(uid_t user) {
  constexpr std::size_t kThreadsMax = 16;
  for (auto entry = asked_.begin(); entry != asked_.end();) {
    if (!has_come(entry->second)) {
      ++entry;
      continue;
    }
    if (entry->second.get().ok()) once_served_.insert(entry->first);
    entry = asked_.erase(entry);
  }
  if (const auto found = asked_.find(user); found != asked_.end()) return found->second;
  if (asked_.size() >= kThreadsMax && !once_served_.contains(user))
    return at_once(absl::UnavailableError("the machine's directory of users does not answer"));

  std::packaged_task<absl::Status(uid_t)> look_up{check_user_or_group};
  const Verdict& verdict = asked_[user] = look_up.get_future();
  // A look-up cannot be interrupted, and must not hold up the node's stop.
  std::thread{std::move(look_up), user}.detach();
  return verdict;
}

UserDirectory::Verdict UserDirectory::at_once(absl::Status verdict) {
  std::promise<absl::Status> promise;
  promise.set_value(std::move(verdict));
  return promise.get_future();
}

bool UserDirectory::has_come(const Verdict& verdict) {
  return verdict.wait_for(std::chrono::seconds{0}) == std::future_status::ready;
}

}  // namespace tallyrun::api
