// A sync adds to the manifest only the streams that have moved.
#include <gmock/gmock.h>

#include "base/random.h"
#include "store/checksum.h"
#include "store/test_streams.h"

namespace tallyrun::store {
namespace {

using testing::IsEmpty;

// So many that the manifest has several pages.
class ManyStreams : public ArchiveFixture {
 protected:
  void SetUp() override {
    settings.segment_bytes = 64 << 10;
    reopen();
    for (std::size_t index = 1; index <= 150; ++index)
      ASSERT_OK(archive->append(streams.emplace_back(TestStream{member_at(index)}).grow(1)));
    ASSERT_OK(archive->sync(Store::kReplicas));
  }
  TestStream& any_stream() { return streams[random.below(streams.size())]; }
  static std::string copy(std::uint64_t number) { return "replicas/manifest." + std::to_string(number); }

  Random random{1};
  std::vector<TestStream> streams;
};

TEST_F(ManyStreams, CostASyncNothingUnlessTheyHaveMoved) {
  constexpr std::uint64_t kSyncs = 300;
  const std::uint64_t before = disk.bytes_written() - archive->usage(Store::kReplicas).used_bytes;
  for (std::uint64_t sync = 0; sync < kSyncs; ++sync) save(any_stream(), 1);
  const std::uint64_t after = disk.bytes_written() - archive->usage(Store::kReplicas).used_bytes;
  EXPECT_LT((after - before) / kSyncs, 1000) << "two whole copies have 26,000 bytes";
}

TEST_F(ManyStreams, KeepTheirTrimsAndEndsWhereverPowerFailsBesideADamagedCopy) {
  for (std::uint64_t trial = 0; trial < 120; ++trial) {
    for (std::uint64_t syncs = random.below(4); syncs > 0; --syncs) save(any_stream(), 1);
    TestStream& stream = any_stream();
    const ledger::Tip begin = stream.tips.back();
    archive->trim(stream.origin, begin);
    save(stream, 1);
    disk.flip_bit(copy(random.below(3)), random.below(100'000));
    ASSERT_OK(archive->append(stream.grow()));
    disk.die_after(trial % 8);
    const bool was_confirmed = archive->sync(Store::kReplicas).ok();
    archive.reset();
    disk.lose_power();
    reopen();
    const Extent extent = archive->extent(stream.origin);
    if (!was_confirmed && extent.end != stream.tips.back()) stream.rewind(stream.blocks.size() - 1);
    ASSERT_EQ(extent.begin, begin);
    expect_whole(stream);
  }
  for (const TestStream& stream : streams) expect_whole(stream);
}

TEST_F(ManyStreams, ReportDamageToABlockThatOnlyAnAmendmentPromises) {
  save(streams[0], 5);
  archive.reset();
  const auto [path, size] = segments("replicas").back();
  disk.flip_bit(path, 8 * (size - 100));
  reopen();
  EXPECT_THAT(archive->opening().replicas.warnings, IsEmpty());
  EXPECT_THAT(archive->damage(), testing::ElementsAre(Damage{streams[0].origin, streams[0].range(6, 6)}));
}

TEST_F(ManyStreams, GetBackCopiesOfTheManifestThatAreLostMeanwhile) {
  save(streams[0], 5);
  for (const std::uint64_t number : {0, 1, 2}) disk.lose_file(copy(number));
  save(streams[0], 250);
  lose_power();
  for (const TestStream& stream : streams) expect_whole(stream);
}

TEST(Checksums, OfTwoPartsCombine) {
  const Bytes first{1, 2, 3};
  for (const std::size_t size : {0, 1, 7, 4096, 100'003}) {
    const Bytes second(size, 5);
    EXPECT_EQ(combine_checksums(checksum(first), checksum(second), size), checksum(second, checksum(first)));
  }
}

}  // namespace
}  // namespace tallyrun::store
