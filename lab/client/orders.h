// What the sites have read of the one order, as a digest of each cut's runs. For any thread.
#pragma once

#include <map>
#include <mutex>

#include "ledger/digest.h"

namespace tallyrun::lab {

class Orders {
 public:
  // False if another site has read that cut otherwise.
  bool agree(std::uint64_t cut, const ledger::Digest& runs) {
    const std::lock_guard lock{mutex_};
    return first_read_.emplace(cut, runs).first->second == runs;
  }

 private:
  std::mutex mutex_;
  std::map<std::uint64_t, ledger::Digest> first_read_;
};

}  // namespace tallyrun::lab
