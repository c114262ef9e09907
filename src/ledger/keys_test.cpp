#include "ledger/keys.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include "ledger/hex.h"

namespace tallyrun::ledger {
namespace {

TEST(SigningKey, MatchesRfc8032) {
  const SigningKey key{*from_hex<Seed>("9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60")};
  EXPECT_EQ(to_hex(key.public_key()), "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a");
}

TEST(PairSecret, IsSharedByJustThatPairInThatNetwork) {
  const SigningKey a{Seed{1}}, b{Seed{2}}, c{Seed{3}};
  const PairSecret secret = a.pair_secret(b.public_key(), {}).value();
  EXPECT_EQ(b.pair_secret(a.public_key(), {}), secret);
  EXPECT_NE(c.pair_secret(a.public_key(), {}), secret);
  EXPECT_NE(a.pair_secret(b.public_key(), {1}), secret);
  EXPECT_EQ(a.pair_secret(PublicKey{}, {}), std::nullopt);
}

TEST(KeyFile, IsPrivateAndNeverOverwritten) {
  const std::filesystem::path path = testing::TempDir() + "tallyrun-key-" + std::to_string(::getpid());
  const SigningKey key = SigningKey::generate();
  ASSERT_TRUE(write_key_file(path, key).ok());
  EXPECT_FALSE(write_key_file(path, SigningKey::generate()).ok());
  EXPECT_EQ(read_key_file(path)->public_key(), key.public_key());
  EXPECT_EQ(std::filesystem::status(path).permissions(), std::filesystem::perms{0600});
  std::filesystem::remove(path);
}

TEST(Hex, TakesOnlyTheRightNumberOfDigits) {
  using Pair = std::array<std::uint8_t, 2>;
  EXPECT_EQ(from_hex<Pair>("0aFf"), (Pair{10, 255}));
  for (const char* text : {"", "0a", "0aff0", "0agg", "0a f"})
    EXPECT_EQ(from_hex<Pair>(text), std::nullopt) << text;
}

}  // namespace
}  // namespace tallyrun::ledger
