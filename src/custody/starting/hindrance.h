// What a start is waiting for, in words for the operator.
#pragma once

#include "custody/starting/survey.h"
#include "custody/state/context.h"

namespace tallyrun::custody {

struct StartProgress {
  Survey::Tally tally;  // without absent members that the start would no longer wait for
  bool recovering = false;
  std::optional<MemberId> outbidder;  // it has outbid more incarnations than an honest member would
  bool awaits_roster_spread = false;
  std::uint64_t checkpoint_height_known = 0;
};

struct Hindrance {
  std::string text;
  std::vector<MemberId> members;
};

Hindrance find_hindrance(const StartProgress& progress, const Context& context);

}  // namespace tallyrun::custody
