// Damage that nobody can mend does not keep a node from mending the rest.
#include <gmock/gmock.h>

#include "custody/delivering/inventory.h"
#include "engine/test_damage.h"
#include "engine/test_network.h"

namespace tallyrun::engine {
namespace {

using testing::IsEmpty;

// m3 counts the retention by its own running time, so it still has old batches that the others have trimmed.
class OldDamage : public testing::Test {
 protected:
  static constexpr ledger::Sequence kFirstRecent = 21;

  void SetUp() override {
    network.set_retention(100s);
    network.start_all();
    network.kill(3);
    for (ledger::Sequence number = 1; number < kFirstRecent; ++number) network.save(0, number, text(number));
    network.run(110s);
    network.start(3);
    for (const std::size_t member : {0, 1, 2})
      ASSERT_TRUE(network.run_until_trimmed(member, 0, kFirstRecent));
    for (ledger::Sequence number = kFirstRecent; number <= 40; ++number)
      network.save(0, number, recent.emplace_back(text(number) + std::string(20'000, '.')));
    network.run(2s);
    ASSERT_EQ(network.status(3).streams[0].first_sequence, 1);
    network.stop(3);
    for (ledger::Sequence number = kFirstRecent; number < 40; ++number) spoil(number);
  }
  static std::string text(ledger::Sequence number) { return fmt::format("<batch {}>", number); }
  void spoil(ledger::Sequence number) { spoil_text(network.node(3).disk, text(number)); }
  void expect_recent_batches_soon() {
    network.start(3);
    for (int seconds = 0; seconds < 20; ++seconds) {
      network.run(1s);
      ASSERT_THAT(network.read_all(3, {{{member_at(0), {kFirstRecent}}}}).faults, IsEmpty());
    }
    EXPECT_TRUE(network.read(3, 0, {kFirstRecent}).value() == recent);
  }

  TestNetwork network{4};
  Payloads recent;
};

TEST_F(OldDamage, NeitherDelaysNorAlarmsTheReadersOfARecentHole) {
  for (ledger::Sequence number = 1; number < kFirstRecent - 1; number += 2) spoil(number);
  expect_recent_batches_soon();
  EXPECT_TRUE(network.run_until([&] { return !network.read_all(3).faults.empty(); }));
}

TEST_F(OldDamage, InTheSameHoleLetsTheRestBeMended) {
  spoil(kFirstRecent - 1);
  expect_recent_batches_soon();
}

TEST(DamageAtTheOwnFloor, StopsNoStart) {
  TestNetwork network{3};
  network.set_retention(10s);
  network.start_all();
  network.save(0, 1, "at the floor");
  ASSERT_TRUE(network.run_until([&] { return network.status(0).streams[0].floor.height > 0; }));
  ASSERT_EQ(network.status(0).streams[0].first_sequence, 1);
  const auto untrimmed = network.node(0).disk.snapshot();
  for (const std::size_t member : {1, 2}) ASSERT_TRUE(network.run_until_trimmed(member, 0, 2));
  network.lose_power(0);
  network.rewind(0, *untrimmed);
  spoil_text(network.node(0).disk, "at the floor");
  network.start(0);
  ASSERT_TRUE(network.run_until_serving(0));
  EXPECT_EQ(network.save(0, 2, "b").sequence, 2);
}

TEST(ACut, IsNotHeldWhileAPartOfItIsFetchedAgain) {
  TestNetwork network{4};
  network.start_all();
  network.save(0, 1, "to be damaged");
  network.save(0, 2, "last");
  network.run(2s);
  const quorum::Tips cut{{member_at(0), network.status(3).streams[0].tip}};
  const auto is_held = [&] { return network[3].inventory()->missing(cut).value().empty(); };
  spoil_text(network.node(3).disk, "to be damaged");
  network.passes = [](std::size_t, std::size_t, ByteView datagram) { return !carries_chunk(datagram); };
  network.read_all(3);
  EXPECT_FALSE(is_held());
  network.passes = [](auto...) { return true; };
  EXPECT_TRUE(network.run_until(is_held));
}

}  // namespace
}  // namespace tallyrun::engine
