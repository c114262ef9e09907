#pragma once

#include <vector>

#include "absl/functional/any_invocable.h"
#include "absl/status/statusor.h"
#include "ledger/tip.h"

namespace tallyrun::custody {

// How a node's copy of one stream stands among those of the other members, by their word.
struct Copies {
  ledger::Tip tip;               // where it ends
  std::vector<MemberId> ahead;   // they had more when they were asked than it has now
  std::vector<MemberId> astray;  // they hold another history
  std::vector<MemberId> silent;  // they have not answered, or may still take blocks under an older roster
  std::vector<MemberId> behind;  // they hold only a part of it
};

using OnCopies = absl::AnyInvocable<void(absl::StatusOr<Copies>)>;

}  // namespace tallyrun::custody
