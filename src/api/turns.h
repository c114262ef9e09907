// Where a key's next user begins to count. The last one may have signed numbers that the node has not seen
// yet, and an equal payload under one of those would be the same batch. So the numbers leap, unless that user
// has ended its turn. See journal/bug-b6-retrying-proxy.md.
#pragma once

#include <map>
#include <random>

#include "ledger/batch.h"

namespace tallyrun::api {

class Turns {
 public:
  struct Turn {
    std::uint64_t id = 0, first_number = 0;
  };

  // `fresh` is above all numbers that the node has seen.
  Turn begin(ledger::ProducerId producer, std::uint64_t fresh, ledger::Incarnation epoch);
  void end(ledger::ProducerId producer, std::uint64_t id);

 private:
  struct Last {
    Turn turn;
    ledger::Incarnation epoch = 1;  // another may have begun with a restart, or at the member's other node
    bool has_ended = true;
  };

  std::map<ledger::ProducerId, Last> last_;
  std::random_device entropy_;
};

}  // namespace tallyrun::api
