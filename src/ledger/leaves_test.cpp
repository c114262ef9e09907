#include "ledger/leaves.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace tallyrun::ledger {
namespace {

// Every number of lanes in use, with a last leaf that ends on each side of SHA-256's padding.
TEST(Leaves, AreHashedAsOneByOne) {
  Random random{1};
  Bytes bytes(50 * kLeafBytes);
  for (std::uint8_t& byte : bytes) byte = static_cast<std::uint8_t>(random.next());
  for (std::size_t whole = 0; whole < 49; ++whole) {
    for (const std::size_t rest : {0, 1, 55, 56, 63, 64, 65, 4095}) {
      const ByteView payload = ByteView{bytes}.subspan(whole % 7, whole * kLeafBytes + rest);
      std::vector<Digest> expected;
      for (std::size_t at = 0; at < payload.size(); at += kLeafBytes)
        expected.push_back(sha256(payload.subspan(at, std::min(kLeafBytes, payload.size() - at))));
      ASSERT_EQ(hash_leaves(payload), expected) << whole << " leaves and " << rest << " bytes";
    }
  }
}

}  // namespace
}  // namespace tallyrun::ledger
