// Voters say that they have heard more of m0's run than it knows. Of seven, it believes three; of six, two.
#include "engine/test_network.h"

namespace tallyrun::engine {
namespace {

TEST(FalseEchoes, OfARemovedVoterCauseNoStart) {
  TestNetwork network{7};
  network.start_all();
  const custody::Note note{.roster_version = 1, .echo = {quorum::kFirstEpoch, 1'000'000}};
  for (const std::size_t liar : {5, 6}) {
    network.turn_liar(liar);
    network.tell(liar, 0, note);
  }
  network.run(2s);
  ledger::Roster next = *network.roster;
  next.former_members = {next.members.back()};
  next.members.pop_back();
  ASSERT_EQ(network[0].set_roster(network.enact(next), network.now), absl::OkStatus());
  network.run(5s);
  EXPECT_EQ(network.status(0).incarnation, quorum::kFirstEpoch);
  EXPECT_EQ(network.state(0), custody::State::kServing);
}

}  // namespace
}  // namespace tallyrun::engine
