// The node's own stream, as the stand-ins together have it: what one of them gets to relay, all have at once.
// They follow its chain, and keep no block.
#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "ledger/tip.h"

namespace tallyrun::lab::member {

// Any thread may call it.
class Replica {
 public:
  explicit Replica(const ledger::NetworkId& network) : network_{network} {}

  // In any order, and any number of times.
  void add(Offset offset, ByteView bytes);
  // It stays before a block that is malformed or off the chain.
  ledger::Tip tip() const;

 private:
  void join();
  bool take_block();

  const ledger::NetworkId network_;
  mutable std::mutex mutex_;
  ledger::Tip tip_;
  Bytes joined_;  // from the tip on
  std::atomic<Offset> joined_end_ = 0;
  std::map<Offset, Bytes> early_;
};

}  // namespace tallyrun::lab::member
