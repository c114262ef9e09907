// Members must agree on every signature, also on those that only a hostile signer would make. `verify` would
// hide a wrong refusal, so the tables are compared with libsodium directly.
#include "ed25519/known_key.h"

#include <gtest/gtest.h>
#include <sodium.h>

#include <random>

#include "ed25519/verify.h"

namespace tallyrun::ed25519 {
namespace {

using Number = std::array<std::uint8_t, 32>;  // a scalar, or a point
using Message = std::array<std::uint8_t, 32>;

constexpr Number kNeutral{1};
constexpr Number kOfOrderEight{0xc7, 0x17, 0x6a, 0x70, 0x3d, 0x4d, 0xd8, 0x4f, 0xba, 0x3c, 0x0b,
                               0x76, 0x0d, 0x10, 0x67, 0x0f, 0x2a, 0x20, 0x53, 0xfa, 0x2c, 0x39,
                               0xcc, 0xc6, 0x4e, 0xc7, 0xfd, 0x77, 0x92, 0xac, 0x03, 0x7a};

Number times_base(const Number& scalar) {
  Number point;
  return crypto_scalarmult_ed25519_base_noclamp(point.data(), scalar.data()) == 0 ? point : kNeutral;
}

Number with_torsion(Number point, unsigned eighths) {
  while (eighths-- > 0)
    EXPECT_EQ(crypto_core_ed25519_add(point.data(), point.data(), kOfOrderEight.data()), 0);
  return point;
}

bool library_accepts(const Key& key, const Message& message, const Signature& signature) {
  return crypto_sign_verify_detached(signature.data(), message.data(), message.size(), key.data()) == 0;
}

// s = nonce + hash(r, key, message) × secret, whatever `key` and `r` are.
Signature sign(const Number& secret, const Key& key, const Number& nonce, const Number& r,
               const Message& message) {
  const auto hashed = std::bit_cast<std::array<std::uint8_t, 96>>(std::array{r, key, message});
  std::array<std::uint8_t, 64> hash;
  crypto_hash_sha512(hash.data(), hashed.data(), hashed.size());
  Number s;
  crypto_core_ed25519_scalar_reduce(s.data(), hash.data());
  crypto_core_ed25519_scalar_mul(s.data(), s.data(), secret.data());
  crypto_core_ed25519_scalar_add(s.data(), s.data(), nonce.data());
  return std::bit_cast<Signature>(std::array{r, s});
}

class AKnownKey : public testing::Test {
 protected:
  Number draw() {
    Number number;
    for (std::uint8_t& byte : number) byte = static_cast<std::uint8_t>(random_());
    number.back() %= 16;  // below the group's order
    return number;
  }

  Signature sign_honestly(const Number& secret, const Message& message) {
    const Number nonce = draw();
    return sign(secret, times_base(secret), nonce, times_base(nonce), message);
  }

  std::mt19937_64 random_{8032};
};

TEST_F(AKnownKey, ConfirmsEveryHonestSignature) {
  for (int keys = 0; keys < 200; ++keys) {
    const Number secret = draw();
    const KnownKey key{times_base(secret)};
    for (int messages = 0; messages < 20; ++messages) {
      const Message message = draw();
      ASSERT_TRUE(key.has_signed(message, sign_honestly(secret, message)));
    }
  }
}

TEST_F(AKnownKey, ConfirmsNothingWithOneBitTurned) {
  const Number secret = draw(), message = draw();
  const KnownKey key{times_base(secret)};
  const Signature signature = sign_honestly(secret, message);
  const auto turned = [](auto bytes, std::size_t bit) { return bytes[bit / 8] ^= 1 << bit % 8, bytes; };
  for (std::size_t bit = 0; bit < 512; ++bit)
    EXPECT_FALSE(key.has_signed(message, turned(signature, bit))) << bit;
  for (std::size_t bit = 0; bit < 256; ++bit)
    EXPECT_FALSE(key.has_signed(turned(message, bit), signature)) << bit;
}

TEST_F(AKnownKey, RefusesAnSToWhichTheOrderWasAdded) {
  const Number secret = draw(), message = draw(), one{1};
  const KnownKey key{times_base(secret)};
  Number order;
  crypto_core_ed25519_scalar_negate(order.data(), one.data());
  sodium_increment(order.data(), order.size());
  Signature signature = sign_honestly(secret, message);
  for (int times = 0; times < 14; ++times) {
    sodium_add(&signature[32], order.data(), order.size());
    EXPECT_FALSE(key.has_signed(message, signature));
  }
}

TEST_F(AKnownKey, RefusesTheNegativeOfR) {
  const Number secret = draw(), message = draw(), nonce = draw();
  Number r = times_base(nonce);
  r.back() ^= 0x80;
  EXPECT_FALSE(
      KnownKey{times_base(secret)}.has_signed(message, sign(secret, times_base(secret), nonce, r, message)));
}

// With a part of small order in the key, one such signature in eight fits. With a nonce of 0, R has nothing
// else.
TEST_F(AKnownKey, AgreesWithTheLibraryOnPointsOutsideTheGroup) {
  int accepted = 0;
  for (unsigned torsion = 0; torsion < 64; ++torsion) {
    const Number secret = draw(), point = with_torsion(times_base(secret), torsion / 8);
    const KnownKey key{point};
    for (int trial = 0; trial < 40; ++trial) {
      const Number nonce = trial % 2 == 0 ? draw() : Number{}, message = draw();
      const Signature signature =
          sign(secret, point, nonce, with_torsion(times_base(nonce), torsion % 8), message);
      const bool verdict = library_accepts(point, message, signature);
      ASSERT_EQ(key.has_signed(message, signature), verdict) << torsion << ' ' << trial;
      accepted += verdict ? 1 : 0;
    }
  }
  EXPECT_GT(accepted, 100);
}

using Verifying = AKnownKey;

TEST_F(Verifying, NeverComesToKnowAKeyWithWhichAnybodyCouldSign) {
  for (unsigned eighths = 0; eighths < 8; ++eighths) {
    const Key weak = with_torsion(kNeutral, eighths);
    for (int trial = 0; trial < 40; ++trial) {
      const Number nonce = draw(), message = draw();
      EXPECT_FALSE(verify(weak, message, sign({}, weak, nonce, times_base(nonce), message)));
    }
  }
}

TEST_F(Verifying, KeepsKeysApartWhenThereAreMoreThanItCanKnow) {
  std::vector<Number> secrets(3'000);
  for (Number& secret : secrets) secret = draw();
  for (int round = 0; round < 2; ++round) {
    for (std::size_t index = 1; index < secrets.size(); ++index) {
      const Message message = draw();
      const Signature signature = sign_honestly(secrets[index], message);
      ASSERT_TRUE(verify(times_base(secrets[index]), message, signature));
      ASSERT_FALSE(verify(times_base(secrets[index - 1]), message, signature));
    }
  }
}

TEST(Field, GivesTheLeastResidueAroundTheModulus) {
  constexpr std::uint64_t kOnes = UINT64_MAX;
  const Words largest{kOnes - 19, kOnes, kOnes, kOnes / 2};
  EXPECT_EQ(Field{largest}.words(), largest);
  for (std::uint64_t above = 0; above < 40; ++above)
    EXPECT_EQ((Field{largest} + (above + 1)).words(), Words{above});
  const Field heavy = Field{largest} + Field{largest} + Field{largest} - 0;  // every limb at its limit
  EXPECT_EQ((heavy * heavy).words(), Words{9});
  EXPECT_EQ(heavy.squared().words(), Words{9});
}

}  // namespace
}  // namespace tallyrun::ed25519
