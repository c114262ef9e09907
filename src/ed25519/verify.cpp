#include "ed25519/verify.h"

#include <sodium.h>

#include <memory>
#include <mutex>

#include "absl/container/flat_hash_map.h"
#include "ed25519/known_key.h"

namespace tallyrun::ed25519 {
namespace {

class KnownKeys {
 public:
  std::shared_ptr<const KnownKey> find(const Key& key) {
    const std::lock_guard lock{mutex_};
    const auto found = keys_.find(key);
    return found != keys_.end() ? found->second : nullptr;
  }

  void learn(const Key& key) {
    if (!make_room()) return;
    auto known = std::make_shared<const KnownKey>(key);
    const std::lock_guard lock{mutex_};
    keys_.emplace(key, std::move(known));
  }

 private:
  static constexpr std::size_t kKeysMax = 2'500;  // 9 MB
  // A table costs as much as a check. If more keys are in use than fit, they must not keep pushing each other
  // out.
  static constexpr std::size_t kMissesPerEviction = 16;

  bool make_room() {
    const std::lock_guard lock{mutex_};
    if (keys_.size() < kKeysMax) return true;
    if (++misses_ % kMissesPerEviction != 0) return false;
    keys_.erase(
        std::next(keys_.begin(), static_cast<std::ptrdiff_t>(misses_ / kMissesPerEviction % kKeysMax)));
    return true;
  }

  std::mutex mutex_;
  absl::flat_hash_map<Key, std::shared_ptr<const KnownKey>> keys_;
  std::size_t misses_ = 0;
};

}  // namespace

bool verify(const Key& key, std::span<const std::uint8_t> message, const Signature& signature) {
  static KnownKeys& known_keys = *new KnownKeys;  // threads may outlive `main`
  const std::shared_ptr<const KnownKey> known = known_keys.find(key);
  if (known != nullptr && known->has_signed(message, signature)) return true;
  if (crypto_sign_verify_detached(signature.data(), message.data(), message.size(), key.data()) != 0)
    return false;
  if (known == nullptr) known_keys.learn(key);
  return true;
}

}  // namespace tallyrun::ed25519
