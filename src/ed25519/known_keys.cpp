#include "ed25519/known_keys.h"

namespace tallyrun::ed25519 {
namespace {

// A table costs as much as a check. If more keys are in use than fit, they must not keep pushing each other
// out.
constexpr std::size_t kMissesPerEviction = 16;
// A wide table has paid for itself after some 700 checks. A key keeps it while it makes a thousandth of all.
constexpr std::size_t kChecksToWiden = 1'000, kChecksToStayWide = 250, kChecksPerHalving = 250'000;

}  // namespace

std::shared_ptr<const KnownKey> KnownKeys::use(const Key& key, std::size_t checks) {
  std::unique_lock lock{mutex_};
  if ((checks_ += checks) >= kChecksPerHalving) age();
  auto found = keys_.find(key);
  if (found == keys_.end()) return nullptr;
  Entry& entry = found->second;
  entry.checks += checks;
  if (entry.is_busy || entry.checks < kChecksToWiden || busy_ == kWideKeysMax)
    return entry.wide != nullptr ? entry.wide : entry.narrow;

  entry.is_busy = true;
  ++busy_;
  lock.unlock();
  auto wide = std::make_shared<const KnownKey>(key, Width::kWide);
  lock.lock();
  if (found = keys_.find(key); found != keys_.end() && found->second.is_busy) found->second.wide = wide;
  return wide;
}

void KnownKeys::learn(const Key& key) {
  if (!make_room()) return;
  auto known = std::make_shared<const KnownKey>(key);
  const std::lock_guard lock{mutex_};
  keys_.emplace(key, Entry{std::move(known)});
}

bool KnownKeys::make_room() {
  const std::lock_guard lock{mutex_};
  if (keys_.size() < kKeysMax) return true;
  if (++misses_ % kMissesPerEviction != 0) return false;
  const auto evicted =
      std::next(keys_.begin(), static_cast<std::ptrdiff_t>(misses_ / kMissesPerEviction % kKeysMax));
  if (evicted->second.is_busy) return false;
  keys_.erase(evicted);
  return true;
}

void KnownKeys::age() {
  checks_ = 0;
  for (auto& [key, entry] : keys_) {
    if ((entry.checks /= 2) >= kChecksToStayWide || !entry.is_busy) continue;
    entry = {std::move(entry.narrow)};
    --busy_;
  }
}

}  // namespace tallyrun::ed25519
