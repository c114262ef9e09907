#include "node/roster_memory.h"

#include <gmock/gmock.h>

#include "node/budget.h"

namespace tallyrun::node {
namespace {

TEST(RosterMemory, AProposalThatIsLetInStillFitsWithTheVotersSignaturesAndBoundary) {
  ledger::Roster first{.version = 1};
  ledger::Endorsement of_all;
  for (std::size_t index = 0; index < 4; ++index) {
    first.members.push_back({.id = member_at(index)});
    of_all.signatures[member_at(index)] = {};
  }
  ledger::Roster next = first;
  next.version = 2;
  next.parent.roster = std::make_shared<const ledger::Roster>(first);
  for (std::uint32_t id = 0; id < 2000; ++id)
    next.members[0].producers.push_back({.id = static_cast<ledger::ProducerId>(id)});
  next.members[0].producers[0].revoked_in = 2;
  ledger::Roster enacted = next;
  enacted.commit = of_all;
  enacted.decisions = {{.commit = of_all}};

  Config config;
  config.memory_bytes = kUnsharedBytes + kSharedBytesMin + memory_for(enacted);
  EXPECT_EQ(check_room_to_enact(next, config), absl::OkStatus());
  --*config.memory_bytes;
  EXPECT_FALSE(check_room_for(enacted, config).ok());
  EXPECT_FALSE(check_room_to_enact(next, config).ok());
}

}  // namespace
}  // namespace tallyrun::node
