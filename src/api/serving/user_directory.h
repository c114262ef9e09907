// Asks the machine's directory of users, which may take minutes to answer, without waiting for it.
#pragma once

#include <sys/types.h>

#include <future>
#include <map>
#include <set>

#include "absl/status/status.h"

namespace tallyrun::api {

// For one thread.
class UserDirectory {
 public:
  using Verdict = std::shared_future<absl::Status>;

  // What `check_user_or_group` will say. No verdict is used twice.
  Verdict ask(uid_t user);

  static Verdict at_once(absl::Status verdict);
  static bool has_come(const Verdict& verdict);

 private:
  std::map<uid_t, Verdict> asked_;
  std::set<uid_t> once_served_;  // strangers cannot take their threads
};

}  // namespace tallyrun::api
