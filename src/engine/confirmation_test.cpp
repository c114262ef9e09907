// What a node confirms is true, and stays so.
#include "engine/test_network.h"

namespace tallyrun::engine {
namespace {

class Confirmation : public testing::Test {
 protected:
  void SetUp() override { network.start_all(); }

  void set_floor_of_m0(std::size_t holder) {
    next.members[0].floor = encode(network[holder].checkpoint(member_at(0), true).value());
    ASSERT_EQ(network[holder].set_roster(network.roster = network.enact(next), network.now),
              absl::OkStatus());
  }
  absl::Status await_all(const ledger::Receipt& receipt) {
    std::optional<absl::Status> answer;
    network[0].await(
        receipt, custody::Level::kDeliveredToAll, network.now + 20s,
        [&](const absl::Status& status) { answer = status; }, network.now);
    EXPECT_TRUE(network.run_until([&] { return answer.has_value(); }));
    return answer.value();
  }

  TestNetwork network{7};
  ledger::Roster next = *network.roster;
  store::MemoryFileSystem& disk = network.node(0).disk;
};

TEST_F(Confirmation, IsNotGivenWithoutAKeyOfTheRoster) {
  next.members[0].keys = {test_key(0, kNextKey).public_key()};
  ASSERT_EQ(network[0].set_roster(network.enact(next), network.now), absl::OkStatus());
  network.run(100ms);
  EXPECT_NE(network.refusal(0, network.batch(0, 1, "a")), std::nullopt);
}

TEST_F(Confirmation, OfACommitDoesNotFollowFromATrim) {
  for (const std::size_t member : {3, 4, 5, 6}) network.kill(member);
  network.isolate({2});
  network.save(0, 1, "a");
  network.run(2s);
  network.kill(0);
  set_floor_of_m0(1);
  network.wipe(1);
  network.start(1);
  network.heal();
  ASSERT_TRUE(network.run_until_trimmed(2, 0, 2));
  EXPECT_EQ(network.status(2).streams[0].next_committed, 1);
}

TEST_F(Confirmation, OutlastsARestartThoughTheDiskWasFullWhenAFloorCame) {
  ASSERT_EQ(await_all(network.save(0, 1, "a")), absl::OkStatus());
  network.run(2s);
  disk.set_capacity(1);
  set_floor_of_m0(1);
  network.run(2s);
  disk.set_capacity(1 << 30);
  network.run(10s);
  const ledger::Receipt receipt = network.save(0, 2, "b");
  ASSERT_EQ(await_all(receipt), absl::OkStatus());
  network.stop(0);
  network.start(0);
  ASSERT_TRUE(network.run_until_serving(0));
  EXPECT_EQ(await_all(receipt), absl::OkStatus());
}

TEST(NewConsumers, LeaveAFullDiskTheRoomForTheOthersCommits) {
  TestNetwork network{12};
  network.start_all();
  ledger::Cursor cursor;
  for (std::size_t origin = 0; origin < network.roster->members.size(); ++origin) {
    network.save(origin, 1, "a");
    cursor.positions[member_at(origin)] = ledger::Position::at(network.status(origin).streams[origin].tip);
  }
  network.run(2s);
  ASSERT_EQ(network.commit(0, "ledger", {}), absl::OkStatus());
  network.node(0).disk.set_capacity(1);
  for (int index = 1; index < 64; ++index)
    network.commit(0, fmt::format("{:x>64}", index), cursor).IgnoreError();
  EXPECT_EQ(network.commit(0, "ledger", cursor), absl::OkStatus());
}

// Whether the new consumers begin at the same moment.
class AConsumerAmongHundreds : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(InTurnOrTogether, AConsumerAmongHundreds, testing::Bool());

TEST_P(AConsumerAmongHundreds, HasRoomForAllItsPositionsOnAFullDisk) {
  TestNetwork network{4};
  ledger::Roster first = *network.roster;
  ledger::Cursor cursor;
  for (std::size_t index = 4; index < 600; ++index) {
    first.members.emplace_back(test_member(index)).voter = false;
    const ledger::Seed seed{static_cast<std::uint8_t>(index), static_cast<std::uint8_t>(index >> 8), 2};
    first.members.back().keys = {ledger::SigningKey{seed}.public_key()};
    first.members.back().producers = {};
    cursor.positions[member_at(index)] = {1, ledger::Digest{1}};
  }
  network.found(first);
  network.start_all();
  for (const char* name : {"a", "b", "c", "d"})
    ASSERT_TRUE(network.run_until([&] { return network.commit(0, name, {}).ok(); }));
  network.node(0).disk.set_capacity(1);
  for (const char* name : {"e", "f", "g", "h", "i", "j", "k", "l"}) {
    GetParam() ? network[0].commit(
                     name, cursor, [](const absl::Status&) {}, network.now)
               : network.commit(0, name, cursor).IgnoreError();
  }
  for (const char* name : {"a", "b", "c", "d"}) EXPECT_EQ(network.commit(0, name, cursor), absl::OkStatus());
}

}  // namespace
}  // namespace tallyrun::engine
