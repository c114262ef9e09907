// m0 asks the others what they hold of the stream of m4.
#include "engine/test_hostile_origin.h"

namespace tallyrun::engine {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Census : public HostileOrigin {
 protected:
  void remove_origin() {
    network.kill(4);
    ledger::Roster next = *network.roster;
    next.former_members.push_back(next.members.back());
    next.members.pop_back();
    ASSERT_TRUE(network[0].set_roster(network.enact(next), network.now).ok());
  }
  custody::Copies compare() {
    std::optional<custody::Copies> copies;
    network[0].compare_copies(
        kLiar, [&](absl::StatusOr<custody::Copies> it) { copies = *std::move(it); }, network.now);
    EXPECT_TRUE(network.run_until([&] { return copies.has_value(); }));
    return copies.value();
  }
  void starve_m0() {
    network.passes = [](std::size_t, std::size_t to, ByteView datagram) {
      return to != 0 || !carries_chunk(datagram);
    };
  }
};

TEST_F(Census, WaitsForWhatIsOnItsWay) {
  begin(1h);
  const History history = extend({}, {"a"});
  hand({1}, history);
  remove_origin();
  const custody::Copies copies = compare();
  EXPECT_EQ(copies.tip, history.tip);
  for (const auto& members : {copies.ahead, copies.astray, copies.silent}) EXPECT_THAT(members, IsEmpty());
}

TEST_F(Census, NamesWhoHoldsMoreAndWhoIsSilent) {
  begin(1h);
  starve_m0();
  hand({1, 2, 3}, extend({}, {"a"}));
  network.kill(3);
  remove_origin();
  const custody::Copies copies = compare();
  EXPECT_EQ(copies.tip, ledger::Tip{});
  EXPECT_THAT(copies.ahead, ElementsAre(member_at(1), member_at(2)));
  EXPECT_THAT(copies.silent, ElementsAre(member_at(3)));
}

TEST_F(Census, NamesWhoHoldsAnotherHistoryOfTheSameLength) {
  begin(1h);
  hand({0, 1, 3}, extend({}, {"a"}));
  hand({2}, extend({}, {"b"}));
  remove_origin();
  EXPECT_THAT(compare().astray, ElementsAre(member_at(2)));
}

TEST_F(Census, TellsAShorterHistoryFromACopyThatLags) {
  begin(1h);
  network.passes = [](std::size_t, std::size_t, ByteView datagram) { return !carries_chunk(datagram); };
  hand({0}, extend({}, {"a", "b"}));
  hand({1}, extend({}, {"a"}));
  hand({2}, extend({}, {"c"}));
  hand({3}, extend({}, {"longer"}));
  remove_origin();
  const custody::Copies copies = compare();
  EXPECT_THAT(copies.astray, ElementsAre(member_at(2), member_at(3)));
  EXPECT_THAT(copies.behind, ElementsAre(member_at(1)));
  EXPECT_THAT(copies.silent, IsEmpty());
}

// The origin may still be saving with its help.
TEST_F(Census, DoesNotCountAMemberThatLacksTheRoster) {
  begin(1h);
  network.passes = [](std::size_t, std::size_t to, ByteView datagram) {
    return to != 1 || std::ranges::none_of(messages_in(datagram), [](const custody::Message& it) {
             return std::holds_alternative<custody::Fragment>(it);
           });
  };
  remove_origin();
  EXPECT_THAT(compare().silent, ElementsAre(member_at(1)));
}

}  // namespace
}  // namespace tallyrun::engine
