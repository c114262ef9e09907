#include <gmock/gmock.h>

#include "engine/test_network.h"

namespace tallyrun::engine {
namespace {

using testing::HasSubstr;
using testing::Not;

class ASecondSite : public testing::Test {
 protected:
  ASecondSite() {
    ledger::Roster first = *network.roster;
    first.members[0].other_addresses = {"second.example:7400"};
    network.found(first);
    network.start_all();
    network.wipe(0);
    network.isolate({0});
    network.start(0);
    network.run(1s);
  }

  std::string detail_after(std::size_t voter, const Verdict& verdict) {
    network[0].on_verdict(member_at(voter), verdict, network.now);
    network.run(1s);
    return network.status(0).detail;
  }

  TestNetwork network{4};
};

TEST_F(ASecondSite, SaysThatItsKeyIsRefusedWhileMoreVotersDoSoThanMayLie) {
  EXPECT_THAT(detail_after(1, {.refuses_key = true}), Not(HasSubstr("key")));
  EXPECT_THAT(detail_after(2, {.refuses_key = true}), HasSubstr("refuse this node's key"));
  EXPECT_EQ(network.state(0), custody::State::kStandby);
  EXPECT_THAT(detail_after(2, {}), Not(HasSubstr("key")));
}

}  // namespace
}  // namespace tallyrun::engine
