// Syncs in haste: the manifest carries the blocks, or only one of its copies is synced at once.
#include <gmock/gmock.h>

#include "base/random.h"
#include "store/test_streams.h"

namespace tallyrun::store {
namespace {

using testing::IsEmpty;

// Than segments.
constexpr std::array kOthers{"manifest.0", "manifest.1", "manifest.2", "carried.0", "carried.1"};

struct Case {
  MemberId origin{};
  Duration sync_time{};
};

class InHaste : public ArchiveFixture, public testing::WithParamInterface<Case> {
 protected:
  void SetUp() override { begin_anew(); }
  void begin_anew() {
    archive.reset();
    disk.wipe();
    disk.set_sync_time(GetParam().sync_time);
    stream.rewind(0);
    reopen();
  }
  absl::Status save_in_haste(std::size_t payload_bytes = 100) {
    TALLYRUN_TRY(archive->append(stream.grow(2, payload_bytes)));
    return archive->sync(store, Haste::kQuick);
  }
  void rest() {
    for (int second = 0; second < 2; ++second) ASSERT_OK(archive->settle(store));
  }
  void damage(const MemoryFileSystem::Listing& file, std::uint64_t way) {
    const std::uint64_t position = random.below(file.size + 1);
    if (way % 3 == 0) disk.flip_bit(file.path, 8 * position);
    if (way % 3 == 1) disk.truncate_file(file.path, position);
    if (way % 3 == 2) disk.lose_file(file.path);
  }
  void lose_segments() {
    for (const auto& segment : segments(directory)) disk.lose_file(segment.path);
  }
  void lose_manifest(int copy) { disk.lose_file(directory + "/manifest." + std::to_string(copy)); }

  TestStream stream{GetParam().origin};
  const Store store = stream.origin == kSelf ? Store::kOrigin : Store::kReplicas;
  const std::string directory = store == Store::kOrigin ? "origin" : "replicas";
  Random random{1};
};

TEST_P(InHaste, ATearIsNeverTakenForDamageWhereverPowerFails) {
  for (std::uint64_t trial = 0; trial < 1200; ++trial) {
    begin_anew();
    disk.die_after(trial % 60);
    std::uint64_t confirmed = 0;
    while (save_in_haste(random.below(1500)).ok()) ++confirmed;
    archive.reset();
    disk.lose_power();
    reopen();
    scrub_both(*archive, SIZE_MAX);
    ASSERT_THAT(archive->damage(), IsEmpty()) << trial;
    ASSERT_GE(archive->extent(stream.origin).end.height, confirmed) << trial;
    stream.rewind(archive->extent(stream.origin).end.height);
    expect_whole(stream);
  }
}

TEST_P(InHaste, DamageIsNeverTakenForATearWhereverPowerFailsAndAgainInTheNextStart) {
  for (std::uint64_t trial = 0; trial < 3600; ++trial) {
    begin_anew();
    disk.die_after(trial % 60);
    std::uint64_t confirmed = 0;
    while (save_in_haste(random.below(1500)).ok()) ++confirmed;
    archive.reset();
    disk.lose_power();
    std::vector<MemoryFileSystem::Listing> files = disk.files();
    std::erase_if(files, [&](const auto& file) { return !file.path.starts_with(directory); });
    damage(files[random.below(files.size())], trial / 60);
    disk.die_after(random.below(40));
    Archive::open(disk, settings).IgnoreError();
    disk.lose_power();
    reopen();
    const ledger::Tip end = archive->extent(stream.origin).end;
    ASSERT_GE(end.height, confirmed) << trial;
    ASSERT_EQ(end, stream.tips[end.height]) << trial;
  }
}

TEST_P(InHaste, TheLastBlockIsMissedThoughACopyOfTheManifestIsLostToo) {
  for (int trial = 0; trial < 18; ++trial) {
    begin_anew();
    for (int saves = 0; saves <= trial % 3; ++saves) ASSERT_OK(save_in_haste());
    const bool loses_power = trial >= 9;
    if (loses_power) rest();
    archive.reset();
    if (loses_power) disk.lose_power(MemoryFileSystem::Loss::kAllUnsynced);
    lose_segments();
    lose_manifest(trial / 3 % 3);
    reopen();
    EXPECT_EQ(archive->extent(stream.origin).end, stream.tips.back()) << trial;
  }
}

TEST_P(InHaste, TheLastBlockIsMissedThoughPowerFailsAnywhereAndAnyOtherFileIsLostToo) {
  for (std::uint64_t trial = 0; trial < 3000; ++trial) {
    begin_anew();
    ASSERT_OK(save_in_haste());
    if (trial % 7 == 0) disk.set_capacity(disk.used_bytes() + 20'000);  // too little for a carried file
    disk.die_after(trial / 5 % 60);
    std::uint64_t confirmed = 1;
    while (save_in_haste(random.below(300)).ok()) ++confirmed;
    archive.reset();
    trial < 300 ? disk.lose_power(MemoryFileSystem::Loss::kAllUnsynced) : disk.lose_power();
    disk.set_capacity(1 << 30);
    lose_segments();
    disk.remove(directory + "/" + kOthers[trial % 5]).IgnoreError();
    reopen();
    const ledger::Tip end = archive->extent(stream.origin).end;
    ASSERT_GE(end.height, confirmed) << trial;
    ASSERT_EQ(end, stream.tips[end.height]) << trial;
  }
}

// A simulated disk runs in turn what a real one runs side by side, and may tear all at once.
TEST_P(InHaste, TheLastBlockIsMissedThoughTheNextSaveTearsAllThatItSyncsFirst) {
  for (const char* other : kOthers) {
    begin_anew();
    for (int saves = 0; saves < 4; ++saves) ASSERT_OK(save_in_haste());
    const auto confirmed = disk.snapshot();
    std::set<std::string> torn;
    const std::uint64_t syncs = disk.syncs_in_a_row();
    disk.before_each_sync([&](const std::string& path) {
      if (disk.syncs_in_a_row() == syncs) torn.insert(path);
    });
    ASSERT_OK(save_in_haste());
    disk.before_each_sync(nullptr);
    archive.reset();
    disk.restore(*confirmed);
    for (const std::string& path : torn) disk.truncate_file(path, 1);
    lose_segments();
    disk.remove(directory + "/" + other).IgnoreError();
    reopen();
    EXPECT_EQ(archive->extent(stream.origin).end, stream.tips[4]) << other;
  }
}

// As a release leaves them that does not know these files.
TEST_P(InHaste, CarriedFilesBringBackNoBlockThatWasCutOffOrThatAnotherStoreHad) {
  for (const bool begins_anew : {false, true}) {
    begin_anew();
    for (int saves = 0; saves < 2; ++saves) ASSERT_OK(save_in_haste());
    const auto before = contents();
    ASSERT_OK(archive->cut(stream.origin, stream.tips[0]));
    if (begins_anew) begin_anew();
    archive.reset();
    for (const auto& [path, bytes] : before) {
      if (path.find("carried") == path.npos) continue;
      ASSERT_OK(disk.open(path, Access::kWrite).value()->write(0, bytes));
    }
    reopen();
    EXPECT_EQ(archive->extent(stream.origin).end.height, 0) << begins_anew;
  }
}

// In the first start the segments can be read, but it dies. In the second they cannot.
TEST_P(InHaste, NoStartGoesOnWithoutTheLastBlockWhileTheOnlyCopyThatTellsOfItIsAway) {
  for (std::uint64_t trial = 0; trial < 153; ++trial) {
    begin_anew();
    ASSERT_OK(save_in_haste());
    archive.reset();
    disk.lose_power(MemoryFileSystem::Loss::kAllUnsynced);
    const std::string copy = directory + "/manifest." + std::to_string(trial % 3);
    const bool is_lost = trial >= 150;
    if (is_lost) disk.lose_file(copy);
    for (const bool refuses_segments : {false, true}) {
      disk.set_trouble([&](MemoryFileSystem::Attempt attempt, const std::string& path) {
        const bool is_refused = path == copy || (refuses_segments && path.ends_with(".segment"));
        return is_refused && attempt == MemoryFileSystem::Attempt::kRead ? absl::UnavailableError(path)
                                                                         : absl::OkStatus();
      });
      if (!refuses_segments) disk.die_after(is_lost ? 0 : trial / 3);
      Archive::open(disk, settings).IgnoreError();
      disk.revive();
    }
    disk.set_trouble({});
    reopen();
    ASSERT_EQ(archive->extent(stream.origin).end, stream.tips.back()) << trial;
  }
}

TEST_P(InHaste, ASyncWithoutHasteLeavesATrimInTwoCopies) {
  for (int copy = 0; copy < 3; ++copy) {
    begin_anew();
    ASSERT_OK(save_in_haste());
    archive->trim(stream.origin, stream.tips[1]);
    ASSERT_OK(save_in_haste());
    ASSERT_OK(archive->sync(store));
    lose_manifest(copy);
    lose_power();
    EXPECT_EQ(archive->extent(stream.origin).begin, stream.tips[1]);
  }
}

TEST_P(InHaste, NoFileKeepsAnErasedPayload) {
  for (int saves = 0; saves < 4; ++saves) ASSERT_OK(save_in_haste(1000));
  reopen();
  for (int saves = 0; saves < 4; ++saves) ASSERT_OK(save_in_haste(1000));
  ASSERT_OK(archive->reset(stream.origin, stream.tips.back()));
  ASSERT_OK(sync_and_tidy(*archive, store));
  for (const auto& [path, bytes] : contents()) {
    for (const ledger::HashedBlock& block : stream.blocks)
      EXPECT_EQ(as_text(bytes).find(as_text(block.batches[1].payload.view())), std::string::npos) << path;
  }
}

TEST_P(InHaste, ARecordOutlivesAPowerLossAnywhereAndOnceAtRestAlsoDamage) {
  for (std::uint64_t trial = 0; trial < 600; ++trial) {
    begin_anew();
    std::uint8_t confirmed = 1;
    ASSERT_OK(archive->put("state", Bytes(2000, confirmed), store, Haste::kQuick));
    disk.die_after(trial % 12);
    while (archive->put("state", Bytes(2000, confirmed + 1), store, Haste::kQuick).ok()) ++confirmed;
    archive.reset();
    disk.lose_power();
    reopen();
    ASSERT_GE(archive->get("state", store).value().at(0), confirmed) << trial;

    ASSERT_OK(archive->put("state", Bytes(2000, 99), store, Haste::kQuick));
    rest();
    disk.lose_file(directory + "/record-state." + std::to_string(trial / 12 % 2));
    lose_power();
    ASSERT_EQ(archive->get("state", store).value(), Bytes(2000, 99)) << trial;
  }
}

INSTANTIATE_TEST_SUITE_P(Of, InHaste,
                         testing::Values(Case{kSelf, 0ms}, Case{kSelf, 10ms}, Case{kPeer, 0ms},
                                         Case{kPeer, 10ms}));

class SyncsInARow : public ArchiveFixture {
 protected:
  std::uint64_t of_a_save(TestStream& stream, std::size_t payload_bytes) {
    EXPECT_TRUE(archive->append(stream.grow(1, payload_bytes)).ok());
    const std::uint64_t before = disk.syncs_in_a_row();
    EXPECT_TRUE(archive->sync(archive->store_of(stream.origin), Haste::kQuick).ok());
    return disk.syncs_in_a_row() - before;
  }
};

TEST_F(SyncsInARow, AreOneOnASlowDiskUnlessACopyOfTheBlocksWouldTakeLongerThanAnother) {
  settings.segment_bytes = 64 << 20;
  reopen();
  for (TestStream* stream : {&own, &peer}) {
    disk.set_sync_time(10ms);
    EXPECT_EQ(of_a_save(*stream, 100), 1) << "which begins a segment";
    EXPECT_EQ(of_a_save(*stream, 1'500'000), 1);
    EXPECT_EQ(of_a_save(*stream, 2'500'000), 3);
    disk.set_sync_time(100us);
    EXPECT_EQ(of_a_save(*stream, 100), 3);
  }
}

TEST_F(SyncsInARow, AreOneForARecord) {
  ASSERT_OK(archive->put("state", Bytes{1}));
  const std::uint64_t before = disk.syncs_in_a_row();
  ASSERT_OK(archive->put("state", Bytes{2}, Store::kOrigin, Haste::kQuick));
  EXPECT_EQ(disk.syncs_in_a_row() - before, 1);
}

TEST_F(SyncsInARow, OfARecordOpenItsFilesOnlyOnce) {
  ASSERT_OK(archive->put("state", Bytes{1}));
  ASSERT_OK(archive->put("state", Bytes{2}, Store::kOrigin, Haste::kQuick));
  disk.set_trouble([](auto...) { return absl::UnavailableError("no descriptors"); });
  EXPECT_TRUE(archive->put("state", Bytes{3}, Store::kOrigin, Haste::kQuick).ok());
  disk.set_trouble(nullptr);
}

TEST_F(SyncsInARow, AreTwoWhereTheDiskHasNoRoomToSpareForACopy) {
  disk.set_sync_time(10ms);
  save(own, 1);
  ASSERT_OK(archive->append(own.grow(1, 2000)));
  disk.set_capacity(disk.used_bytes());
  ASSERT_OK(archive->sync(Store::kOrigin, Haste::kQuick));
  disk.set_capacity(1 << 30);
  lose_power();
  expect_whole(own);
}

}  // namespace
}  // namespace tallyrun::store
