// Members must agree on every signature, also on those that only a hostile signer would make, and whatever
// their processors are. So each width is compared with libsodium directly.
#include <gtest/gtest.h>

#include <random>

#include "ed25519/known_keys.h"
#include "ed25519/one_lane.h"
#include "ed25519/test_signer.h"

namespace tallyrun::ed25519 {
namespace {

class Verifying : public testing::Test {
 protected:
  Encoded draw() {
    Encoded number;
    for (std::uint8_t& byte : number) byte = static_cast<std::uint8_t>(random_());
    number.back() %= 16;  // below the group's order
    return number;
  }

  Claim sign_honestly(const Encoded& secret) {
    const Encoded nonce = draw();
    return sign(secret, times_base(secret), nonce, times_base(nonce), draw());
  }

  std::mt19937_64 random_{8032};
};

class AKnownKey : public Verifying, public testing::WithParamInterface<std::tuple<int, Width>> {
 protected:
  void SetUp() override {
    if (lanes_ == 4 && !has_four_lanes()) GTEST_SKIP() << "this processor has no AVX2";
    if (lanes_ == 8 && !has_eight_lanes()) GTEST_SKIP() << "this processor has no AVX-512 IFMA";
  }
  bool confirms(const Claim& claim) const { return table_verdicts(evaluate_, width_, {&claim, 1})[0]; }
  const WideKeyComb* if_wide(const WideKeyComb& comb) const {
    return width_ == Width::kWide ? &comb : nullptr;
  }

  const int lanes_ = std::get<int>(GetParam());
  const Evaluate evaluate_ =
      std::array{evaluate_in_one_lane, evaluate_in_four_lanes, evaluate_in_eight_lanes}[lanes_ / 4];
  const Width width_ = std::get<Width>(GetParam());
};

INSTANTIATE_TEST_SUITE_P(Lanes, AKnownKey,
                         testing::Combine(testing::Values(1, 4, 8),
                                          testing::Values(Width::kNarrow, Width::kWide)),
                         [](const auto& test) {
                           return std::to_string(std::get<int>(test.param)) +
                                  (std::get<Width>(test.param) == Width::kWide ? "Wide" : "Narrow");
                         });

TEST_P(AKnownKey, ConfirmsEveryHonestSignature) {
  for (int keys = 0; keys < 200; ++keys) {
    const Encoded secret = draw();
    std::vector<Claim> claims(20);
    for (Claim& claim : claims) claim = sign_honestly(secret);
    ASSERT_EQ(table_verdicts(evaluate_, width_, claims).count(), claims.size());
  }
}

TEST_P(AKnownKey, GivesEachOfAnyNumberOfSignaturesItsOwnVerdict) {
  std::vector<Claim> claims;
  while (claims.size() < kEquationsMax) {
    claims.push_back(sign_honestly(draw()));
    claims.back().message[0] ^= claims.size() % 3 == 0 ? 1 : 0;
    std::ranges::shuffle(claims, random_);
    ASSERT_EQ(table_verdicts(evaluate_, width_, claims), library_verdicts(claims));
  }
}

TEST_P(AKnownKey, ConfirmsNothingWithOneBitTurned) {
  const auto [key, message, signature] = sign_honestly(draw());
  const auto turned = [](auto bytes, std::size_t bit) { return bytes[bit / 8] ^= 1 << bit % 8, bytes; };
  for (std::size_t bit = 0; bit < 512; ++bit)
    EXPECT_FALSE(confirms({key, message, turned(signature, bit)})) << bit;
  for (std::size_t bit = 0; bit < 256; ++bit)
    EXPECT_FALSE(confirms({key, turned(message, bit), signature})) << bit;
}

TEST_P(AKnownKey, RefusesAnSToWhichTheOrderWasAdded) {
  Claim claim = sign_honestly(draw());
  for (int times = 0; times < 14; ++times) {
    add_order_to_s(claim.signature);
    EXPECT_FALSE(confirms(claim));
  }
}

TEST_P(AKnownKey, RefusesTheNegativeOfR) {
  const Encoded secret = draw(), nonce = draw();
  Encoded r = times_base(nonce);
  r.back() ^= 0x80;
  EXPECT_FALSE(confirms(sign(secret, times_base(secret), nonce, r, draw())));
}

// With a part of small order in the key, one such signature in eight fits. With a nonce of 0, R has nothing
// else.
TEST_P(AKnownKey, AgreesWithTheLibraryOnPointsOutsideTheGroup) {
  std::size_t accepted = 0;
  for (unsigned torsion = 0; torsion < 64; ++torsion) {
    const Encoded secret = draw(), key = with_torsion(times_base(secret), torsion / 8);
    std::vector<Claim> claims;
    for (int trial = 0; trial < 40; ++trial) {
      const Encoded nonce = trial % 2 == 0 ? draw() : Encoded{};
      claims.push_back(sign(secret, key, nonce, with_torsion(times_base(nonce), torsion % 8), draw()));
    }
    const Verdicts verdicts = library_verdicts(claims);
    ASSERT_EQ(table_verdicts(evaluate_, width_, claims), verdicts) << torsion;
    accepted += verdicts.count();
  }
  EXPECT_GT(accepted, 100U);
}

// No signer can steer the hash to these, so they are given as equations.
TEST_P(AKnownKey, MultipliesByScalarsWithLongRunsOfEqualBits) {
  const Encoded secret = draw();
  const KeyComb comb{std::bit_cast<Words>(times_base(secret))};
  const WideKeyComb wide{std::bit_cast<Words>(times_base(secret))};
  std::vector<Encoded> scalars;
  Encoded ones{};
  for (unsigned bit = 0; bit < 253; ++bit) {
    scalars.push_back(ones);
    ones[bit / 8] |= scalars.emplace_back()[bit / 8] = 1 << bit % 8;
  }
  for (const Encoded& edge : scalars) {
    for (const auto& [s, k] : {std::pair{edge, draw()}, {draw(), edge}}) {
      Encoded sum;
      crypto_core_ed25519_scalar_mul(sum.data(), k.data(), secret.data());
      crypto_core_ed25519_scalar_add(sum.data(), sum.data(), s.data());
      const std::array equation{Equation{&comb, std::bit_cast<Words>(s), std::bit_cast<Words>(k),
                                         std::bit_cast<Words>(times_base(sum)), if_wide(wide)}};
      ASSERT_TRUE(evaluate_(equation)[0]);
    }
  }
}

// Points with y < 19 have a second encoding, with y + p.
TEST_P(AKnownKey, TakesOnlyTheCanonicalEncodingOfR) {
  int points = 0;
  for (std::uint8_t y = 2; y < 19; ++y) {
    Encoded point{y};
    if (crypto_core_ed25519_add(point.data(), point.data(), kNeutral.data()) != 0) continue;
    ++points;
    const KeyComb comb{Words{y}};
    const WideKeyComb wide{Words{y}};
    const Words beyond{UINT64_MAX - 18 + y, UINT64_MAX, UINT64_MAX, UINT64_MAX / 2};
    EXPECT_EQ(evaluate_(std::array{Equation{&comb, {}, {1}, {y}, if_wide(wide)},
                                   Equation{&comb, {}, {1}, beyond, if_wide(wide)}}),
              0b01);
  }
  EXPECT_GT(points, 0);
}

TEST_F(Verifying, TakesAnSJustBelowTheOrderAndNotTheOrder) {
  const KnownKey key{times_base(draw())};
  Signature signature{};
  add_order_to_s(signature);
  EXPECT_FALSE(key.equation({}, signature));
  --signature[32];
  EXPECT_TRUE(key.equation({}, signature));
}

TEST_F(Verifying, NeverComesToKnowAKeyWithWhichAnybodyCouldSign) {
  std::vector<Key> weak_keys;
  for (unsigned eighths = 0; eighths < 8; ++eighths) weak_keys.push_back(with_torsion(kNeutral, eighths));
  for (const std::uint64_t top : {UINT64_MAX / 2, UINT64_MAX}) {
    for (const std::uint64_t low : {UINT64_MAX - 19, UINT64_MAX - 18, UINT64_MAX - 17})  // p - 1 to p + 1
      weak_keys.push_back(std::bit_cast<Key>(Words{low, UINT64_MAX, UINT64_MAX, top}));
  }
  for (const Key& weak : weak_keys) {
    for (int trial = 0; trial < 40; ++trial) {
      const Encoded nonce = draw();
      EXPECT_FALSE(verify(sign({}, weak, nonce, times_base(nonce), draw())));
    }
  }
}

TEST_F(Verifying, JudgesManyClaimsOfKnownNewAndFalseKeysInAnyOrder) {
  const std::array secrets{draw(), draw(), draw()};
  std::vector<Claim> claims;
  for (std::size_t index = 0; index < 300; ++index) {
    Claim& claim = claims.emplace_back(sign_honestly(index % 5 == 0 ? draw() : secrets[index / 4 % 3]));
    if (index % 7 == 0) claim.message[0] ^= 1;
    if (index % 11 == 0) claim.key = draw();
    if (index % 13 == 0) add_order_to_s(claim.signature);
  }
  for (const std::size_t step : {1, 37}) {
    Verifier verifier{claims};
    for (std::size_t count = 0, index = 0; count < claims.size(); index = ++count * step % claims.size())
      ASSERT_EQ(verifier.is_valid(index), index % 7 != 0 && index % 11 != 0 && index % 13 != 0) << index;
  }
}

TEST_F(Verifying, KeepsKeysApartWhenThereAreMoreThanItCanKnow) {
  std::vector<Encoded> secrets(3'000);
  for (Encoded& secret : secrets) secret = draw();
  for (int round = 0; round < 2; ++round) {
    for (std::size_t index = 1; index < secrets.size(); ++index) {
      Claim claim = sign_honestly(secrets[index]);
      ASSERT_TRUE(verify(claim));
      claim.key = times_base(secrets[index - 1]);
      ASSERT_FALSE(verify(claim));
    }
  }
}

TEST_F(Verifying, KeepsTheVerdictsOfBusyAndQuietKeysApart) {
  const Encoded busy = draw();
  const Claim again = sign_honestly(busy);
  for (int count = 0; count < 2'000; ++count) ASSERT_TRUE(verify(again));
  const std::array quiet{draw(), draw()};
  std::vector<Claim> claims;
  for (std::size_t index = 0; index < 300; ++index) {
    claims.push_back(sign_honestly(random_() % 3 == 0 ? quiet[index % 2] : busy));
    claims.back().message[0] ^= index % 7 == 0 ? 1 : 0;
  }
  Verifier verifier{claims};
  for (std::size_t index = 0; index < claims.size(); ++index)
    ASSERT_EQ(verifier.is_valid(index), index % 7 != 0) << index;
}

TEST_F(Verifying, GivesTheWideTablesToKeysThatAreBusyNow) {
  KnownKeys known;
  std::vector<Key> keys(KnownKeys::kWideKeysMax + 1);
  for (Key& key : keys) known.learn(key = times_base(draw()));
  for (const Key& key : keys) {
    EXPECT_FALSE(known.use(key, 1)->is_wide());
    EXPECT_EQ(known.use(key, 1'000)->is_wide(), key != keys.back());
  }
  for (int round = 0; round < 1'000; ++round) known.use(keys.back(), 1'000);
  EXPECT_TRUE(known.use(keys.back(), 1)->is_wide());
  EXPECT_FALSE(known.use(keys.front(), 1)->is_wide());
}

TEST(Field, GivesTheLeastResidueAroundTheModulus) {
  constexpr std::uint64_t kOnes = UINT64_MAX;
  const Words words{kOnes - 19, kOnes, kOnes, kOnes / 2};
  const Field<OneLane> largest{words};
  EXPECT_EQ(largest.words(), words);
  for (std::uint64_t above = 0; above < 40; ++above) EXPECT_EQ((largest + (above + 1)).words(), Words{above});
  const Field<OneLane> heavy = largest + largest + largest - 0;  // every limb at its limit
  EXPECT_EQ((heavy * heavy).words(), Words{9});
  EXPECT_EQ(heavy.squared().words(), Words{9});
}

}  // namespace
}  // namespace tallyrun::ed25519
