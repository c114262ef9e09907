#include "api/roster_size.h"

#include <gtest/gtest.h>

#include "ledger/roster_file.h"

namespace tallyrun::api {
namespace {

ledger::Roster with_producers(std::uint32_t count) {
  ledger::Roster roster;
  ledger::Member& member = roster.members.emplace_back(ledger::Member{.name = "member", .keys = {{}}});
  for (std::uint32_t id = 0; id < count; ++id)
    member.producers.push_back({ledger::ProducerId{id}, "p" + std::to_string(id), {}, 1});
  return roster;
}

TEST(RosterSize, KeepsNoChangeOutAmongManyProducers) {
  EXPECT_EQ(check_roster_size(ledger::to_toml(with_producers(20'001)), with_producers(20'000)),
            absl::OkStatus());
}

TEST(RosterSize, IsRefusedIfItGrowsByThatMuchAtOnce) {
  EXPECT_TRUE(
      absl::IsInvalidArgument(check_roster_size(ledger::to_toml(with_producers(20'001)), with_producers(1))));
}

}  // namespace
}  // namespace tallyrun::api
