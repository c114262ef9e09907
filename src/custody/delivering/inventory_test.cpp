#include "custody/delivering/inventory.h"

#include <gmock/gmock.h>
#include <malloc.h>

#include <random>

#include "ledger/roster_chain.h"
#include "store/test_streams.h"

namespace tallyrun::custody {
namespace {

using store::key_of;
using store::kNetwork;
using store::TestStream;
using testing::ElementsAre;
using testing::IsEmpty;
using Code = absl::StatusCode;

constexpr std::size_t kMembers = 4;

// One batch that was read.
struct Step {
  MemberId origin{};
  ledger::Position after;

  bool operator==(const Step&) const = default;
};

class Cuts : public store::ArchiveFixture {
 protected:
  Cuts() {
    for (std::size_t id = 0; id < kMembers; ++id) {
      streams.push_back({member_at(id)});
      roster.members.push_back({.id = member_at(id), .keys = {key_of(member_at(id)).public_key()}});
    }
  }

  void grow(std::size_t id, std::size_t batches = 2, std::size_t payload_bytes = 10) {
    ASSERT_OK(archive->append(streams[id].grow(batches, payload_bytes)));
    ASSERT_OK(archive->sync(archive->store_of(member_at(id))));
  }

  // Some blocks have no batches, and some are larger than a stream's share of what is read ahead.
  void grow_at_random(std::size_t blocks) {
    for (; blocks > 0; --blocks) {
      const std::size_t id = random() % kMembers, batches = random() % 4;
      grow(id, batches, random() % 16 == 0 ? 100'000 : 10);
    }
  }

  quorum::Certificate cut() const {
    const quorum::Configuration configuration = quorum::Configuration::of(roster);
    quorum::Certificate certificate{kNetwork, configuration.digest()};
    for (const TestStream& it : streams) {
      if (!it.blocks.empty()) certificate.streams[it.origin] = {it.tips.back(), it.blocks.back().seal()};
    }
    for (const MemberId voter : {member_at(0), member_at(1)})
      certificate.signatures[voter] = key_of(voter).sign(statement(configuration, certificate.tips()));
    return certificate;
  }

  ledger::Cursor ends() const {
    ledger::Cursor cursor;
    for (const TestStream& it : streams) cursor.positions[it.origin] = {it.tips.back().next_sequence};
    return cursor;
  }

  Inventory inventory(bool knows_commits = false) {
    MemberMap<ledger::Tip> committed;
    for (const TestStream& it : streams)
      committed[it.origin] = knows_commits ? it.tips.back() : ledger::Tip{};
    return {*archive, std::make_shared<const ledger::Roster>(roster), std::move(committed)};
  }

  absl::StatusOr<std::vector<Step>> read(const CutRange& range, std::size_t bytes = 1000) {
    absl::StatusOr<CutReader> reader = inventory().read(range);
    TALLYRUN_TRY(reader);
    for (std::vector<Step> steps;;) {
      const absl::StatusOr<std::vector<custody::Run>> runs = reader->read(bytes);
      TALLYRUN_TRY(runs);
      if (runs->empty()) return steps;
      for (const custody::Run& run : *runs) {
        for (std::size_t count = 1; count <= run.batches.size(); ++count)
          steps.push_back({run.block->header.origin, {run.first_sequence + count, run.hash}});
      }
    }
  }

  // The order as cuts.proto words it.
  std::vector<Step> model(const CutRange& range) const {
    std::map<std::tuple<std::size_t, ledger::Digest, ledger::Sequence>, Step> sorted;
    for (const auto& [origin, tip] : range.tips) {
      std::size_t round = 0;
      for (const ledger::HashedBlock& block : std::span{streams[index_of(origin)].blocks}.first(tip.height)) {
        const ledger::Sequence from = std::max(block.header.first_sequence, range.start.of(origin).next);
        for (ledger::Sequence it = from; it < block.header.next_sequence(); ++it)
          sorted[{round, range.rank_of(origin), it}] = {origin, {it + 1, block.hash}};
        round += from < block.header.next_sequence();
      }
    }
    std::vector<Step> steps;
    steps.reserve(sorted.size());
    for (const auto& [place, step] : sorted) steps.push_back(step);
    return steps;
  }

  std::vector<TestStream> streams;
  ledger::Roster roster{.network = kNetwork};
  std::mt19937 random{1};
};

TEST_F(Cuts, AreReadInTheDocumentedOrderWhateverLiesBeyondThem) {
  for (std::uint8_t trial = 0; trial < 20; ++trial) {
    CutRange range{.network = kNetwork, .start = ends(), .seed = {trial}};
    grow_at_random(trial);
    range.tips = cut().tips();
    grow_at_random(3);
    for (const std::size_t bytes : {1, 1 << 20}) EXPECT_EQ(read(range, bytes).value(), model(range));
  }
}

TEST_F(Cuts, AreResumedAfterAnyBatch) {
  grow_at_random(40);
  CutRange range{.network = kNetwork, .tips = cut().tips(), .progress = CutRange::Progress{}};
  for (std::vector<Step> rest = model(range); !rest.empty();) {
    range.progress->cursor.positions[range.progress->last_origin = rest.front().origin] = rest.front().after;
    rest.erase(rest.begin());
    ASSERT_EQ(read(range).value(), rest);
  }
}

TEST_F(Cuts, AreResumedWithoutKeepingABlock) {
  constexpr std::size_t kLarge = 4 << 20;
  grow(0, 1);
  grow(0, 1, kLarge);
  grow(1);
  reopen();
  const CutRange range{.network = kNetwork,
                       .tips = cut().tips(),
                       .progress = CutRange::Progress{{{{member_at(0), {2}}}}, member_at(0)}};
  const auto heap_bytes = [] { return mallinfo2().uordblks + mallinfo2().hblkhd; };
  const std::size_t before = heap_bytes();
  const absl::StatusOr<CutReader> reader = inventory().read(range);
  ASSERT_OK(reader);
  EXPECT_LT(heap_bytes(), before + kLarge / 2);
}

TEST_F(Cuts, RepeatNothingIfTheyAreStale) {
  grow(0);
  grow(1);
  const CutRange range{kNetwork, cut().tips(), {{{member_at(0), {5}}}}};
  grow(0);
  EXPECT_THAT(read(range).value(),
              testing::AllOf(testing::SizeIs(2), testing::Each(testing::Field(&Step::origin, member_at(1)))));
}

TEST_F(Cuts, GiveEveryOriginTheFirstTurnAboutEquallyOften) {
  std::array<int, kMembers> firsts{};
  for (int count = 0; count < 400; ++count) {
    const ledger::Cursor start = ends();
    for (std::size_t id = 0; id < kMembers; ++id) grow(id, 1);
    ++firsts.at(index_of(read({kNetwork, cut().tips(), start})->front().origin));
  }
  EXPECT_THAT(firsts, testing::Each(testing::AllOf(testing::Gt(70), testing::Lt(130))));
}

TEST_F(Cuts, AreHeldOnlyOnceTheyAreSynced) {
  grow(1);
  ASSERT_OK(archive->append(streams[2].grow()));
  streams[3].grow();
  quorum::Tips tips = cut().tips();
  EXPECT_THAT(inventory().missing(tips).value(), ElementsAre(member_at(2), member_at(3)));
  ASSERT_OK(archive->sync(store::Store::kReplicas));
  EXPECT_EQ(inventory().await(tips).code(), Code::kUnavailable);
  EXPECT_THAT(tips, ElementsAre(testing::Key(member_at(3))));
}

TEST_F(Cuts, OfAnotherHistoryAreRefused) {
  grow(1);
  const ledger::Cursor read_here{{{member_at(1), ledger::Position::at(streams[1].tips[1])}}};
  grow(1);
  for (const std::size_t batches : {1, 2}) {
    streams[1].rewind(0);
    streams[1].grow(batches, 10);
    EXPECT_THAT(inventory().missing(cut().tips()).value(), ElementsAre(member_at(1)));
    EXPECT_EQ(inventory(/*knows_commits=*/true).missing(cut().tips()).status().code(),
              Code::kFailedPrecondition);
    EXPECT_EQ(read({kNetwork, cut().tips()}).status().code(), Code::kFailedPrecondition);
  }
  EXPECT_EQ(read({kNetwork, cut().tips(), read_here}).status().code(), Code::kFailedPrecondition);
}

TEST_F(Cuts, SayWhatIsTrimmedBeforeTheFirstBatch) {
  grow(1);
  const quorum::Certificate old = cut();
  grow(1);
  const ledger::Cursor start = ends();
  grow(2);
  archive->trim(member_at(1), streams[1].tips[2]);

  EXPECT_EQ(inventory().missing(old.tips()).status().code(), Code::kOutOfRange);
  EXPECT_EQ(inventory().read({kNetwork, cut().tips()}).status().code(), Code::kOutOfRange);
  EXPECT_EQ(inventory().prove(cut(), member_at(1), 4).status().code(), Code::kOutOfRange);
  EXPECT_THAT(inventory().missing(cut().tips()).value(), IsEmpty());
  EXPECT_EQ(read({kNetwork, cut().tips(), start})->size(), 2);
}

TEST_F(Cuts, StayHeldAndReadableWhileATrimIsTakenBack) {
  streams[1].grow(2, 10);
  const quorum::Certificate old = cut();
  const ledger::Cursor start{{{member_at(1), ledger::Position::at(streams[1].tips[1])}}};
  archive->trim(member_at(1), streams[1].tips[1]);
  grow(1);
  archive->untrim(member_at(1), {});
  ASSERT_EQ(archive->unreadable().size(), 1);

  for (const quorum::Certificate& it : {old, cut()})
    EXPECT_THAT(inventory().missing(it.tips()).value_or(std::vector{member_at(9)}), IsEmpty());
  EXPECT_EQ(read({kNetwork, cut().tips(), start}).value_or(std::vector<Step>{}).size(), 2);
  EXPECT_FALSE(read({kNetwork, cut().tips(), {{{member_at(1), {3, ledger::Digest{1}}}}}}).ok());
  EXPECT_FALSE(read({kNetwork, cut().tips()}).ok());

  ASSERT_OK(archive->sync(store::Store::kReplicas));
  reopen();
  for (const ledger::Sequence next : {2, 3}) {
    MemberMap<ledger::Sequence> released;
    released[member_at(1)] = next;
    const Inventory restarted{
        *archive, std::make_shared<const ledger::Roster>(roster), {}, {}, {}, true, {}, std::move(released)};
    EXPECT_EQ(restarted.missing(cut().tips())->empty(), next == 3);
  }
}

TEST_F(Cuts, TellOfAnErasedStreamThatTheyOrTheCursorName) {
  streams[3].grow();
  archive->trim(member_at(3), streams[3].tips[1]);
  roster.former_members = {roster.members.back()};
  roster.former_members[0].end = {.tip = streams[3].tips[1], .trimmed = true};
  roster.members.pop_back();
  ASSERT_EQ(read({kNetwork, {}, {{{member_at(3), {}}}}}).status().code(), Code::kOutOfRange);
  EXPECT_EQ(read({kNetwork, {{member_at(3), streams[3].tips[1]}}}).status().code(), Code::kOutOfRange);
}

TEST_F(Cuts, ProveEveryBatchUnderThemAndNoOther) {
  grow_at_random(30);
  const quorum::Certificate certificate = cut();
  grow_at_random(10);
  for (const auto& [origin, tip] : certificate.tips()) {
    for (ledger::Sequence sequence = 1; sequence < tip.next_sequence; ++sequence) {
      const quorum::CertifiedReceipt certified = inventory().prove(certificate, origin, sequence).value();
      EXPECT_EQ(certified.receipt.sequence, sequence);
      ASSERT_OK(verify(certified, roster));
    }
    for (const ledger::Sequence outside : {ledger::Sequence{0}, tip.next_sequence})
      EXPECT_EQ(inventory().prove(certificate, origin, outside).status().code(), Code::kNotFound);
  }
}

TEST_F(Cuts, OutliveARetiredKeyOnlyAsFarAsTheNodeKnowsTheCommit) {
  grow(2);
  quorum::Certificate certificate = cut();
  roster = ledger::child_of(std::make_shared<const ledger::Roster>(roster));
  roster.members[1].retired_keys = {
      {std::exchange(roster.members[1].keys[0], key_of(member_at(9)).public_key())}};

  EXPECT_EQ(inventory().check(certificate).code(), Code::kUnavailable);
  EXPECT_EQ(inventory(/*knows_commits=*/true).check(certificate).code(), Code::kOk);
  certificate.signatures[member_at(1)][0] ^= 1;
  EXPECT_EQ(inventory(/*knows_commits=*/true).check(certificate).code(), Code::kInvalidArgument);
}

}  // namespace
}  // namespace tallyrun::custody
