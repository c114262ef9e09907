// A read or an open that fails says nothing about the data.
#include <gmock/gmock.h>

#include "store/refusals.h"
#include "store/test_streams.h"

namespace tallyrun::store {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using Attempt = MemoryFileSystem::Attempt;

class Unreadable : public ArchiveFixture {
 protected:
  // Of the files whose paths have this part.
  void fail(Attempt failing, const std::string& part,
            absl::StatusCode code = absl::StatusCode::kUnavailable) {
    disk.set_trouble([=](Attempt attempt, const std::string& path) {
      return attempt == failing && path.find(part) != path.npos ? absl::Status{code, path} : absl::OkStatus();
    });
  }

  // Lets `spared` calls pass, fails `count`, and is then well again. Returns how many are still to fail.
  std::shared_ptr<const int> fail_after(int spared, int count, absl::StatusCode code) {
    const auto left = std::make_shared<int>(count);
    disk.set_trouble([=](Attempt attempt, const std::string& path) mutable {
      const bool counts = attempt == Attempt::kOpen || code == absl::StatusCode::kUnavailable;
      if (!counts || spared-- > 0 || *left == 0) return absl::OkStatus();
      --*left;
      return absl::Status{code, path};
    });
    return left;
  }

  void heal() { disk.set_trouble({}); }

  void mend_all() {
    for (int round = 0; round < 10; ++round) {
      scrub_both(*archive, SIZE_MAX);
      for (const auto& [origin, range] : archive->unreadable())
        archive->mend(origin, range.begin, (origin == kSelf ? own : peer).slice(range)).IgnoreError();
    }
  }

  std::shared_ptr<const MemoryFileSystem::Image> save_a_little() {
    save(own, 11);
    save(peer, 11);
    EXPECT_TRUE(archive->put("state", as_bytes("old")).ok() && archive->put("state", as_bytes("new")).ok());
    archive.reset();
    return disk.snapshot();
  }

  void expect_all_there() {
    EXPECT_THAT(archive->unreadable(), ElementsAre());
    EXPECT_EQ(as_text(archive->get("state").value_or(Bytes{})), "new");
    expect_whole(own);
    expect_whole(peer);
  }
};

TEST(PosixFileSystem, TellsAFailedReadFromMissingData) {
  const auto memory = posix_file_system().open("/proc/self/mem", Access::kRead);
  ASSERT_OK(memory);
  Bytes byte(1);
  EXPECT_TRUE(absl::IsUnavailable((*memory)->read(0, byte)));  // EIO, since nothing is mapped there
  EXPECT_TRUE(absl::IsNotFound(posix_file_system().open("/proc/self/nothing", Access::kRead).status()));
}

TEST(PosixFileSystem, DoesNotCallAFileSystemFullThatTellsNoSize) {
  EXPECT_GT(posix_file_system().free_bytes("/proc").value_or(0), 1 << 30);
}

TEST_F(Unreadable, ABlockIsReadAgainAndStaysInItsSegmentsTable) {
  save(own, 2);
  fail(Attempt::kRead, ".segment");
  EXPECT_TRUE(absl::IsUnavailable(archive->read_block(kSelf, 2).status()));
  EXPECT_THAT(archive->damage(), ElementsAre());
  EXPECT_THAT(archive->unreadable(), ElementsAre(Damage{kSelf, own.range(2, 2)}));
  save(own, 30);
  heal();
  scrub_both(*archive, 0);
  EXPECT_THAT(archive->unreadable(), ElementsAre());
  reopen();
  expect_whole(own);
}

TEST_F(Unreadable, ABadSectorCountsAsDamageOnlyAfterManyRoundsAndIsNotForgottenEvenThen) {
  save(own, 1);
  fail(Attempt::kRead, ".segment");
  for (int round = 0; round < kRoundsUntilDamage; ++round) scrub_both(*archive, 1000);
  EXPECT_THAT(archive->damage(), ElementsAre());
  scrub_both(*archive, 1000);
  EXPECT_THAT(archive->damage(), ElementsAre(Damage{kSelf, own.range(1, 1)}));
  EXPECT_TRUE(absl::IsDataLoss(archive->read_block(kSelf, 1).status()));
  heal();
  expect_whole(own);
  EXPECT_THAT(archive->damage(), ElementsAre());
}

TEST_F(Unreadable, ADiskThatIsOutOfOrderMakesNoDamageHoweverLongItLasts) {
  save(own, 1);
  const auto expect_no_damage = [&] {
    for (int round = 0; round <= 2 * kRoundsUntilDamage; ++round) scrub_both(*archive, 1000);
    EXPECT_THAT(archive->damage(), ElementsAre());
    EXPECT_TRUE(absl::IsUnavailable(archive->read_block(kSelf, 1).status()));
  };
  fail(Attempt::kRead, "");
  expect_no_damage();

  // The kernel still has the small files, and only a write shows that the disk is away.
  fail(Attempt::kRead, ".segment");
  disk.fail_syncs(true);
  EXPECT_FALSE(archive->put("state", as_bytes("new")).ok());
  expect_no_damage();
}

TEST_F(Unreadable, TheScrubGoesOnBehindABadSector) {
  save(own, 30);
  disk.spoil_sector(segments("origin")[0].path, 0);
  disk.flip_bit(segments("origin")[2].path, 8 * 800);
  for (int round = 0; round < 30; ++round) scrub_both(*archive, 1000);
  EXPECT_EQ(archive->damage().size(), 1);
}

TEST_F(Unreadable, NoRunOfFailuresInAStartCostsAnything) {
  const auto image = save_a_little();
  for (const int count : {1, 3, 1000}) {
    for (int spared = 0; !HasFailure(); ++spared) {
      SCOPED_TRACE(testing::Message{} << count << " fail after " << spared);
      archive.reset();
      disk.restore(*image);
      const auto left = fail_after(spared, count, absl::StatusCode::kUnavailable);
      auto opened = Archive::open(disk, settings);
      if (*left == count) break;
      heal();
      if (opened.ok()) {
        archive = *std::move(opened);
        EXPECT_THAT(archive->damage(), ElementsAre());
        scrub_both(*archive, 0);
        expect_all_there();
      }
      reopen();
      reopen();
      expect_all_there();
    }
  }
}

TEST_F(Unreadable, AStartLeavesSegmentsAsTheyAreIfItCannotReadThem) {
  save_a_little();
  const auto before = contents();
  for (const Attempt attempt : {Attempt::kRead, Attempt::kOpen, Attempt::kRead}) {
    fail(attempt, ".segment");
    reopen();
    EXPECT_THAT(archive->damage(), ElementsAre());
    EXPECT_TRUE(absl::IsUnavailable(archive->read_block(kSelf, 1).status()));
  }
  heal();
  for (const auto& [path, bytes] : before)
    EXPECT_TRUE(!path.ends_with(".segment") || contents()[path] == bytes);
  reopen();
  expect_all_there();
}

TEST_F(Unreadable, AStartThatCanReadNoCopyOfTheManifestChangesNothing) {
  save_a_little();
  const auto before = contents();
  fail(Attempt::kRead, "origin/manifest");
  EXPECT_THAT(Archive::open(disk, settings).status().ToString(), HasSubstr("nothing was changed"));
  heal();
  EXPECT_EQ(contents(), before);
}

TEST_F(Unreadable, TwoUnreadCopiesOfTheManifestDoNotMakeATornTailOfADamagedBlock) {
  save(own, 3);
  archive.reset();
  disk.flip_bit(segments("origin").back().path, 8 * segments("origin").back().size - 1);
  const auto image = disk.snapshot();
  for (const std::string spared : {"0", "1", "2"}) {
    archive.reset();
    disk.restore(*image);
    disk.set_trouble([&](Attempt attempt, const std::string& path) {
      const bool fails =
          attempt == Attempt::kRead && path.starts_with("origin/manifest") && !path.ends_with(spared);
      return fails ? absl::UnavailableError(path) : absl::OkStatus();
    });
    Archive::open(disk, settings).IgnoreError();
    heal();
    reopen();
    EXPECT_THAT(archive->damage(), ElementsAre(Damage{kSelf, own.range(3, 3)})) << spared;
  }
}

// The second start believes the manifest that it finds, so the first must leave no old one that looks
// current.
TEST_F(Unreadable, AStartThatBreaksOffBesideTwoUnreadCopiesOfTheManifestCostsTheNextNothing) {
  save(own, 3);
  archive.reset();
  const auto image = disk.snapshot();
  for (const std::string spared : {"0", "1", "2"}) {
    for (int reads = 0, left = -1; left < 0 && !HasFailure(); ++reads) {
      SCOPED_TRACE(testing::Message{} << "copy " << spared << ", and " << reads << " reads");
      archive.reset();
      disk.restore(*image);
      left = reads;
      disk.set_trouble([&](Attempt attempt, const std::string& path) {
        if (attempt != Attempt::kRead || !path.starts_with("origin/")) return absl::OkStatus();
        const bool fails = path.ends_with(".segment") ? --left < 0 : !path.ends_with(spared);
        return fails ? absl::UnavailableError(path) : absl::OkStatus();
      });
      Archive::open(disk, settings).IgnoreError();
      fail(Attempt::kRead, ".segment");
      Archive::open(disk, settings).IgnoreError();
      heal();
      reopen();
      expect_whole(own);
    }
  }
}

// A write has reached only the first copy. A run acts on whichever value it finds.
class HalfWrittenRecord : public Unreadable {
 protected:
  void SetUp() override {
    reopen();
    const auto before = save_a_little();
    const auto is_new = [&](const char* copy) {
      return as_text(contents()[copy]).find("newer") != std::string_view::npos;
    };
    for (std::uint64_t changes = 0;
         !is_new("origin/record-state.0") && !is_new("origin/record-state.1") && !HasFailure(); ++changes) {
      disk.restore(*before);
      reopen();
      disk.die_after(changes);
      ASSERT_FALSE(archive->put("state", as_bytes("newer")).ok());
      archive.reset();
      disk.revive();
    }
    image = disk.snapshot();
  }

  // The first of two starts meets the trouble that has been set.
  void expect_one_value(const std::string& unread_later) {
    absl::StatusOr<Bytes> first = absl::UnavailableError("no start");
    if (const auto opened = Archive::open(disk, settings); opened.ok()) first = (*opened)->get("state");
    disk.set_capacity(UINT64_MAX);
    fail(Attempt::kRead, unread_later);
    reopen();
    const Bytes second = archive->get("state").value();
    EXPECT_EQ(as_text(first.value_or(second)), as_text(second));
    archive.reset();
    disk.restore(*image);
  }

  std::shared_ptr<const MemoryFileSystem::Image> image;
};

TEST_F(HalfWrittenRecord, KeepsItsValueAfterAStartOnAFullDiskThatCouldNotReadACopy) {
  for (const auto& [unread, unread_later] : {std::pair{"state.0", "state.1"}, {"state.1", "state.0"}}) {
    disk.set_capacity(disk.used_bytes());
    fail(Attempt::kRead, unread);
    expect_one_value(unread_later);
  }
}

TEST_F(HalfWrittenRecord, KeepsItsValueAfterAStartThatLackedADescriptor) {
  for (const char* unread_later : {"state.0", "state.1"}) {
    for (int spared = 0, left = 0; left == 0 && !HasFailure(); ++spared) {
      SCOPED_TRACE(spared);
      const auto to_fail = fail_after(spared, 1, absl::StatusCode::kResourceExhausted);
      expect_one_value(unread_later);
      left = *to_fail;
    }
  }
}

TEST_F(Unreadable, TwoSpoiledCopiesOfTheManifestDoNotMakeATornTailOfAnUnreadBlock) {
  save(own, 3);
  archive.reset();
  const auto image = disk.snapshot();
  for (const int spared : {0, 1, 2}) {
    SCOPED_TRACE(spared);
    archive.reset();
    disk.restore(*image);
    for (const int copy : {0, 1, 2}) {
      if (copy != spared) disk.flip_bit("origin/manifest." + std::to_string(copy), 0);
    }
    fail(Attempt::kRead, ".segment");
    Archive::open(disk, settings).IgnoreError();
    heal();
    reopen();
    expect_whole(own);
  }
}

TEST_F(Unreadable, AnUnsyncedTailThatAStartCouldNotReadNeverStandsInForItsSuccessor) {
  ASSERT_OK(archive->append(peer.grow()));
  save(own, 1);
  ASSERT_OK(archive->sync(Store::kReplicas));
  ASSERT_OK(archive->append(peer.grow()));
  fail(Attempt::kRead, "replicas/0");
  reopen();
  heal();
  peer.rewind(1);
  save(peer, 1);
  disk.lose_file(segments("replicas")[1].path);
  reopen();
  EXPECT_THAT(archive->damage(), ElementsAre(Damage{kPeer, peer.range(2, 2)}));
}

TEST_F(Unreadable, NoBadSectorKeepsAStoreFromStartingOrFromBeingMended) {
  const auto image = save_a_little();
  for (const auto& file : disk.files()) {
    for (std::uint64_t position = 0; position < file.size && !HasFailure(); position += 512) {
      SCOPED_TRACE(file.path + " at " + std::to_string(position));
      archive.reset();
      disk.restore(*image);
      disk.spoil_sector(file.path, position);
      for (int start = 0; start < 2; ++start) {
        ASSERT_NO_FATAL_FAILURE(reopen());
        mend_all();
        expect_all_there();
        ASSERT_OK(archive->put("state", as_bytes("new")));
        ASSERT_OK(archive->sync(Store::kOrigin));
        ASSERT_OK(archive->sync(Store::kReplicas));
      }
    }
  }
}

TEST_F(Unreadable, NoPayloadMakesAStartReadMoreOften) {
  save(peer, 1);
  const auto [path, size] = segments("replicas").back();
  archive.reset();
  std::string left_over;  // as in a segment that was a spare
  while (left_over.size() < 100'000) left_over += "TREC";
  ASSERT_OK(disk.open(path, Access::kWrite).value()->write(size, as_bytes(left_over)));
  int reads = 0;
  disk.set_trouble([&](Attempt attempt, const std::string&) {
    reads += attempt == Attempt::kRead ? 1 : 0;
    return absl::OkStatus();
  });
  reopen();
  heal();
  EXPECT_LT(reads, 100);
}

TEST_F(Unreadable, NoMomentWithoutDescriptorsFailsAStore) {
  for (const auto code : {absl::StatusCode::kResourceExhausted, absl::StatusCode::kUnavailable}) {
    for (int spared = 0; spared < 120 && !HasFailure(); ++spared) {
      SCOPED_TRACE(spared);
      const auto in_the_end = [&](const std::function<absl::Status()>& call) {
        absl::Status status = call();
        for (int retry = 0; retry < 2 && absl::IsResourceExhausted(status); ++retry) status = call();
        ASSERT_OK(status);
      };
      fail_after(spared, 2, code);
      for (int block = 0; block < 12; ++block) {
        peer.grow();
        in_the_end([&] { return archive->append(peer.blocks.back()); });
        in_the_end([&] { return archive->sync(Store::kReplicas); });
      }
      ASSERT_OK(plan_all_spares(*archive));
      archive->trim(kPeer, peer.tips[peer.blocks.size() - 2]);
      in_the_end([&] { return archive->sync(Store::kReplicas); });
      peer.rewind(peer.blocks.size() - 1);
      in_the_end([&] { return archive->cut(kPeer, peer.tips.back()); });
      in_the_end([&] { return archive->put("state", as_bytes("new"), Store::kReplicas); });
      heal();
      lose_power();
      expect_whole(peer);
    }
  }
}

}  // namespace
}  // namespace tallyrun::store
