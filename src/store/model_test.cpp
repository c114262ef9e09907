// Draws calls, crashes and damage at random, and compares the Archive with the streams' true histories.
#include "base/random.h"
#include "store/test_streams.h"

namespace tallyrun::store {
namespace {

// What is done after each step.
enum class Chore { kNone, kCompact, kPlanSpares, kRefuse };

class Trial {
 public:
  Trial(std::uint64_t seed, Chore chore, std::size_t roots_max) : random_{seed}, disk_{seed}, chore_{chore} {
    settings_ = {.owner = {kNetwork, kSelf},
                 .segment_bytes = 500 + random_.below(6000),
                 .cache_bytes = random_.below(2) * 5000,
                 .check_at_open_bytes = random_.below(20000),
                 .roots_max = roots_max};
    for (std::size_t origin = 0; origin < 3; ++origin) streams_.push_back({{member_at(origin)}});
  }

  // So that index files come to lie many levels deep.
  void run_long_with_small_segments() {
    settings_.segment_bytes = 8 + random_.below(100);
    is_long_ = true;
    run(1000);
  }

  // Past the page cache whenever the store thinks fit, and so back and forth within a segment.
  void run_with_direct_writes() {
    disk_.allow_direct_writes();
    settings_.cache_bytes = 200'000 + random_.below(4'000'000);
    settings_.slice_bytes = 1 + random_.below(100'000);
    appends_together_ = true;
    run();
  }

  // Most syncs and records are in haste, on a disk that is slow at times.
  void run_in_haste() {
    is_hasty_ = true;
    run();
  }

  void run(int steps = 150) {
    restart();
    for (int step = 0; step < steps && !testing::Test::HasFailure(); ++step) {
      if (random_.chance(0.03)) disk_.die_after(random_.below(12));
      if (random_.chance(0.05)) disk_.set_capacity(random_.chance(0.3) ? disk_.used_bytes() + 300 : 1 << 30);
      disk_.fail_syncs(random_.chance(0.01));
      if (chore_ == Chore::kRefuse) refuse_some();
      if (is_hasty_) change_pace();
      act(streams_[random_.below(streams_.size())]);
      for (const Store store : {Store::kOrigin, Store::kReplicas}) archive_->tidy(store).IgnoreError();
      if (chore_ == Chore::kCompact) compact();
      if (chore_ == Chore::kPlanSpares && step % 16 == 0) plan_all_spares(*archive_).IgnoreError();
      const bool failed =
          !archive_->failure(Store::kOrigin).ok() || !archive_->failure(Store::kReplicas).ok();
      if (failed || random_.chance(0.03)) restart();
    }
    if (testing::Test::HasFailure()) return;
    refused_share_ = 0;
    disk_.set_trouble({});
    restart();
    for (Stream& stream : streams_) mend_and_compare(stream);
  }

 private:
  struct Stream : TestStream {
    std::uint64_t promised = 0;  // the height that was reported durable
    std::uint64_t trimmed = 0;
  };

  void act(Stream& stream) {
    const Extent extent = archive_->extent(stream.origin);
    const std::uint64_t height =
        extent.begin.height + random_.below(extent.end.height - extent.begin.height + 1);
    const std::uint64_t draw = random_.below(100);
    if (draw < 25 && appends_together_) return append_together();
    if (draw < 45) return append(stream);
    if (draw < 65) return sync(stream);
    if (draw < 80) return read(stream, height);
    if (draw < 91 && is_long_ && random_.chance(0.9)) return read(stream, height);
    if (draw < 85) return trim(stream, height);
    if (draw < 87) return jump(stream);
    if (draw < 91) return cut(stream, height);
    if (draw < 95) return put();
    if (draw < 98) return mend();
    spoil_segment();
  }

  void change_pace() {
    haste_ = random_.chance(0.9) ? Haste::kQuick : Haste::kNone;
    if (random_.chance(0.2)) disk_.set_sync_time(random_.chance(0.8) ? 10ms : 0ms);
    if (random_.chance(0.2)) archive_->settle(static_cast<Store>(random_.below(2))).IgnoreError();
  }

  void append(Stream& stream) {
    const std::size_t height = archive_->extent(stream.origin).end.height;
    for (std::size_t left = 1 + random_.below(3); left > 0; --left)
      stream.grow(random_.below(3), random_.below(is_long_ && stream.origin == kPeer ? 20000 : 700));
    if (archive_->append(std::span{stream.blocks}.subspan(height)).ok()) return;
    // After a failure other than a full disk, the blocks may yet turn up.
    if (archive_->failure(archive_->store_of(stream.origin)).ok()) stream.rewind(height);
  }

  void append_together() {
    if (random_.chance(0.3)) archive_->plan(Store::kReplicas);
    std::vector<std::vector<ChecksummedBlock>> appends(1 + random_.below(4));
    for (std::vector<ChecksummedBlock>& blocks : appends) {
      Stream& stream = streams_[1 + random_.below(streams_.size() - 1)];
      do {
        stream.grow(1, random_.chance(0.1) ? 132'000 : random_.below(700));
        blocks.push_back(stream.last_at(random_.below(kPageBytes)));
      } while (random_.chance(0.3));
    }
    const std::vector<absl::Status> outcomes = archive_->append_replicas(appends);
    if (!archive_->failure(Store::kReplicas).ok()) return;
    for (std::size_t index = appends.size(); index-- > 0;) {
      const ledger::BlockHeader& first = appends[index].front().header;
      if (!outcomes[index].ok()) streams_[index_of(first.origin)].rewind(first.height - 1);
    }
    for (const Stream& stream : streams_) EXPECT_EQ(archive_->extent(stream.origin).end, stream.tips.back());
  }

  void sync(Stream& stream) {
    if (!archive_->sync(archive_->store_of(stream.origin), haste_).ok()) return;
    stream.promised = archive_->extent(stream.origin).durable.height;
    EXPECT_EQ(stream.promised, stream.blocks.size());
  }

  void read(const Stream& stream, std::uint64_t height) {
    const absl::StatusOr<ledger::Tip> tip = archive_->tip_at(stream.origin, stream.tips[height].offset);
    EXPECT_EQ(tip.value_or(stream.tips[height]), stream.tips[height]);
    const ledger::Sequence from = stream.tips[height].next_sequence;
    const auto blocks = archive_->read_batches(stream.origin, from, 3000);
    ASSERT_TRUE(blocks.ok() || (spoiled_ && absl::IsDataLoss(blocks.status())) ||
                was_refused(blocks.status()))
        << blocks.status();
    ledger::Sequence next = from;
    for (const StoredBlock& block : blocks.value_or(std::vector<StoredBlock>{})) {
      ASSERT_EQ(block.header.first_sequence, next);
      ASSERT_TRUE(as_text(block.bytes.view()) == as_text(stream.view(block.range())));
      next = block.header.next_sequence();
    }
  }

  void trim(Stream& stream, std::uint64_t height) {
    archive_->trim(stream.origin, stream.tips[height]);
    stream.trimmed = std::max(stream.trimmed, height);
  }

  void jump(Stream& stream) {
    stream.grow();
    trim(stream, stream.blocks.size());
  }

  void cut(Stream& stream, std::uint64_t height) {
    const absl::Status status = archive_->cut(stream.origin, stream.tips[height]);
    if (absl::IsResourceExhausted(status)) return;
    stream.promised = std::min(stream.promised, height);
    if (status.ok()) stream.rewind(height);
  }

  // Reads and opens fail for a while, also in a start. Nothing is spoiled, so no damage may ever be found.
  void refuse_some() {
    if (random_.chance(0.1)) scrub_both(*archive_, 2000);
    if (!random_.chance(0.1)) return;
    refused_share_ = random_.chance(0.5) ? 0 : 0.3 * random_.fraction();
    disk_.set_trouble([this](MemoryFileSystem::Attempt attempt, const std::string& path) {
      if (!random_.chance(refused_share_)) return absl::OkStatus();
      const bool lacks_descriptor = attempt == MemoryFileSystem::Attempt::kOpen && random_.chance(0.5);
      return lacks_descriptor ? absl::ResourceExhaustedError(path) : absl::UnavailableError(path);
    });
  }

  bool was_refused(const absl::Status& status) const {
    return chore_ == Chore::kRefuse && (absl::IsUnavailable(status) || absl::IsResourceExhausted(status));
  }

  void compact() {
    const std::uint64_t room = random_.below(3000);
    archive_->set_pinned({member_at(room % streams_.size())});
    if (room % 2 == 0) archive_->compact(room).IgnoreError();
    disk_.set_capacity(disk_.used_bytes() + room);
    const std::size_t bytes = random_.below(3000);
    for (const Store store : {Store::kReplicas, Store::kOrigin})
      archive_->compact(bytes, store).IgnoreError();
    disk_.set_capacity(1 << 30);
  }

  void put() {
    const Bytes value(random_.below(1500), static_cast<std::uint8_t>(random_.next()));
    // A record that is put in haste may go back if the power fails and its first copy is then refused.
    const Haste haste = chore_ == Chore::kRefuse ? Haste::kNone : haste_;
    if (archive_->put("state", value, Store::kOrigin, haste).ok()) states_.clear();
    states_.push_back(value);
  }

  void mend() {
    for (const Damage& damage : archive_->damage()) {
      const Slice bytes = streams_[index_of(damage.origin)].slice(damage.range);
      EXPECT_FALSE(absl::IsInvalidArgument(archive_->mend(damage.origin, damage.range.begin, bytes)));
    }
  }

  void spoil_segment() {
    const std::vector<MemoryFileSystem::Listing> files = disk_.files();
    const auto& [path, size] = files[random_.below(files.size())];
    if (!(path.ends_with(".segment") || path.ends_with(".index")) || size == 0 || chore_ == Chore::kRefuse)
      return;
    spoiled_ |= path.ends_with(".segment");
    if (random_.chance(0.5)) return disk_.flip_bit(path, random_.below(8 * size));
    random_.chance(0.5) ? disk_.truncate_file(path, random_.below(size)) : disk_.lose_file(path);
  }

  void restart() {
    do {
      archive_.reset();
      random_.chance(0.7) ? disk_.lose_power() : disk_.revive();
      disk_.fail_syncs(false);
      disk_.set_capacity(1 << 30);
      if (random_.chance(0.3)) disk_.die_after(random_.below(40));
      absl::StatusOr<std::unique_ptr<Archive>> opened = Archive::open(disk_, settings_);
      ASSERT_TRUE(opened.ok() || disk_.dead() || was_refused(opened.status())) << opened.status();
      refused_share_ *= 0.9;
      if (opened.ok()) archive_ = *std::move(opened);
    } while (!archive_);
    disk_.revive();

    for (Stream& stream : streams_) compare_extent(stream);
    ASSERT_TRUE(spoiled_ || archive_->damage().empty());
    const absl::StatusOr<Bytes> state = archive_->get("state");
    ASSERT_TRUE(state.ok() || absl::IsNotFound(state.status()));
    const std::optional<Bytes> found = state.ok() ? std::optional{*state} : std::nullopt;
    ASSERT_NE(std::find(states_.begin(), states_.end(), found), states_.end());
    states_ = {found};
  }

  void compare_extent(Stream& stream) {
    const Extent extent = archive_->extent(stream.origin);
    ASSERT_GE(extent.end.height, stream.promised);
    ASSERT_LE(extent.end.height, stream.blocks.size());
    ASSERT_LE(extent.begin.height, stream.trimmed);
    ASSERT_EQ(extent.end, stream.tips[extent.end.height]);
    ASSERT_EQ(extent.durable, extent.end);
    stream.rewind(stream.promised = extent.end.height);
  }

  void mend_and_compare(const Stream& stream) {
    scrub_both(*archive_, SIZE_MAX);
    mend();
    const Range kept{archive_->extent(stream.origin).begin.offset, stream.bytes.size()};
    const absl::StatusOr<Slice> bytes = archive_->read_bytes(stream.origin, kept);
    ASSERT_OK(bytes);
    EXPECT_TRUE(as_text(bytes->view()) == as_text(stream.view(kept)));
  }

  Random random_;
  MemoryFileSystem disk_;
  Chore chore_;
  Settings settings_;
  std::unique_ptr<Archive> archive_;
  std::vector<Stream> streams_;
  std::vector<std::optional<Bytes>> states_{std::nullopt};  // what the record may be
  bool is_long_ = false;  // then little is trimmed or cut, and one replica dwarfs the other
  bool appends_together_ = false;
  bool is_hasty_ = false;
  Haste haste_ = Haste::kNone;
  bool spoiled_ = false;
  double refused_share_ = 0;
};

std::uint64_t seeds() {
  const char* asked = std::getenv("TALLYRUN_STORE_SEEDS");
  return asked ? std::stoull(asked) : 300;
}

void run_trials(Chore chore) {
  for (std::uint64_t seed = 0; seed < seeds() && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    Trial{seed, chore, Settings{}.roots_max}.run();
    SCOPED_TRACE("with index files");
    Trial{seed, chore, 1 + seed % 6}.run();
  }
}

TEST(ArchiveModel, AgreesBelowManyLevelsOfIndexFiles) {
  for (std::uint64_t seed = 0; seed < seeds() / 10 && !HasFailure(); ++seed) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    Trial{seed, static_cast<Chore>(seed % 4), 1 + seed % 7}.run_long_with_small_segments();
  }
}

TEST(ArchiveModel, AgreesWhileReplicasAreWrittenTogetherAndDirectly) {
  for (std::uint64_t seed = 0; seed < seeds() / 3 && !HasFailure(); ++seed) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    Trial{seed, static_cast<Chore>(seed % 4), 1 + seed % 31}.run_with_direct_writes();
  }
}

TEST(ArchiveModel, AgreesWhileSyncsAreInHaste) {
  for (std::uint64_t seed = 0; seed < 2 * seeds() && !HasFailure(); ++seed) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    Trial{seed, static_cast<Chore>(seed % 4), 1 + seed % 31}.run_in_haste();
  }
}

TEST(ArchiveModel, AgreesThroughCrashesFullDisksAndDamage) { run_trials(Chore::kNone); }
TEST(ArchiveModel, AgreesWhileSegmentsAreCompacted) { run_trials(Chore::kCompact); }
TEST(ArchiveModel, AgreesWhileTrimmedSegmentsAreWrittenOver) { run_trials(Chore::kPlanSpares); }
TEST(ArchiveModel, AgreesWhileReadsAndOpensFail) { run_trials(Chore::kRefuse); }

}  // namespace
}  // namespace tallyrun::store
