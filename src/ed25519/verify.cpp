#include "ed25519/verify.h"

#include <sodium.h>

#include <algorithm>
#include <cstdlib>
#include <utility>

#include "absl/container/inlined_vector.h"
#include "ed25519/known_keys.h"

namespace tallyrun::ed25519 {
namespace {

KnownKeys& known_keys() {
  static KnownKeys& keys = *new KnownKeys;  // threads may outlive `main`
  return keys;
}

// Eight lanes take little longer than one, and four take about as long as three times one.
Verdicts evaluate_soonest(std::span<const Equation> equations) {
  if (equations.size() > 1 && has_eight_lanes()) return evaluate_in_eight_lanes(equations);
  if (equations.size() > 3 && has_four_lanes()) return evaluate_in_four_lanes(equations);
  return evaluate_in_one_lane(equations);
}

struct Confirmation {
  Verdicts known, confirmed;
};

using Keys = absl::InlinedVector<std::shared_ptr<const KnownKey>, kEquationsMax>;

// For each claim; null if its key is not known. `held` keeps them from being evicted meanwhile.
std::array<const KnownKey*, kEquationsMax> keys_of(std::span<const Claim> claims, Keys& held) {
  std::array<const KnownKey*, kEquationsMax> keys;
  for (std::size_t first = 0, end = 0; first < claims.size(); first = end) {
    while (end < claims.size() && claims[end].key == claims[first].key) ++end;
    held.push_back(known_keys().use(claims[first].key, end - first));
    std::fill_n(&keys[first], end - first, held.back().get());
  }
  return keys;
}

Confirmation confirm(std::span<const Claim> claims) {
  Confirmation result;
  Keys held;
  const std::array<const KnownKey*, kEquationsMax> keys = keys_of(claims, held);
  std::array<Words, kEquationsMax> challenges;
  find_challenges(claims, challenges);
  absl::InlinedVector<Equation, kEquationsMax> equations;
  absl::InlinedVector<std::size_t, kEquationsMax> places;
  for (const bool is_wide : {true, false}) {  // so that lanes are alike
    for (std::size_t index = 0; index < claims.size(); ++index) {
      if (keys[index] == nullptr || keys[index]->is_wide() != is_wide) continue;
      result.known[index] = true;
      if (const std::optional<Equation> equation =
              keys[index]->equation(challenges[index], claims[index].signature)) {
        equations.push_back(*equation);
        places.push_back(index);
      }
    }
  }
  if (equations.empty()) return result;
  const Verdicts hold = evaluate_soonest(equations);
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
