#include "ledger/block.h"

#include <gtest/gtest.h>

#include "ledger/checkpoint.h"
#include "ledger/cursor.h"
#include "ledger/hex.h"
#include "ledger/outline.h"

namespace tallyrun::ledger {
namespace {

const Author kAuthor{{1}, MemberId{59}, 3};
const SigningKey kKey{Seed{2}};
const std::vector<PublicKey> kKeys{SigningKey{Seed{3}}.public_key(), kKey.public_key()};

HashedBatch batch_of(std::string payload) {
  return sign_batch(kAuthor.network, kAuthor.origin, {ProducerId{4}, 5, {}, Slice::adopt(std::move(payload))},
                    kKey);
}

HashedBlock block_after(const Tip& tip) {
  return seal_block(kAuthor, tip, std::array{batch_of("pay"), batch_of(""), batch_of("load")}, kKey);
}

// Clients in other languages must arrive at the same bytes. The figures are from Python's hashlib.
TEST(Batch, HasTheDocumentedDigest) {
  EXPECT_EQ(to_hex(batch_of("pay").digest),
            "d37e8d391c8975e1f9f08bcde34b2e4512524e0c3884d5f04139d559ece164bf");
  EXPECT_EQ(to_hex(batch_of(std::string(100'000, 'x')).digest),
            "65bd872f2fc9919639adcdb2d4032479be3f6e2abb98591cb8110c34e6386bee");
}

TEST(Block, ArrivesAsItWasSealedWithoutCopyingPayloads) {
  const HashedBlock sealed = block_after({});
  const HashedBlock arrived = hash_block(kAuthor.network, parse_block(sealed.bytes).value());
  EXPECT_EQ(arrived.hash, sealed.hash);
  EXPECT_EQ(arrived.receipt(2), (Receipt{kAuthor.origin, 3, 3, batch_of("load").digest}));
  EXPECT_TRUE(arrived.header.follows({}));
  EXPECT_TRUE(arrived.signed_by(kKeys));
  EXPECT_EQ(arrived.batches[2].payload.data(), sealed.bytes.data() + sealed.bytes.size() - 64 - 4);
}

TEST(Block, ChangesItsHashWithAnyBitEvenOfItsSignature) {
  const HashedBlock sealed = block_after({});
  for (std::size_t bit = 0; bit < 8 * sealed.bytes.size(); ++bit) {
    Bytes bytes{sealed.bytes.view().begin(), sealed.bytes.view().end()};
    bytes[bit / 8] ^= 1U << bit % 8;
    const absl::StatusOr<Block> parsed = parse_block(Slice::adopt(std::move(bytes)));
    if (!parsed.ok()) continue;
    const HashedBlock altered = hash_block(kAuthor.network, *parsed);
    ASSERT_NE(altered.hash, sealed.hash) << bit;
    ASSERT_FALSE(altered.signed_by(std::span{kKeys}.last(1))) << bit;
  }
}

TEST(Block, ThatForgetsNumbersSaysSoAlsoInItsOutline) {
  const HashedBlock sealed = seal_block(kAuthor, {}, std::array{batch_of("pay")}, kKey, {}, {}, {}, 200);
  EXPECT_EQ(parse_block(sealed.bytes).value().header.runs_kept, 200);
  EXPECT_EQ(parse_outline(kAuthor.network, outline_of(sealed)).value().hash, sealed.hash);
}

TEST(Block, IsNotValidInAnotherNetwork) { EXPECT_FALSE(hash_block({9}, block_after({})).signed_by(kKeys)); }

TEST(Block, WithoutBatchesKeepsTheSequenceAndTheMark) {
  const Tip before = block_after({}).tip_after({});
  const Tip after = seal_block(kAuthor, before, {}, kKey).tip_after(before);
  EXPECT_EQ(Reach::at(after), Reach::at(before));
  EXPECT_EQ(after.height, 2);
}

TEST(Block, StaysWithinItsOverhead) {
  EXPECT_LE(seal_block(kAuthor, {.height = 1 << 20, .next_sequence = 1 << 27}, {}, kKey).bytes.size(), 145);
  const Author largest{{}, MemberId{UINT16_MAX}, UINT64_MAX};
  EXPECT_LE(
      seal_block(largest, {.height = INT64_MAX - 1, .next_sequence = INT64_MAX}, {}, kKey).bytes.size() + 4,
      kBlockOverheadMax);
}

TEST(Block, IsMalformedWithMoreBatchesThanANodeCanAffordToParse) {
  const auto parses_with = [](std::size_t batches) {
    Bytes body;
    Writer writer{body};
    writer.varints({0, 0, 1, 1, batches});
    // All else is zero: two digests and a roster's version, empty batches, and a signature.
    writer.bytes(Bytes(2 * sizeof(Digest) + 1 + batches * encoded_size({}) + sizeof(Signature)));
    Bytes block;
    Writer{block}.fixed(static_cast<std::uint32_t>(sizeof(std::uint32_t) + body.size()));
    Writer{block}.bytes(body);
    return parse_block(Slice::adopt(std::move(block))).ok();
  };
  EXPECT_TRUE(parses_with(kBlockBatchesMax));
  EXPECT_FALSE(parses_with(kBlockBatchesMax + 1));
}

TEST(Seal, ProvesItsHeightWithoutTheBlock) {
  Bytes bytes;
  Writer writer{bytes};
  write_seal(writer, block_after({}).seal());
  Reader reader{bytes};
  Seal seal = read_seal(reader);
  EXPECT_TRUE(seal.signed_by(kAuthor.network, kKeys));
  seal.height += 1;
  EXPECT_FALSE(seal.signed_by(kAuthor.network, kKeys));
}

TEST(Block, CoversItsEpochProofWithItsHash) {
  const HashedBlock block = seal_block(kAuthor, {}, {}, kKey, {}, Bytes(3000, 1));
  EXPECT_EQ(parse_block(block.bytes).value().epoch_proof.size(), 3000);
  EXPECT_EQ(parse_outline(kAuthor.network, outline_of(block)).value_or(OutlinedBlock{}).hash, block.hash);
  EXPECT_NE(seal_block(kAuthor, {}, {}, kKey, {}, Bytes(3000, 2)).hash, block.hash);
}

TEST(Checkpoint, IsRefusedBeyondWhatMembersCanTellEachOther) {
  for (const auto field : {&Tip::offset, &Tip::height, &Tip::next_sequence}) {
    Checkpoint checkpoint{kAuthor.origin, block_after({}).tip_after({})};
    checkpoint.tip.*field = kOffsetMax;
    EXPECT_TRUE(parse_checkpoint(encode(checkpoint)).ok());
    ++(checkpoint.tip.*field);
    EXPECT_FALSE(parse_checkpoint(encode(checkpoint)).ok());
  }
}

TEST(Cursor, IsRefusedWhenCutShortRatherThanReadAsAnEarlierOne) {
  const Cursor cursor{{{MemberId{1}, {7, {99}}}, {MemberId{900}, {1'000'000, {98}}}}};
  const Bytes bytes = encode(cursor);
  EXPECT_EQ(parse_cursor(bytes).value(), cursor);
  for (std::size_t size = 1; size < bytes.size(); ++size)
    EXPECT_FALSE(parse_cursor({bytes.data(), size}).ok());
}

}  // namespace
}  // namespace tallyrun::ledger
