#include <gmock/gmock.h>

#include "base/codec.h"
#include "store/checksum.h"
#include "store/mirror.h"
#include "store/test_streams.h"

namespace tallyrun::store {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using Archives = ArchiveFixture;

TEST(Checksum, IsCrc32c) {
  EXPECT_EQ(checksum(as_bytes("123456789")), 0xe3069283);
  EXPECT_EQ(checksum(as_bytes("6789"), checksum(as_bytes("12345"))), 0xe3069283);
}

TEST_F(Archives, SayWhenTheyWereFoundEmpty) {
  EXPECT_TRUE(archive->opening().origin.empty);
  lose_power();
  EXPECT_FALSE(archive->opening().origin.empty);
  EXPECT_FALSE(archive->opening().replicas.empty);
}

TEST_F(Archives, KeepWhatWasSyncedThroughAPowerLoss) {
  save(own, 30);
  save(peer, 30);
  ASSERT_OK(archive->append(own.grow()));
  lose_power();
  own.rewind(30);
  expect_whole(own);
  expect_whole(peer);
  EXPECT_THAT(archive->damage(), ElementsAre());
}

TEST_F(Archives, NeverServeTheirOwnStreamBeforeItIsDurable) {
  ASSERT_OK(archive->append(own.grow()));
  EXPECT_TRUE(archive->read_bytes(kSelf, {0, 10})->empty());
  EXPECT_TRUE(archive->read_batches(kSelf, 1, 1000)->empty());
  ASSERT_OK(archive->sync(Store::kOrigin));
  expect_whole(own);
}

TEST_F(Archives, HandOutBytesThatDoNotKeepTheirBlockAlive) {
  archive->set_cache_bytes(1 << 20);
  ASSERT_OK(archive->append(peer.grow()));
  const Slice byte = archive->read_bytes(kPeer, {5, 6}).value();
  EXPECT_NE(byte.data(), archive->read_block(kPeer, 1)->bytes.data() + 5);
}

TEST_F(Archives, KeepNoBlockInMemoryThatIsLargerThanTheirCache) {
  const auto is_in_memory = [&](std::uint64_t height) {
    return archive->read_block(kPeer, height)->bytes.data() ==
           archive->read_block(kPeer, height)->bytes.data();
  };
  archive->set_cache_bytes(100'000);
  ASSERT_OK(archive->append(peer.grow()));
  ASSERT_OK(archive->append(peer.grow(1, 100'000)));
  EXPECT_TRUE(is_in_memory(1));
  EXPECT_FALSE(is_in_memory(2));
}

TEST_F(Archives, RefuseABlockThatDoesNotFollow) {
  own.grow();
  EXPECT_TRUE(absl::IsInvalidArgument(archive->append(own.grow())));
  EXPECT_EQ(archive->extent(kSelf).end, ledger::Tip{});
}

TEST_F(Archives, FindBatchesAndTipsAmongEmptyBlocks) {
  for (const std::size_t batches : {0, 3, 0, 0, 2, 0}) ASSERT_OK(archive->append(peer.grow(batches)));
  EXPECT_EQ(archive->read_batches(kPeer, 3, 0)->at(0).header.height, 2);
  EXPECT_EQ(archive->read_batches(kPeer, 4, 0)->at(0).header.height, 5);
  EXPECT_EQ(archive->read_batches(kPeer, 1, 1 << 20)->size(), 2);
  EXPECT_TRUE(archive->read_batches(kPeer, 6, 0)->empty());
  for (const ledger::Tip& tip : peer.tips) EXPECT_EQ(archive->tip_at(kPeer, tip.offset).value(), tip);
  EXPECT_TRUE(absl::IsNotFound(archive->tip_at(kPeer, 5).status()));
}

TEST_F(Archives, StayBoundedWhileTheyAreTrimmed) {
  for (int round = 0; round < 50; ++round) {
    save(peer, 10);
    archive->trim(kPeer, peer.tips[peer.blocks.size() - 5]);
    EXPECT_LE(archive->usage(Store::kReplicas).used_bytes, 4 * settings.segment_bytes);
  }
  ASSERT_OK(tidy_up(*archive, Store::kReplicas));
  EXPECT_LE(segments("replicas").size(), 4);
  EXPECT_TRUE(absl::IsOutOfRange(archive->read_batches(kPeer, 1, 0).status()));
  expect_whole(peer);
}

TEST_F(Archives, NeverBringBackWhatWasCutOff) {
  save(peer, 20);
  ASSERT_OK(archive->cut(kPeer, peer.tips[12]));
  peer.rewind(12);
  lose_power();
  expect_whole(peer);
  save(peer, 3);
  lose_power();
  expect_whole(peer);
}

TEST_F(Archives, JumpToACheckpointAndBack) {
  save(peer, 2);
  for (int block = 0; block < 10; ++block) peer.grow();
  archive->trim(kPeer, peer.tips.back());
  save(peer, 2);
  lose_power();
  EXPECT_EQ(archive->extent(kPeer).begin, peer.tips[12]);
  expect_whole(peer);

  ASSERT_OK(archive->reset(kPeer, {}));
  peer.rewind(0);
  lose_power();
  expect_whole(peer);
}

TEST_F(Archives, LoseNothingToAFullDiskAndGoOnOnceTrimmed) {
  save(own, 40);
  disk.set_capacity(disk.used_bytes() + 100);
  EXPECT_TRUE(absl::IsResourceExhausted(archive->append(own.grow())));
  own.rewind(40);
  reopen();
  expect_whole(own);
  archive->trim(kSelf, own.tips[30]);
  ASSERT_OK(sync_and_tidy(*archive, Store::kOrigin));
  save(own, 10);
  expect_whole(own);
}

// The more streams, the less room is left in the manifest's files.
TEST_F(Archives, OpenAgainAndAgainOnADiskThatSomethingElseHasFilled) {
  for (std::size_t member = 1; member <= 6; ++member) {
    disk.set_capacity(UINT64_MAX);
    TestStream stream{member_at(member)};
    save(stream, 1);
    reopen();
    const auto image = disk.snapshot();
    disk.set_capacity(disk.used_bytes());
    for (int start = 0; start < 70; ++start) ASSERT_NO_FATAL_FAILURE(reopen()) << member << ' ' << start;
    archive.reset();
    disk.restore(*image);
    reopen();
  }
}

TEST_F(Archives, LeaveTheLastOfADiskToRecords) {
  settings.segment_bytes = 1 << 20;
  reopen();
  disk.set_capacity(disk.used_bytes() + 200'000);
  while (archive->append(own.grow()).ok()) continue;
  EXPECT_TRUE(archive->put("floors", Bytes(10'000, 1)).ok());
}

TEST_F(Archives, EmptyADiskThatTheyHaveFilledEvenIfOverwritingNeedsRoom) {
  disk.copy_on_write();
  disk.set_capacity(50'000);
  while (archive->append(peer.grow(1, 1)).ok()) continue;
  archive->trim(kPeer, archive->extent(kPeer).end);
  ASSERT_OK(sync_and_tidy(*archive, Store::kReplicas));
  EXPECT_LT(disk.used_bytes(), 10'000);
}

TEST_F(Archives, EmptyACopyOnWriteDiskThatSomethingElseHasFilled) {
  save(peer, 30);
  ASSERT_OK(archive->put("floors", as_bytes("old"), Store::kReplicas));
  disk.copy_on_write();
  disk.set_capacity(disk.used_bytes());
  ASSERT_OK(archive->put("floors", as_bytes("new"), Store::kReplicas));
  archive->trim(kPeer, peer.tips.back());
  ASSERT_OK(sync_and_tidy(*archive, Store::kReplicas));
  EXPECT_THAT(segments("replicas"), testing::IsEmpty());
}

TEST_F(Archives, DoSoAlsoIfTheirFilesWereCopiedThere) {
  save(peer, 30);
  archive.reset();
  for (const auto& [path, bytes] : contents()) {
    ASSERT_OK(disk.remove(path));
    ASSERT_OK(disk.open(path, Access::kWrite).value()->write(0, bytes));
  }
  disk.copy_on_write();
  reopen();
  expect_whole(peer);
  disk.set_capacity(disk.used_bytes());
  archive->trim(kPeer, peer.tips.back());
  ASSERT_OK(archive->sync(Store::kReplicas));
}

TEST_F(Archives, TakeNoWritesAfterAFailedSync) {
  save(own, 1);
  ASSERT_OK(archive->append(own.grow()));
  disk.fail_syncs(true);
  EXPECT_TRUE(absl::IsInternal(archive->sync(Store::kOrigin)));
  disk.fail_syncs(false);
  EXPECT_TRUE(absl::IsInternal(archive->sync(Store::kOrigin)));
  EXPECT_TRUE(absl::IsInternal(archive->put("state", {})));
  EXPECT_EQ(archive->extent(kSelf).durable, own.tips[1]);
  save(peer, 1);
}

TEST_F(Archives, DoNotTrustWhatAFailedSyncLeftInMemory) {
  ASSERT_OK(archive->append(own.grow(2, 5000)));
  disk.fail_syncs(true);
  ASSERT_FALSE(archive->sync(Store::kOrigin).ok());
  disk.fail_syncs(false);
  reopen();
  lose_power();
  expect_whole(own);
}

TEST_F(Archives, RefuseADirectoryThatIsLockedOrSomebodyElses) {
  const auto refusal = [&] { return std::string{Archive::open(disk, settings).status().message()}; };
  EXPECT_THAT(refusal(), HasSubstr("locked by a running node"));
  archive.reset();
  settings.owner = {kNetwork, kPeer};
  EXPECT_THAT(refusal(), HasSubstr("of member 0"));
  settings.owner = {{9}, kSelf};
  EXPECT_THAT(refusal(), HasSubstr("in network 0700"));
  settings = {.owner = {kNetwork, kSelf}, .origin_directory = "replicas", .replica_directory = "origin"};
  EXPECT_THAT(refusal(), HasSubstr("replicas is the replica store"));
}

TEST_F(Archives, RefuseANewerFormat) {
  archive.reset();
  Bytes copy{'T', 'A', 'L', 'Y', 200, 0, 0, 0, 99, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0};
  Writer{copy}.fixed(checksum(copy));
  ASSERT_OK(disk.open("origin/manifest.1", Access::kWrite).value()->write(0, copy));
  EXPECT_THAT(std::string{Archive::open(disk, settings).status().message()}, HasSubstr("disk format 200"));
}

TEST_F(Archives, RefuseAnOlderFormatAndChangeNothingOfIt) {
  save(own, 3);
  archive.reset();
  Bytes copy{'T', 'A', 'L', 'Y', kFormatVersionMin - 1, 0, 0, 0, 99, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0};
  Writer{copy}.fixed(checksum(copy));
  for (const std::string name : {"manifest.0", "manifest.1", "manifest.2", "000000000007.segment.spare"})
    ASSERT_OK(disk.open("origin/" + name, Access::kWrite).value()->write(0, copy));
  const auto before = contents();
  EXPECT_THAT(std::string{Archive::open(disk, settings).status().message()}, HasSubstr("the older tallyrun"));
  EXPECT_EQ(contents(), before);
}

// A run that is killed, or whose sync fails, leaves a copy that can be read but is not durable. Once the next
// run overwrote the only durable one first.
TEST(Mirror, OutlivesAnUnfinishedWriteAndThenAPowerLossInTheNext) {
  for (std::uint64_t seed = 0; seed < 2000; ++seed) {
    MemoryFileSystem files{seed};
    ASSERT_OK(files.make_directory("store"));
    ASSERT_OK(files.sync_directory("."));
    const auto run = [&](
                         std::uint8_t value, const std::function<void()>& before_the_write = [] {}) {
      Mirror mirror{files, "store", "record", 2};
      mirror.read().IgnoreError();
      mirror.reserve(2000).IgnoreError();
      before_the_write();
      mirror.write_all(Bytes(2000, value)).IgnoreError();
    };
    run(1);
    run(2, [&] { seed % 2 == 0 ? files.fail_syncs(true) : files.die_after(seed / 2 % 4); });
    files.fail_syncs(false);
    files.revive();
    run(3, [&] { files.die_after(seed / 8 % 4); });
    files.lose_power();
    ASSERT_OK(Mirror(files, "store", "record", 2).read().status()) << seed;
  }
}

TEST_F(Archives, ARecordHoldsTheNumbersOfThousandsOfProducers) {
  const Bytes floors(65 << 20, 7);
  disk.set_capacity(UINT64_MAX);
  ASSERT_OK(archive->put("floors", floors, Store::kReplicas));
  reopen();
  EXPECT_TRUE(archive->get("floors", Store::kReplicas).value_or(Bytes{}) == floors);
}

TEST_F(Archives, KeepRecordsUnderAnyName) {
  const std::string odd = "consumer/../Ü .0%41";
  ASSERT_OK(archive->put(odd, as_bytes("one")));
  ASSERT_OK(archive->put("consumer/b", as_bytes("two")));
  ASSERT_OK(archive->put("state", Bytes(5000, 3)));
  lose_power();
  EXPECT_EQ(as_text(archive->get(odd).value()), "one");
  EXPECT_EQ(archive->get("state").value(), Bytes(5000, 3));
  EXPECT_EQ(as_text(archive->get("consumer/b").value()), "two");
  EXPECT_TRUE(absl::IsNotFound(archive->get("consumer/").status()));
}

}  // namespace
}  // namespace tallyrun::store
