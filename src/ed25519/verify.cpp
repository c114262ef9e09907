#include "ed25519/verify.h"

#include <sodium.h>

#include <cstdlib>
#include <memory>
#include <mutex>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "absl/container/inlined_vector.h"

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

KnownKeys& known_keys() {
  static KnownKeys& keys = *new KnownKeys;  // threads may outlive `main`
  return keys;
}

struct Confirmation {
  Verdicts known, confirmed;
};

Confirmation confirm(std::span<const Claim> claims) {
  Confirmation result;
  absl::InlinedVector<std::shared_ptr<const KnownKey>, kEquationsMax> keys;  // lest they be evicted meanwhile
  absl::InlinedVector<Equation, kEquationsMax> equations;
  absl::InlinedVector<std::size_t, kEquationsMax> places;
  for (std::size_t index = 0; index < claims.size(); ++index) {
    const Claim& claim = claims[index];
    if (index == 0 || claim.key != claims[index - 1].key) keys.push_back(known_keys().find(claim.key));
    if (keys.back() == nullptr) continue;
    result.known[index] = true;
    if (const std::optional<Equation> equation = keys.back()->equation(claim.message, claim.signature)) {
      equations.push_back(*equation);
      places.push_back(index);
    }
  }
  if (equations.empty()) return result;
  // Eight lanes take little longer than one.
  const Verdicts hold = equations.size() > 1 && has_eight_lanes() ? evaluate_in_eight_lanes(equations)
                                                                  : evaluate_in_one_lane(equations);
  for (std::size_t index = 0; index < places.size(); ++index) result.confirmed[places[index]] = hold[index];
  return result;
}

bool judge(const Claim& claim) {
  static const bool is_started = sodium_init() >= 0;
  if (!is_started) std::abort();
  const auto& [key, message, signature] = claim;
  return crypto_sign_verify_detached(signature.data(), message.data(), message.size(), key.data()) == 0;
}

}  // namespace

bool verify(const Claim& claim) {
  const auto [known, confirmed] = confirm({&claim, 1});
  if (confirmed[0]) return true;
  if (!judge(claim)) return false;
  if (!known[0]) known_keys().learn(claim.key);
  return true;
}

bool Verifier::is_valid(std::size_t index) {
  const Claim& claim = claims_.at(index);
  const std::size_t place = index % kEquationsMax, first = index - place;
  if (std::exchange(first_, first) != first) {
    const auto [known, confirmed] =
        confirm({&claims_[first], std::min(kEquationsMax, claims_.size() - first)});
    known_ = known, confirmed_ = confirmed;
  }
  return confirmed_[place] || (known_[place] ? judge(claim) : verify(claim));
}

}  // namespace tallyrun::ed25519
