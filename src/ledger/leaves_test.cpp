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
      ASSERT_EQ(hash_leaves(std::array{Batch{.payload = {nullptr, payload}}}), expected)
          << whole << " leaves and " << rest << " bytes";
    }
  }
}

TEST(Leaves, OfManyBatchesGiveEachItsOwnDigest) {
  Random random{2};
  std::vector<Batch> batches;
  std::vector<Digest> expected;
  while (batches.size() < 300) {
    Bytes payload(batches.size() % 10 == 9 ? random.next() % (3 * kLeafBytes) : batches.size() * 37 % 131);
    for (std::uint8_t& byte : payload) byte = static_cast<std::uint8_t>(random.next());
    batches.push_back({.producer_sequence = batches.size(), .payload = Slice::adopt(std::move(payload))});
    expected.push_back(batch_digest({}, member_at(1), batches.back()));
    ASSERT_EQ(batch_digests({}, member_at(1), batches), expected);
  }
}

}  // namespace
}  // namespace tallyrun::ledger
