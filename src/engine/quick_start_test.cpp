// How long a start takes while a member is down, by the test network's own clock.
#include "engine/test_network.h"
#include "ledger/keepers.h"

namespace tallyrun::engine {
namespace {

class AStartBesideADeadMember : public testing::Test {
 protected:
  static constexpr std::size_t kMembers = 24;
  static constexpr ledger::Sequence kBatches = 40;

  void SetUp() override {
    network.set_retention(1s);
    network.start_all();
  }
  void save_batches() {
    for (std::uint64_t number = 1; number <= kBatches; ++number)
      network.save(0, number, std::string(50'000, 'a'));
  }
  // Among the keepers of m0's stream.
  std::size_t ranked(std::size_t rank) const {
    return index_of(ledger::rank_keepers(*network.roster, member_at(0), kMembers).at(rank));
  }
  // They are 300 ms away, so m0 has their keys only after 900 ms.
  void move_the_keepers_across_the_world() {
    network.passes = [this, far = std::set{ranked(1), ranked(2), ranked(3)}, met_at = network.now + 900ms,
                      held = std::deque<std::tuple<Instant, std::size_t, Bytes>>{}](
                         std::size_t from, std::size_t to, ByteView datagram) mutable {
      const Instant now = network.now;
      const bool is_far = to == 0 && far.contains(from);
      if (is_far && now + 280ms >= met_at)
        held.emplace_back(now + 280ms, from, Bytes(datagram.begin(), datagram.end()));
      for (; !held.empty() && std::get<Instant>(held.front()) <= now; held.pop_front()) {
        const auto& [due, sender, bytes] = held.front();
        network[0].on_datagram({member_at(sender), bytes, now}, now);
      }
      return !is_far;
    };
  }
  double seconds_to_start_m0() {
    const Instant began = network.now;
    network.start(0);
    EXPECT_TRUE(network.run_until_serving(0));
    return to_seconds(network.now - began);
  }

  TestNetwork network{kMembers};
};

TEST_F(AStartBesideADeadMember, FetchesItsLogFromTheKeepers) {
  network.kill(ranked(kMembers - 1));
  save_batches();
  for (std::size_t rank = network.roster->keepers; rank + 1 < kMembers; ++rank)
    ASSERT_TRUE(network.run_until_trimmed(ranked(rank), 0, kBatches + 1));
  network.wipe(0);
  move_the_keepers_across_the_world();
  EXPECT_LT(seconds_to_start_m0(), 2.5);
  EXPECT_EQ(network.save(0, kBatches + 1, "b").sequence, kBatches + 1);
}

TEST_F(AStartBesideADeadMember, TakesItsFloorWithoutThatMembersWordOnTheRoster) {
  save_batches();
  for (std::size_t member = 0; member < kMembers; ++member)
    ASSERT_TRUE(network.run_until_trimmed(member, 0, kBatches + 1));
  network.kill(1);
  network.run(1s);
  network.wipe(0);
  EXPECT_LT(seconds_to_start_m0(), 2);
  EXPECT_EQ(network.save(0, kBatches + 1, "b").sequence, kBatches + 1);
}

}  // namespace
}  // namespace tallyrun::engine
