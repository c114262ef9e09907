#include "tests/costs/counts.h"

#include <sodium.h>

#include <cstdlib>
#include <new>

namespace tallyrun::costs {
namespace {

std::size_t allocations_made = 0, checks_made = 0;

}  // namespace

std::size_t allocations() { return allocations_made; }
std::size_t signature_checks() { return checks_made; }

}  // namespace tallyrun::costs

void* operator new(std::size_t bytes) {
  ++tallyrun::costs::allocations_made;
  return std::malloc(bytes);
}
void operator delete(void* memory) noexcept { std::free(memory); }
void operator delete(void* memory, std::size_t) noexcept { std::free(memory); }
void* operator new(std::size_t bytes, const std::nothrow_t&) noexcept { return operator new(bytes); }

// NOLINTBEGIN: the linker's --wrap chooses these names.
extern "C" decltype(crypto_sign_verify_detached) __real_crypto_sign_verify_detached;
extern "C" int __wrap_crypto_sign_verify_detached(const unsigned char* signature,
                                                  const unsigned char* message, unsigned long long bytes,
                                                  const unsigned char* key) {
  ++tallyrun::costs::checks_made;
  return __real_crypto_sign_verify_detached(signature, message, bytes, key);
}
// A known key's check begins with this.
extern "C" decltype(crypto_hash_sha512_init) __real_crypto_hash_sha512_init;
extern "C" int __wrap_crypto_hash_sha512_init(crypto_hash_sha512_state* state) {
  ++tallyrun::costs::checks_made;
  return __real_crypto_hash_sha512_init(state);
}
// NOLINTEND
