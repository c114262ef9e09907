// What a node does with records and messages that it does not understand.
#include <gmock/gmock.h>

#include "engine/test_network.h"

namespace tallyrun::engine {
namespace {

using testing::HasSubstr;

TEST(Formats, ARecordThatDoesNotParseIsNotTakenForAWipedDisk) {
  TestNetwork network{3};
  TestNetwork::Node& node = network.node(0);
  const store::Settings stores{.owner = {network.roster->network, member_at(0)}};
  const Bytes junk(40, 0xff);
  ASSERT_TRUE(store::Archive::open(node.disk, stores).value()->put("custody", junk).ok());

  const auto engine =
      Engine::open(network.settings, {node.disk, node, {test_key(0)}, network.roster}, network.now);
  EXPECT_TRUE(absl::IsFailedPrecondition(engine.status()));
  EXPECT_THAT(std::string{engine.status().message()}, HasSubstr("origin/record-custody"));
  EXPECT_EQ(store::Archive::open(node.disk, stores).value()->get("custody").value(), junk);
}

}  // namespace
}  // namespace tallyrun::engine
