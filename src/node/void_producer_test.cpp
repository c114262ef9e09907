// A withdrawn roster comes into force at m0 alone, and the producer that it adds has a batch saved there.
#include "engine/test_network.h"
#include "ledger/roster_chain.h"
#include "node/overruling.h"
#include "node/roster_edits.h"

namespace tallyrun::node {
namespace {

using engine::test_key;

std::shared_ptr<const ledger::Roster> enact(ledger::Roster draft) {
  draft.sign(test_key(0));
  draft.sign(test_key(0, engine::kGovernorKey));
  return std::make_shared<const ledger::Roster>(std::move(draft));
}

TEST(VoidProducer, HasItsSavedBatchDeliveredOnceItsRosterIsOverruled) {
  engine::TestNetwork network{4};
  network.start_all();
  const ledger::SigningKey key = test_key(0, engine::kNextKey);
  ledger::Roster draft = ledger::child_of(network.roster);
  ASSERT_EQ(add_producer(draft, "m0", "void", key.public_key()), absl::OkStatus());
  const auto withdrawn = enact(draft);
  draft = ledger::child_of(network.roster);
  replace(draft, *withdrawn);
  const auto replacement = enact(draft);

  ASSERT_EQ(network[1].set_roster(replacement, network.now), absl::OkStatus());
  ASSERT_EQ(network[0].set_roster(withdrawn, network.now), absl::OkStatus());
  const ledger::Batch batch{
      .producer = ledger::ProducerId{1}, .producer_sequence = 1, .payload = Slice::adopt(std::string{"a"})};
  const engine::Reply reply = network.offer(0, sign_batch(draft.network, member_at(0), batch, key).batch);
  network.run(60s);
  ASSERT_TRUE(std::holds_alternative<custody::Saved>(reply->value()));
  ASSERT_TRUE(network.status(1).streams[0].invalid);

  draft = ledger::child_of(replacement);
  skip_past(draft, *withdrawn);
  ASSERT_EQ(carry_over(draft, *withdrawn), absl::OkStatus());
  ASSERT_EQ(network[1].set_roster(enact(draft), network.now), absl::OkStatus());
  EXPECT_TRUE(network.run_until_read({0, 1, 2, 3}, 0, {"a"})) << network.node(1).log;
}

}  // namespace
}  // namespace tallyrun::node
