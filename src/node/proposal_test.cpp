#include "node/proposal.h"

#include <gmock/gmock.h>

#include "base/known_issue.h"
#include "engine/test_network.h"
#include "ledger/roster_chain.h"
#include "ledger/roster_changes.h"
#include "node/roster_edits.h"

namespace tallyrun::node {
namespace {

TEST(NewProducer, HasTheIdOfItsKeyAlsoAsANewcomersAndIsRefusedAnyOther) {
  const engine::TestNetwork network{3};
  ledger::Roster draft = ledger::child_of(network.roster);
  ASSERT_EQ(add_member(draft, engine::test_member(3)), absl::OkStatus());
  ASSERT_EQ(add_producer(draft, "m3", "second", engine::test_key(3, 9).public_key()), absl::OkStatus());
  for (const ledger::Producer& producer : draft.members[3].producers)
    EXPECT_EQ(producer.id, ledger::producer_id_of(producer.key));
  EXPECT_EQ(check_current(draft, {}), absl::OkStatus());
  draft.members[3].producers[0].id = {};
  EXPECT_TRUE(absl::IsFailedPrecondition(check_current(draft, {})));
}

TEST(NewProducer, WithARevokedKeyIsRefusedAndTheGovernorsAreWarnedOfOneAddedByHand) {
  const engine::TestNetwork network{3};
  ledger::Roster draft = ledger::child_of(network.roster);
  ledger::Producer& first = draft.members[1].producers.front();
  first.revoked_in = draft.version;
  const ledger::PublicKey key = first.key;
  EXPECT_TRUE(absl::IsFailedPrecondition(add_producer(draft, "m1", "again", key)));

  draft.members[1].producers.push_back({ledger::producer_id_of(key), "again", key, draft.version});
  EXPECT_THAT(ledger::describe_step(draft), testing::HasSubstr("WARNING: that key was revoked"));
}

TEST(NewKey, IsNeverASecretOneNorOneThatCannotSign) {
  const engine::TestNetwork network{3};
  for (int count = 0; count < 200; ++count) {
    ledger::Roster draft = ledger::child_of(network.roster);
    const ledger::Seed digits = count == 0 ? ledger::Seed{} : ledger::SigningKey::generate().seed();
    std::ranges::copy(digits, draft.governance.governors.front().key.begin());
    ASSERT_TRUE(absl::IsInvalidArgument(check_current(draft, {})));
  }
}

TEST(NewKey, IsNotTheSecretOfAListedOneThoughThatLooksPublic) {
  const engine::TestNetwork network{3};
  const ledger::PublicKey digits = engine::test_key(7).public_key();
  ledger::Roster roster = *network.roster;
  roster.members[0].producers[0].key = ledger::SigningKey{std::bit_cast<ledger::Seed>(digits)}.public_key();
  ledger::Roster draft = ledger::child_of(share(roster));
  ASSERT_EQ(add_producer(draft, "m1", "second", digits), absl::OkStatus());
  EXPECT_TRUE(absl::IsInvalidArgument(check_current(draft, {})));
}

TEST(NewKey, IsNotOneWhoseSecretAnyRosterHasShown) {
  const engine::TestNetwork network{3};
  const ledger::PublicKey digits = engine::test_key(7).public_key();
  ledger::Roster mistaken = *network.roster;
  mistaken.governance.governors.front().key = digits;
  ledger::Roster mended = ledger::child_of(share(mistaken));
  mended.governance = network.roster->governance;
  for (const ledger::Roster& parent : {mistaken, mended}) {
    ledger::Roster draft = ledger::child_of(share(parent));
    const ledger::SigningKey exposed{std::bit_cast<ledger::Seed>(digits)};
    ASSERT_EQ(add_producer(draft, "m1", "second", exposed.public_key()), absl::OkStatus());
    EXPECT_TRUE(absl::IsInvalidArgument(check_current(draft, {})));
  }
}

TEST(KnownIssueOfASecretForAPublicKey, OneThatLooksPublicAndThatNoRosterListsIsTaken) {
  const engine::TestNetwork network{3};
  const ledger::SigningKey older{std::bit_cast<ledger::Seed>(engine::test_key(7).public_key())};
  ledger::Roster draft = ledger::child_of(network.roster);
  ASSERT_EQ(add_producer(draft, "m1", "second", std::bit_cast<ledger::PublicKey>(older.seed())),
            absl::OkStatus());
  EXPECTED_TO_FAIL(EXPECT_FALSE(check_current(draft, {}).ok()));
}

TEST(NewAddress, IsOneThatPeersCanCall) {
  const engine::TestNetwork network{3};
  ledger::Roster draft = ledger::child_of(network.roster);
  for (const char* address : {"0.0.0.0:7400", "[::]:7400", "example.com:0"}) {
    draft.members[0].address = address;
    EXPECT_TRUE(absl::IsInvalidArgument(check_current(draft, {}))) << address;
  }
}

TEST(NewAddress, IsNoOtherMembersThoughTwoMaySwap) {
  const engine::TestNetwork network{3};
  ledger::Roster draft = ledger::child_of(network.roster);
  std::swap(draft.members[0].address, draft.members[1].address);
  EXPECT_EQ(check_current(draft, {}), absl::OkStatus());
  draft.members[0].address = draft.members[1].address = "example.com:7400";
  EXPECT_TRUE(absl::IsInvalidArgument(check_current(draft, {})));
}

}  // namespace
}  // namespace tallyrun::node
