// What is remembered, for each stream, of the members that have supplied its repairs.
#pragma once

#include <optional>

#include "base/ids.h"
#include "base/time.h"

namespace tallyrun::multicast {

// Whom a block's vouched-for bytes come from. Mixed with a liar's, none of them would be of use.
struct VerifiedSource {
  std::optional<MemberId> member;
  Instant useful_at;  // when it was chosen, or the block last grew
};

// A stream that few members have, such as the backlog of an origin that was cut off. Asking the
// neighbours first for every part of it would get hardly any.
struct Scarcity {
  Instant lacked_at = kLongAgo;      // when a holder last lacked a large range
  std::optional<MemberId> supplier;  // who last sent a useful repair
};

}  // namespace tallyrun::multicast
