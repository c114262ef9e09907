#include "net/seal.h"

#include <gtest/gtest.h>

namespace tallyrun::net {
namespace {

const DatagramKey kKey{{1, 2, 3}, {4, 5}};
const DatagramKey kOtherKey{{9, 2, 3}, {4, 5}};

Bytes sealed(Cipher& cipher, const DatagramKey& key, std::string_view text, std::uint32_t counter = 7) {
  Bytes bytes(text.size() + kSealBytes);
  cipher.seal(key, {MemberId{258}, 3, counter}, as_bytes(text), bytes.data());
  return bytes;
}

TEST(Seal, OpensUnderItsOwnKeyOnly) {
  Cipher cipher;
  const Bytes first = sealed(cipher, kKey, "first");
  const Bytes second = sealed(cipher, kOtherKey, "other");
  Bytes plaintext(5);
  EXPECT_FALSE(cipher.open(kOtherKey, first, plaintext.data()));
  ASSERT_TRUE(cipher.open(kOtherKey, second, plaintext.data()));
  ASSERT_TRUE(cipher.open(kKey, first, plaintext.data()));
  EXPECT_EQ(as_text(plaintext), "first");
  EXPECT_EQ(read_seal_header(first)->sender, MemberId{258});
  EXPECT_EQ(read_seal_header(first)->counter, 7U);
}

TEST(Seal, HasTheSaltAndTheHeaderForItsNonce) {
  const DatagramKey key{{9}, {1, 2, 3, 4, 5}};
  const Bytes plaintext(100, 'x');
  Bytes sealed(plaintext.size() + kSealBytes), expected{6, 7, 8, 9, 10, 11, 0xfc};
  Cipher{}.seal(key, {MemberId{0x0706}, 8, 0xfc0b0a09}, plaintext, sealed.data());
  expected.resize(sealed.size());
  const std::unique_ptr<Gcm> gcm = portable_gcm();
  gcm->set_key(key.secret);
  gcm->encrypt({1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 0xfc}, plaintext, &expected[kSealHeaderBytes]);
  EXPECT_EQ(sealed, expected);
}

TEST(Seal, NoticesAnyFlippedBitOrLostEnd) {
  Cipher cipher;
  const Bytes original = sealed(cipher, kKey, "a ledger entry");
  Bytes plaintext(original.size());
  for (std::size_t bit = 0; bit < 8 * original.size(); ++bit) {
    Bytes altered = original;
    altered[bit / 8] ^= 1 << bit % 8;
    EXPECT_FALSE(cipher.open(kKey, altered, plaintext.data())) << bit;
    EXPECT_FALSE(cipher.open(kKey, ByteView{original}.first(bit / 8), plaintext.data()));
  }
}

TEST(Seal, HidesThatTwoDatagramsAreAlike) {
  Cipher cipher;
  const Bytes first = sealed(cipher, kKey, "the same", 1);
  const Bytes second = sealed(cipher, kKey, "the same", 2);
  EXPECT_NE(as_text(first).substr(kSealHeaderBytes, 8), as_text(second).substr(kSealHeaderBytes, 8));
}

}  // namespace
}  // namespace tallyrun::net
