// No order of the governors erases an intact batch inside its retention, or ahead of a named consumer.
#include <gmock/gmock.h>

#include "engine/test_damage.h"
#include "engine/test_network.h"

namespace tallyrun::engine {
namespace {

using Kind = custody::StreamFault::Kind;

// What m0 keeps m3's batches for.
enum class Hold { kRetention, kConsumer };

class SoundCopy : public testing::TestWithParam<Hold> {
 protected:
  static constexpr MemberId kOrigin = member_at(3);

  void SetUp() override {
    network.set_retention(GetParam() == Hold::kRetention ? 80s : 1s);
    network.start_all();
    if (GetParam() == Hold::kConsumer) {
      ASSERT_EQ(network.commit(0, "books", {}), absl::OkStatus());
    }
    network.save(3, 1, "a");
    ASSERT_TRUE(network.run_until_read({0, 1, 2}, 3, {"a"}));
  }
  ledger::Checkpoint end() { return network[3].checkpoint(kOrigin, /*at_end=*/true).value(); }
  void order(ledger::Roster next) {
    ASSERT_EQ(network[1].set_roster(network.roster = network.enact(next), network.now), absl::OkStatus());
    network.run(40s);
  }
  void order_floor(const ledger::Checkpoint& floor) {
    ledger::Roster next = *network.roster;
    next.members[3].floor = encode(floor);
    order(next);
  }
  // The consumer reads up to there, or the retention runs out.
  [[nodiscard]] bool is_trimmed_after_reading(ledger::Sequence next, ledger::Sequence first_kept) {
    if (GetParam() == Hold::kConsumer) {
      const ledger::Position position = network[0].delivery().position_before(kOrigin, next).value();
      EXPECT_EQ(network.commit(0, "books", {{{kOrigin, position}}}), absl::OkStatus());
    }
    return network.run_until([&] { return network.status(0).streams[3].first_sequence >= first_kept; });
  }
  void expect_first_batch_and_then(Kind fault) {
    const custody::Reading reading = network.read_all(0, {{{kOrigin, {}}}});
    EXPECT_THAT(reading.runs, testing::SizeIs(1));
    EXPECT_THAT(reading.faults, testing::Contains(testing::Field(&custody::StreamFault::kind, fault)));
  }

  TestNetwork network{4};
};

INSTANTIATE_TEST_SUITE_P(HeldBy, SoundCopy, testing::Values(Hold::kRetention, Hold::kConsumer));

TEST_P(SoundCopy, OutlastsAFloorBeyondItsEnd) {
  network.isolate({3});
  network.save(3, 2, "lost");
  const ledger::Checkpoint floor = end();
  network.kill(3);
  order_floor(floor);
  expect_first_batch_and_then(Kind::kIncomplete);

  EXPECT_TRUE(is_trimmed_after_reading(2, 3));
  EXPECT_FALSE(network.status(0).streams[3].incomplete);
}

TEST_P(SoundCopy, OutlastsAFloorBeyondItsDamage) {
  std::uint64_t number = 1;
  for (const char* payload : {"first ruin", "b", "second ruin", "c"}) network.save(3, ++number, payload);
  network.run(3s);
  const ledger::Checkpoint floor = end();
  network.kill(3);
  for (const std::size_t index : {0, 1, 2}) {
    network.stop(index);
    for (const char* payload : {"first ruin", "second ruin"}) spoil_text(network.node(index).disk, payload);
  }
  for (const std::size_t index : {0, 1, 2}) network.start(index);
  order_floor(floor);
  expect_first_batch_and_then(Kind::kDamaged);

  EXPECT_TRUE(is_trimmed_after_reading(2, 3));
  if (GetParam() == Hold::kRetention) return;
  network.run(20s);
  EXPECT_EQ(network.read(0, 3, {3}).value_or(Payloads{}), Payloads{"b"});
  EXPECT_TRUE(is_trimmed_after_reading(4, 5));
}

TEST_P(SoundCopy, OutlastsTheOrderToTrimItsClosedStream) {
  ledger::Roster next = *network.roster;
  next.former_members = {next.members.back()};
  next.former_members[0].end = {.tip = end().tip, .trimmed = true};
  next.members.pop_back();
  order(next);
  EXPECT_TRUE(network.run_until_read_to_end({0}, 3, {"a"}));
  EXPECT_TRUE(is_trimmed_after_reading(2, 2));
}

TEST(EmptyCopy, GetsWhatPeersStillHoldBelowTheGovernorsFloor) {
  TestNetwork network{3};
  network.start_all();
  network.isolate({2});
  network.save(0, 1, "a");
  ASSERT_TRUE(network.run_until_read({1}, 0, {"a"}));
  ledger::Roster next = *network.roster;
  next.members[0].floor = encode(network[1].checkpoint(member_at(0), /*at_end=*/true).value());
  network.roster = network.enact(next);
  for (const std::size_t index : {1, 2})
    ASSERT_TRUE(network[index].set_roster(network.roster, network.now).ok());
  network.run(20s);
  network.heal();
  EXPECT_TRUE(network.run_until_read({2}, 0, {"a"}));
}

// The voters have certified a checkpoint at the same place, which one member has not released.
TEST(TheGovernorsFloor, IsNobodysRelease) {
  for (const std::size_t reader : {0, 1}) {
    TestNetwork network{5};
    network.set_retention(1s);
    network.start_all();
    ASSERT_EQ(network.commit(reader, "books", {}), absl::OkStatus());
    network.save(0, 1, "a");
    network.save(0, 2, "b");
    network.run(20s);
    ledger::Roster next = *network.roster;
    next.members[0].floor = encode(network[1].checkpoint(member_at(0), /*at_end=*/true).value());
    ASSERT_EQ(network[1].set_roster(network.roster = network.enact(next), network.now), absl::OkStatus());
    network.run(20s);

    EXPECT_EQ(network.commit(reader, "books", {{{member_at(0), {2}}}}), absl::OkStatus());
    EXPECT_TRUE(network.run_until_read({reader}, 0, {"b"}, {2}));
    network.save(0, 3, "c");
    ASSERT_TRUE(network.run_until_read({reader}, 0, {"c"}, {3}));
    network.run(1s);
    EXPECT_EQ(network.commit(reader, "books", {{{member_at(0), {4}}}}), absl::OkStatus());
    EXPECT_TRUE(network.run_until_trimmed(reader, 0, 4));
  }
}

TEST(ClosedAndTrimmedStream, IsFetchedAgainForAConsumer) {
  TestNetwork network{4};
  network.start_all();
  ASSERT_EQ(network.commit(0, "books", {}), absl::OkStatus());
  network.save(3, 1, "a");
  ASSERT_TRUE(network.run_until_read({0, 1, 2}, 3, {"a"}));
  network.kill(3);
  ledger::Roster next = *network.roster;
  next.former_members = {next.members.back()};
  next.former_members[0].end = {.tip = network.status(1).streams[3].tip, .trimmed = true};
  next.members.pop_back();
  ASSERT_EQ(network[1].set_roster(network.roster = network.enact(next), network.now), absl::OkStatus());
  network.run(15s);
  network.wipe_replicas(0);
  network.start(0);
  ASSERT_TRUE(network.run_until_serving(0));
  ASSERT_TRUE(network.run_until_read_to_end({1, 2}, 3, {"a"}));
  EXPECT_TRUE(network.run_until_read_to_end({0}, 3, {"a"}));
}

TEST(OldLog, IsSetAsideAndNotErasedForTheGovernorsFloor) {
  TestNetwork network{3};
  network.start_all();
  network.isolate({0});
  network.save(0, 1, "a");
  const auto image = network.node(0).disk.snapshot();
  network.save(0, 2, "lost");
  ledger::Roster next = *network.roster;
  next.members[0].floor = encode(network[0].checkpoint(member_at(0), /*at_end=*/true).value());
  network.rewind(0, *image);
  network.run(1s);
  network.heal();
  network.roster = network.enact(next);
  network.start(0);
  network.run(30s);
  EXPECT_THAT(network.node(0).log, testing::HasSubstr("epoch 2 goes on from sequence 3"));
  EXPECT_THAT(network.node(0).disk.files(),
              testing::Contains(
                  testing::Field(&store::MemoryFileSystem::Listing::path, testing::HasSubstr(".lost-"))));

  // Its peers give up the batch below the floor only after the retention.
  next = *network.roster;
  next.retention = 1s;
  ASSERT_EQ(network[0].set_roster(network.roster = network.enact(next), network.now), absl::OkStatus());
  ASSERT_TRUE(network.run_until_serving(0));
  EXPECT_EQ(network.save(0, 3, "b").sequence, 3);
}

}  // namespace
}  // namespace tallyrun::engine
