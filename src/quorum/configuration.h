// The voters, and how many of them it takes. Votes count only in the configuration in which they were given.
#pragma once

#include "ledger/roster.h"

namespace tallyrun::quorum {

struct Configuration {
  ledger::NetworkId network{};
  std::vector<MemberId> voters;  // by rising id
  std::size_t quorum = 0;        // so many commit a block

  static Configuration of(const ledger::Roster& roster);

  // So many voters that one of them is honest, if under a third are hostile; and two, if there are two.
  std::size_t weak_quorum() const;
  // The same for all rosters that agree in the above.
  ledger::Digest digest() const;
  bool operator==(const Configuration&) const = default;
};

}  // namespace tallyrun::quorum
