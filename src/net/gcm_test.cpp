#include "net/gcm.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace tallyrun::net {
namespace {

void expect_agrees_with_openssl(Gcm& tested) {
  const std::unique_ptr<Gcm> portable = portable_gcm();
  std::independent_bits_engine<std::mt19937, 8, std::uint16_t> random;
  for (std::size_t size = 0; size < 66'000; size += size < 1600 ? 1 : size < 9000 ? 97 : 4999) {
    Gcm::Key key;
    Gcm::Nonce nonce;
    Bytes plaintext(size), one(size + Gcm::kTagBytes), other = one;
    for (const MutableByteView bytes : std::array<MutableByteView, 3>{key, nonce, plaintext})
      std::ranges::generate(bytes, std::ref(random));
    for (Gcm* gcm : {portable.get(), &tested}) gcm->set_key(key);
    portable->encrypt(nonce, plaintext, one.data());
    tested.encrypt(nonce, plaintext, other.data());
    ASSERT_EQ(one, other) << size;

    for (Gcm* gcm : {portable.get(), &tested}) {
      Bytes opened(size + 1, 7);
      for (const std::size_t altered : {size * random() / 256, size + size % Gcm::kTagBytes}) {
        other = one;
        other[altered] ^= 1 << random() % 8;
        ASSERT_FALSE(gcm->decrypt(nonce, other, opened.data())) << size;
      }
      ASSERT_TRUE(gcm->decrypt(nonce, one, opened.data())) << size;
      ASSERT_EQ(as_text(opened).substr(0, size), as_text(plaintext));
      ASSERT_EQ(opened.back(), 7);

      other = one;
      ASSERT_TRUE(gcm->decrypt(nonce, other, other.data())) << size;
      ASSERT_EQ(as_text(other).substr(0, size), as_text(plaintext));
    }
  }
}

TEST(Gcm, EachLibraryOpensWhatTheOtherSealsAndNothingAltered) { expect_agrees_with_openssl(*fastest_gcm()); }

TEST(Gcm, OurOwnAgreesWithOpenSslAtEverySize) {
  const std::unique_ptr<Gcm> own = avx2_gcm();
  if (!own) GTEST_SKIP() << "this processor has no vector AES";
  expect_agrees_with_openssl(*own);
}

}  // namespace
}  // namespace tallyrun::net
