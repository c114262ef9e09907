// What a node does with records and messages that it does not understand.
#include <gmock/gmock.h>

#include "engine/test_network.h"
#include "ledger/roster_codec.h"

namespace tallyrun::engine {
namespace {

using testing::HasSubstr;

void expect_refusal(TestNetwork& network, std::string_view record, const Bytes& value,
                    const char* complaint) {
  TestNetwork::Node& node = network.node(0);
  const store::Settings stores{.owner = {network.roster->network, member_at(0)}};
  ASSERT_TRUE(store::Archive::open(node.disk, stores).value()->put(record, value).ok());

  const auto engine =
      Engine::open(network.settings, {node.disk, node, {test_key(0)}, network.roster}, network.now);
  EXPECT_TRUE(absl::IsFailedPrecondition(engine.status()));
  EXPECT_THAT(std::string{engine.status().message()}, HasSubstr(complaint));
  EXPECT_EQ(store::Archive::open(node.disk, stores).value()->get(record).value(), value);
}

TEST(Formats, ARecordThatDoesNotParseIsNotTakenForAWipedDisk) {
  TestNetwork network{3};
  expect_refusal(network, "custody", Bytes(40, 0xff), "origin/record-custody");
}

TEST(Formats, AMessageOfALaterReleaseDoesNotCountAsMalformed) {
  TestNetwork network{3};
  network.start_all();
  multicast::Multicast& later = network.turn_liar(2);
  network.run(1s);
  const Bytes kind_1000{0xc2, 0x3e, 0}, cut_short{0xc2, 0x3e, 1};
  for (const Bytes& message : {kind_1000, kind_1000, cut_short}) later.send_message(member_at(0), message);
  network.run(1s);
  EXPECT_EQ(network[0].status(network.now).custody.counters.malformed_messages, 1);
}

Bytes chain_with_the_next_level(TestNetwork& network) {
  ledger::Roster next = *network.roster;
  next.feature_level = ledger::kFeatureLevel + 1;
  return encode(*network.enact(next));
}

TEST(Formats, ANodeSaysThatItNeedsAnUpgradeForItsPeersRoster) {
  TestNetwork network{3};
  network.start_all();
  const Bytes chain = chain_with_the_next_level(network);
  multicast::Multicast& later = network.turn_liar(2);
  network.node(2).on_liar_polled = [&](const multicast::Actions& actions) {
    for (const auto& [peer, text] : actions.messages) {
      if (std::holds_alternative<custody::FragmentRequest>(custody::parse_message(text).value()))
        later.send_message(peer,
                           encode(custody::Fragment{.version = 2, .size = chain.size(), .bytes = chain}));
    }
  };
  network.tell(2, 0, {.roster_version = 2});
  network.run(3s);

  EXPECT_THAT(network.node(0).log, HasSubstr("upgrade tallyrun"));
  EXPECT_EQ(network[0].roster()->version, 1);
  EXPECT_EQ(network[0].status(network.now).custody.counters.malformed_messages, 0);
}

TEST(Formats, ANodeIsNotRolledBackPastTheLevelOfItsStoredRoster) {
  TestNetwork network{3};
  expect_refusal(network, "roster", chain_with_the_next_level(network), "needs feature level");
}

}  // namespace
}  // namespace tallyrun::engine
