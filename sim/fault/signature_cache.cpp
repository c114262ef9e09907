// Checking Ed25519 would be a tenth of a run's cost, and nearly every signature checked was made by this very
// process. The linker routes the product's signing and checking through here (--wrap), so that those are
// known to be good. Any other signature is really checked.
#include <sodium.h>

#include <string>
#include <unordered_set>

#include "ed25519/verify.h"

namespace {

constexpr std::size_t kRememberedMax = 100'000;

using Byte = unsigned char;
using Length = unsigned long long;
using tallyrun::ed25519::Claim;

std::unordered_set<std::string>& made_here() {
  thread_local std::unordered_set<std::string> signatures;
  return signatures;
}

std::string entry(const Byte* public_key, const Byte* signature, const Byte* message, Length length) {
  std::string text{public_key, public_key + crypto_sign_PUBLICKEYBYTES};
  return text.append(signature, signature + crypto_sign_BYTES).append(message, message + length);
}

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming): the linker chooses these names.
extern "C" {

decltype(crypto_sign_detached) __real_crypto_sign_detached;
decltype(tallyrun::ed25519::verify) __real__ZN8tallyrun7ed255196verifyERKNS0_5ClaimE;

int __wrap_crypto_sign_detached(Byte* signature, Length* signature_length, const Byte* message, Length length,
                                const Byte* secret_key) {
  const int result = __real_crypto_sign_detached(signature, signature_length, message, length, secret_key);
  if (made_here().size() == kRememberedMax) made_here().clear();
  made_here().insert(entry(secret_key + crypto_sign_SEEDBYTES, signature, message, length));
  return result;
}

bool __wrap__ZN8tallyrun7ed255196verifyERKNS0_5ClaimE(const Claim& claim) {
  const auto& [key, message, signature] = claim;
  return made_here().contains(entry(key.data(), signature.data(), message.data(), message.size())) ||
         __real__ZN8tallyrun7ed255196verifyERKNS0_5ClaimE(claim);
}
}
// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming)
