// What the voters sign when they commit an entry of the roster log. roster_log.h has the rules.
#pragma once

#include <map>

#include "base/ids.h"
#include "ledger/keys.h"

namespace tallyrun::ledger {

// The place of a roster's next entry.
struct Slot {
  NetworkId network{};
  Digest roster{};
  std::uint64_t decisions = 0;  // so many come before it, in the whole log
};

enum class Phase : std::uint8_t {
  kPrevote,
  kPrecommit,
  kConfirm,  // "This roster is in force here, though nobody has voted on it."
};

// Enough voters' signatures of one statement.
struct Endorsement {
  Phase phase{};
  std::uint64_t decisions = 0;  // as in its slot
  std::uint64_t round = 0;
  std::map<MemberId, Signature> signatures;

  bool operator==(const Endorsement&) const = default;
};

// An entry that the voters make by themselves. It changes no roster's version or digest.
struct Decision {
  Bytes text;
  Endorsement commit;

  bool operator==(const Decision&) const = default;
};

}  // namespace tallyrun::ledger
