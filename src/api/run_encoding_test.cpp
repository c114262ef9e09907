#include "api/run_encoding.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "rpc/certificates.h"
#include "rpc/convert.h"
#include "tallyrun/v1/audit.pb.h"
#include "tallyrun/v1/delivery.pb.h"
#include "tallyrun/v1/submission.pb.h"

namespace tallyrun::api {
namespace {

// Of every width that a varint can have.
std::uint64_t any_number(Random& random) { return random.next() >> random.below(64); }

custody::Run run_with(const std::vector<std::size_t>& payload_sizes, Random& random) {
  auto block = std::make_shared<ledger::Block>();
  block->header = {.origin = member_at(any_number(random)),
                   .incarnation = any_number(random),
                   .stamp = {ledger::wall_time(any_number(random))}};
  for (const std::size_t size : payload_sizes) {
    const auto filler = static_cast<std::uint8_t>(random.next());
    block->batches.push_back({static_cast<ledger::ProducerId>(any_number(random)),
                              any_number(random),
                              {filler},
                              Slice::adopt(Bytes(size, filler))});
  }
  return {block, block->batches, any_number(random), {static_cast<std::uint8_t>(random.next())}};
}

v1::Run as_generated_code_has_it(const custody::Run& run) {
  v1::Run message;
  message.set_origin(index_of(run.block->header.origin));
  message.set_time_ms(ledger::milliseconds_of(run.block->header.stamp.time));
  message.set_incarnation(run.block->header.incarnation);
  message.set_first_sequence(run.first_sequence);
  message.set_hash(run.hash.data(), run.hash.size());
  for (const ledger::Batch& batch : run.batches) *message.add_batches() = rpc::to_message(batch);
  return message;
}

template <typename Message>
Message parse(const Encoded& encoded) {
  std::string bytes;
  for (const Slice& piece : encoded.pieces) bytes += as_text(piece.view());
  Message message;
  EXPECT_TRUE(message.ParseFromString(bytes));
  return message;
}

TEST(RunEncoding, AgreesWithTheGeneratedCode) {
  Random random{1};
  for (int round = 0; round < 200; ++round) {
    std::vector<custody::Run> runs;
    v1::SubscribeResponse expected;
    for (std::uint64_t count = 1 + random.below(3); count > 0; --count) {
      std::vector<std::size_t> sizes(1 + random.below(4));
      for (std::size_t& size : sizes) size = 1 + random.below(std::size_t{1} << random.below(18));
      *expected.add_runs() = as_generated_code_has_it(runs.emplace_back(run_with(sizes, random)));
    }
    ASSERT_EQ(parse<v1::SubscribeResponse>(encode_subscribe_response({runs})).SerializeAsString(),
              expected.SerializeAsString());
    ASSERT_EQ(parse<v1::Run>(encode_run(runs[0])).SerializeAsString(), expected.runs(0).SerializeAsString());
  }
}

// One buffer for all would take up to three times their size while it grows.
TEST(RunEncoding, CopiesManySmallPayloadsInPieces) {
  Random random{3};
  const custody::Run run = run_with(std::vector<std::size_t>(ledger::kBlockBatchesMax, 900), random);
  const Encoded encoded = encode_run(run);
  for (const Slice& piece : encoded.pieces) EXPECT_LT(piece.size(), 1U << 20);
  EXPECT_EQ(encoded.bytes_kept, encoded.size());
  EXPECT_TRUE(parse<v1::Run>(encoded).SerializeAsString() ==
              as_generated_code_has_it(run).SerializeAsString());
}

TEST(RunEncoding, SharesALargePayloadAndKeepsItAlive) {
  Random random{2};
  std::optional<custody::Run> run = run_with({1 << 20}, random);
  const std::uint8_t* const payload = run->batches[0].payload.data();
  const std::string expected{as_text(run->batches[0].payload.view())};
  const Encoded encoded = encode_run(*run);
  run.reset();

  EXPECT_EQ(encoded.pieces.back().data(), payload);
  EXPECT_TRUE(parse<v1::Run>(encoded).batches(0).payload() == expected);
}

TEST(EncodedBlocks, AreNotCopiedIfTheyAreLarge) {
  const std::vector blocks{Slice::adopt(Bytes(10, 'a')), Slice::adopt(Bytes(2 << 20, 'b'))};
  v1::Blocks message;
  message.set_network("network");
  const Encoded encoded = encode_with_blocks(message, v1::Blocks::kBlocksFieldNumber, blocks);
  EXPECT_EQ(std::ranges::count(encoded.pieces, blocks[1].data(), &Slice::data), 1);
  EXPECT_EQ(encoded.bytes_kept, encoded.size());

  std::string whole;
  for (const Slice& piece : encoded.pieces) whole += as_text(piece.view());
  for (const Slice& block : blocks) message.add_blocks(block.data(), block.size());
  v1::Blocks parsed;
  ASSERT_TRUE(parsed.ParseFromString(whole));
  EXPECT_TRUE(parsed.SerializeAsString() == message.SerializeAsString());
}

TEST(EncodedProof, IsWhatTheGeneratedCodeWritesButNoCopy) {
  const quorum::CertifiedReceipt certified{
      .receipt = {.sequence = 7},
      .proof = {{Bytes(10, 'a'), {1}}, {Bytes(1 << 20, 'b'), {2}}, {Bytes(99, 'c'), {3}}}};
  v1::AwaitResponse expected;
  *expected.mutable_certified() = rpc::to_message(certified);
  EXPECT_TRUE(parse<v1::CertifiedReceipt>(encode_certified(certified)).SerializeAsString() ==
              expected.certified().SerializeAsString());

  quorum::CertifiedReceipt given = certified;
  const std::uint8_t* const large = given.proof[1].bytes.data();
  const Encoded encoded = encode_certified(std::move(given), v1::AwaitResponse::kCertifiedFieldNumber);
  EXPECT_TRUE(parse<v1::AwaitResponse>(encoded).SerializeAsString() == expected.SerializeAsString());
  EXPECT_EQ(std::ranges::count(encoded.pieces, large, &Slice::data), 1);
  EXPECT_GE(encoded.bytes_kept, encoded.size());
}

}  // namespace
}  // namespace tallyrun::api
