// Which keys have tables, and which of them are busy enough for wide ones. For any thread.
#pragma once

#include <mutex>

#include "absl/container/flat_hash_map.h"
#include "ed25519/known_key.h"

namespace tallyrun::ed25519 {

class KnownKeys {
 public:
  static constexpr std::size_t kKeysMax = 2'500, kWideKeysMax = 96;  // 9 MB each

  // For so many checks. Null if it is not known.
  std::shared_ptr<const KnownKey> use(const Key& key, std::size_t checks);
  void learn(const Key& key);

 private:
  struct Entry {
    std::shared_ptr<const KnownKey> narrow, wide;
    std::size_t checks = 0;  // halved now and then
    bool is_busy = false;    // it has a wide table, or one is being made
  };

  bool make_room();
  void age();

  std::mutex mutex_;
  absl::flat_hash_map<Key, Entry> keys_;
  std::size_t busy_ = 0, misses_ = 0, checks_ = 0;
};

}  // namespace tallyrun::ed25519
