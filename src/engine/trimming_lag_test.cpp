// How long batches outstay their retention, among so many members that a round lasts seconds.
#include "custody/state/periods.h"
#include "engine/test_network.h"

namespace tallyrun::engine {
namespace {

// The stream of m0 is quiet, and those of m1 and m2 are busy.
class TrimmingLag : public testing::Test {
 protected:
  static constexpr std::size_t kMembers = 28, kOrigins = 3;
  static constexpr Duration kRetention = 10s;

  void start(std::size_t voters) {
    ledger::Roster first = *network.roster;
    first.retention = kRetention;
    for (ledger::Member& member : first.members) member.voter = index_of(member.id) < voters;
    network.found(first);
    network.polls_only_when_due = true;
    // Real members' rounds are not in step either.
    for (std::size_t member = 0; member < kMembers; ++member) {
      network.start(member);
      network.run(120ms);
    }
    for (std::size_t member = 0; member < kMembers; ++member) ASSERT_TRUE(network.run_until_serving(member));
  }
  void save_for_a_second() {
    constexpr int kBatches = 10;
    for (int batch = 0; batch < kBatches; ++batch) {
      for (std::size_t origin = batch == 0 ? 0 : 1; origin < kOrigins; ++origin) {
        if (!network.node(origin).engine) continue;
        network.offer(origin, network.batch(origin, ++number, "a"));
      }
      network.run(Duration{1s} / kBatches);
    }
    for (std::size_t origin = 0; origin < kOrigins; ++origin)
      reached_at[origin].try_emplace(network.status(0).streams[origin].next_sequence, network.now);
    note_lag();
  }
  void note_lag() {
    for (std::size_t holder = 0; holder < kMembers; ++holder) {
      if (!network.node(holder).engine) continue;
      const custody::Status status = network.status(holder);
      for (std::size_t origin = 0; origin < kOrigins; ++origin) {
        const auto oldest = reached_at[origin].upper_bound(status.streams[origin].first_sequence);
        if (oldest != reached_at[origin].end())
          lag_max = std::max(lag_max, network.now - oldest->second - kRetention);
      }
    }
  }
  // In seconds.
  double two_rounds_and(int leases) {
    const multicast::Status measured = network[0].status(network.now).multicast;
    const custody::Periods periods{measured.heartbeat_period, measured.round_trip_max};
    return ratio(2 * periods.round(kRetention, kMembers) + leases * periods.lease(), 1s);
  }

  TestNetwork network{kMembers};
  std::uint64_t number = 0;
  std::array<std::map<ledger::Sequence, Instant>, kOrigins> reached_at;
  Duration lag_max{};
};

TEST_F(TrimmingLag, AQuietStreamDoesNotTakeTheTurnsOfBusyOnes) {
  start(/*voters=*/4);
  for (int second = 0; second < 45; ++second) save_for_a_second();
  EXPECT_LT(ratio(lag_max, 1s), two_rounds_and(/*leases=*/1));
}

TEST_F(TrimmingLag, MembersTakeTurnsToFetchAVotersFloors) {
  start(/*voters=*/4);
  for (int second = 0; second < 10; ++second) save_for_a_second();
  const Duration heartbeat = network[0].status(network.now).multicast.heartbeat_period;
  std::deque<Instant> asked_lately;
  std::set<std::size_t> askers;
  std::size_t asked_at_once = 0;
  network.passes = [&](std::size_t from, std::size_t to, ByteView datagram) {
    if (to != 0) return true;
    for (const custody::Message& message : messages_in(datagram)) {
      const auto* request = std::get_if<custody::FragmentRequest>(&message);
      if (request == nullptr || request->subject.kind != custody::Subject::Kind::kFloors) continue;
      askers.insert(from);
      asked_lately.push_back(network.now);
      while (network.now - asked_lately.front() >= heartbeat) asked_lately.pop_front();
      asked_at_once = std::max(asked_at_once, asked_lately.size());
    }
    return true;
  };
  for (int second = 0; second < 15; ++second) save_for_a_second();
  EXPECT_EQ(askers.size(), kMembers - 1);
  EXPECT_LE(asked_at_once, kMembers * 2 / 3);
}

TEST_F(TrimmingLag, StaysBoundedWhileMembersRestartInTurn) {
  start(/*voters=*/16);
  for (std::size_t member = 1; member < 16; ++member) {
    network.kill(member);
    save_for_a_second();
    network.start(member);
    save_for_a_second();
    save_for_a_second();
  }
  EXPECT_LT(ratio(lag_max, 1s), two_rounds_and(/*leases=*/2));
}

}  // namespace
}  // namespace tallyrun::engine
