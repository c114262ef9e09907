#include "lab/load/quick_signer.h"

#include <gtest/gtest.h>

namespace tallyrun::lab {
namespace {

TEST(QuickSigner, MakesSignaturesThatHoldForTheirDigestAlone) {
  const ledger::SigningKey key = ledger::SigningKey::generate();
  const QuickSigner sign{key};
  for (std::uint32_t number = 0; number < 300; ++number) {
    ledger::Digest digest = ledger::Hasher{}.fixed(number).finish();
    const ledger::Signature signature = sign(digest);
    EXPECT_TRUE(ledger::verify(key.public_key(), digest, signature));
    ++digest.back();
    EXPECT_FALSE(ledger::verify(key.public_key(), digest, signature));
  }
}

}  // namespace
}  // namespace tallyrun::lab
