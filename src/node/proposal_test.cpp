#include "node/proposal.h"

#include "engine/test_network.h"
#include "ledger/roster_chain.h"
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

}  // namespace
}  // namespace tallyrun::node
