// Learns when each batch became durable, by finding its signature in what the node has synced. It needs to
// know nothing of the log's format.
#pragma once

#include <mutex>

#include "absl/container/flat_hash_map.h"
#include "lab/history/history.h"
#include "lab/powerloss/disk.h"

namespace tallyrun::lab {

class DiskWatch {
 public:
  struct Find {
    Serial serial;
    Instant at;
  };

  // From the producer's thread.
  void expect(Serial serial, ByteView signature);
  // From one other thread at a time.
  void search(const powerloss::DurableWrite& write);
  const std::vector<Find>& finds() const { return finds_; }

 private:
  using Word = std::uint64_t;  // from a signature's second half: see load/quick_signer.h
  static std::size_t slot_of(Word word) { return word % kSlots; }
  void take_expected(Instant now);

  std::mutex mutex_;
  std::vector<std::pair<Word, Serial>> expected_;

  struct Sought {
    Serial serial;
    Instant since;
  };
  absl::flat_hash_map<Word, Sought> sought_;
  // Spares nearly every offset a look-up in the map.
  static constexpr std::size_t kSlots = 1 << 18;
  std::vector<bool> maybe_sought_;
  Instant pruned_ = kLongAgo;
  std::vector<Find> finds_;
};

}  // namespace tallyrun::lab
