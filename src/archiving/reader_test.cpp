#include "archiving/reader.h"

#include <gmock/gmock.h>

#include "archiving/writer.h"
#include "ledger/roster_chain.h"
#include "node/temporary_directory.h"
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

}  // namespace
}  // namespace tallyrun::archiving
