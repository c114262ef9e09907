#include "archiving/reader.h"

#include <gmock/gmock.h>

#include "archiving/link.h"
#include "archiving/writer.h"
#include "base/known_issue.h"
#include "ledger/roster_chain.h"
#include "ledger/validity.h"
#include "node/temporary_directory.h"
#include "rpc/trim_note.h"
#include "store/test_streams.h"

namespace tallyrun::archiving {
namespace {

using store::key_of;

// Members 3 and 4 leave. The archive has the first of member 4's two blocks.
class AnArchiveThatStopsBeforeAFormerMembersEnd : public testing::Test {
 protected:
  void SetUp() override {
    for (std::size_t index = 0; index < 5; ++index) {
      const ledger::PublicKey key = key_of(member_at(index)).public_key();
      first.members.push_back({.id = member_at(index), .keys = {key}, .producers = {{.key = key}}});
    }
    stream.grow(0);
    stream.grow(0);
    later = ledger::child_of(ledger::share(first));
    later.former_members = {first.members[3], first.members[4]};
    later.former_members[1].end = {stream.tips[2]};
    later.members.erase_if([](const ledger::Member& it) { return index_of(it.id) >= 3; });
  }
  void archive_with_signatures_of(std::initializer_list<std::size_t> voters) {
    const auto configuration = quorum::Configuration::of(first);
    quorum::Certificate cut{store::kNetwork, configuration.digest()};
    cut.streams[stream.origin] = {stream.tips[1], stream.blocks[0].seal()};
    for (const std::size_t voter : voters)
      cut.signatures[member_at(voter)] = key_of(member_at(voter)).sign(statement(configuration, cut.tips()));
    Writer writer = Writer::open(folder.path(), store::kNetwork).value();
    ASSERT_OK(writer.skip_to(stream.origin, {}));
    ASSERT_OK(writer.append(stream.origin, stream.blocks[0].bytes));
    ASSERT_OK(writer.certify(cut, cut.tips()));
  }
  absl::Status verdict_under(const ledger::Roster& roster) const {
    return Reader::open(folder.path(), roster)->read(stream.origin, [](auto&&) { return absl::OkStatus(); });
  }

  node::TemporaryDirectory folder;
  store::TestStream stream{member_at(4)};
  ledger::Roster first{.network = store::kNetwork}, later;
};

TEST_F(AnArchiveThatStopsBeforeAFormerMembersEnd, PassesIfAMemberHasSigned) {
  archive_with_signatures_of({0, 4});
  EXPECT_EQ(verdict_under(later), absl::OkStatus());
}

TEST_F(AnArchiveThatStopsBeforeAFormerMembersEnd, NeedsTheRosterOfItsTimeIfAllSignersHaveLeft) {
  archive_with_signatures_of({3, 4});
  EXPECT_EQ(verdict_under(first), absl::OkStatus());
  EXPECT_THAT(std::string{verdict_under(later).message()}, testing::HasSubstr("may be false"));
}

using KnownIssueOfFormerKeys = AnArchiveThatStopsBeforeAFormerMembersEnd;

TEST_F(KnownIssueOfFormerKeys, ProveNoOtherHistoryBesideOneLiar) {
  stream.rewind(0);
  stream.grow(0);
  archive_with_signatures_of({0, 4});
  EXPECTED_TO_FAIL(EXPECT_NE(verdict_under(later), absl::OkStatus()));
}

using KnownIssueOfAFalseBeginning = AnArchiveThatStopsBeforeAFormerMembersEnd;

TEST_F(KnownIssueOfAFalseBeginning, DoesNotPassOnOneMembersWord) {
  later.feature_level = ledger::kLevelOfTrimNotes;
  v1::TrimNote note;
  note.set_member(0);
  note.set_origin(index_of(stream.origin));
  note.set_height(1);
  rpc::sign(note, store::kNetwork, key_of(member_at(0)));
  Writer writer = Writer::open(folder.path(), store::kNetwork).value();
  writer.explain(note);
  ASSERT_OK(writer.skip_to(stream.origin, stream.tips[1]));
  ASSERT_OK(writer.append(stream.origin, stream.blocks[1].bytes));
  ASSERT_OK(writer.keep_uncertified(stream.origin));
  EXPECTED_TO_FAIL(EXPECT_NE(verdict_under(later), absl::OkStatus()));
}

// Its first part has no certificate, and no hash leads from there to the second.
class AnArchiveInTwoParts : public testing::Test {
 protected:
  void SetUp() override {
    const ledger::PublicKey key = key_of(stream.origin).public_key();
    roster.members.push_back({.id = stream.origin, .keys = {key}, .producers = {{.key = key}}});
  }
  // The second part is the stream's last block.
  void archive_after(const store::TestStream& unproven, std::size_t trimmed = 0) {
    const auto configuration = quorum::Configuration::of(roster);
    quorum::Certificate cut{store::kNetwork, configuration.digest()};
    cut.streams[stream.origin] = {stream.tips.back(), stream.blocks.back().seal()};
    cut.signatures[stream.origin] = stream.key.sign(statement(configuration, cut.tips()));
    Writer writer = Writer::open(folder.path(), store::kNetwork).value();
    ASSERT_OK(writer.skip_to(stream.origin, unproven.tips[trimmed]));
    ASSERT_OK(writer.append(stream.origin, unproven.blocks[trimmed].bytes));
    ASSERT_OK(writer.skip_to(stream.origin, stream.tips.end()[-2]));
    ASSERT_OK(writer.append(stream.origin, stream.blocks.back().bytes));
    ASSERT_OK(writer.certify(cut, cut.tips()));
  }
  void note_trim(std::uint64_t height) {
    v1::TrimNote note;
    note.set_height(height);
    rpc::sign(note, store::kNetwork, stream.key);
    Writer writer = Writer::open(folder.path(), store::kNetwork).value();
    writer.explain(note);
    ASSERT_OK(writer.keep_notes());
  }
  std::string verdict() const {
    return Reader::open(folder.path(), roster)
        ->read(stream.origin, [](auto&&) { return absl::OkStatus(); })
        .ToString();
  }

  node::TemporaryDirectory folder;
  store::TestStream stream{member_at(0)};
  ledger::Roster roster{.network = store::kNetwork};
};

TEST_F(AnArchiveInTwoParts, PassesIfTheFirstHasNoBatch) {
  for (const std::size_t batches : {0, 0, 1}) stream.grow(batches);
  archive_after(stream);
  EXPECT_EQ(verdict(), "OK");
}

TEST_F(AnArchiveInTwoParts, ThatBeganLatePassesIfTheFirstHasNoBatchAndANoteExcusesAllBeforeTheSecond) {
  for (const std::size_t batches : {1, 0, 0, 1}) stream.grow(batches);
  archive_after(stream, /*trimmed=*/1);
  note_trim(1);
  EXPECT_THAT(verdict(), testing::HasSubstr("nothing proves that batch 1 "));
  note_trim(3);
  EXPECT_EQ(verdict(), "OK");
}

TEST_F(AnArchiveInTwoParts, FailsIfTheFirstHasABatch) {
  for (const std::size_t batches : {1, 0, 1}) stream.grow(batches);
  archive_after(stream);
  EXPECT_THAT(verdict(), testing::HasSubstr("nothing proves that batch 1 "));
}

// The block that is missing has an entry of the order.
class AnArchiveWithALink : public AnArchiveInTwoParts {
 protected:
  void SetUp() override {
    AnArchiveInTwoParts::SetUp();
    const ledger::HashedBlock first = stream.grow(1);
    link = entry_after(first);
    stream.tips.push_back(stream.blocks.emplace_back(link).tip_after(stream.tips.back()));
    stream.grow(1);
    rival.grow(1);
  }
  ledger::HashedBlock entry_after(const ledger::HashedBlock& block) const {
    const ledger::Terms terms{1, ledger::with_last_read(block.header.terms.numbers, block.hash)};
    return ledger::seal_block({store::kNetwork, stream.origin, 1}, block.tip_after({}), {}, stream.key, terms,
                              {}, Bytes{1});
  }

  ledger::HashedBlock link;
  store::TestStream rival{.origin = stream.origin, .incarnation = 2};
};

TEST_F(AnArchiveWithALink, Passes) {
  archive_after(stream);
  ASSERT_OK(write_link(folder.path(), link.seal()));
  EXPECT_EQ(verdict(), "OK");
}

TEST_F(AnArchiveWithALink, FailsIfThatNamesAnotherBatch) {
  archive_after(rival);
  ASSERT_OK(write_link(folder.path(), link.seal()));
  EXPECT_THAT(verdict(), testing::HasSubstr("nothing proves that batch 1 "));
}

TEST_F(AnArchiveWithALink, FailsIfItsOriginHasMadeThatUp) {
  archive_after(rival);
  ASSERT_OK(write_link(folder.path(), entry_after(rival.blocks.front()).seal()));
  EXPECT_THAT(verdict(), testing::HasSubstr("nothing proves that batch 1 "));
}

TEST_F(AnArchiveInTwoParts, FailsIfABatchLiesBetweenThem) {
  for (const std::size_t batches : {0, 1, 1}) stream.grow(batches);
  archive_after(stream);
  EXPECT_THAT(verdict(), testing::HasSubstr("lacks batches 1 to 1 "));
}

TEST_F(AnArchiveInTwoParts, FailsIfItsOriginHasMadeUpABatchBeforeTheFirst) {
  for (const std::size_t batches : {0, 0, 0, 1}) stream.grow(batches);
  store::TestStream forged{.origin = stream.origin, .tips = {{.next_sequence = 0}}};
  forged.grow(1);
  archive_after(forged);
  EXPECT_THAT(verdict(), testing::HasSubstr("nothing proves that batch 0 "));
}

}  // namespace
}  // namespace tallyrun::archiving
