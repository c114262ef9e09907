// Asks the machine's directory of users, which may take minutes to answer, without waiting for it.
#pragma once

#include <sys/types.h>

#include <future>
#include <map>

#include "absl/status/status.h"

namespace tallyrun::api {

// For one thread.
class UserDirectory {
 public:
  using Verdict = std::shared_future<absl::Status>;

  // What `check_user_or_group` will say. Nothing is remembered once it has.
  Verdict ask(uid_t user);

  static Verdict at_once(absl::Status verdict);
  static bool has_come(const Verdict& verdict);

 private:
  std::map<uid_t, Verdict> asked_;
};

}  // namespace tallyrun::api
