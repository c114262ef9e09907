// Receipts stop when a majority has ceased to store the stream, and only then.
#include <gmock/gmock.h>

#include "base/known_issue.h"
#include "custody/state/periods.h"
#include "engine/test_network.h"

namespace tallyrun::engine {
namespace {

using custody::Reason;
using custody::State;

Duration lease_of(TestNetwork& network) {
  const multicast::Status measured = network[0].status(network.now).multicast;
  return custody::Periods{measured.heartbeat_period, measured.round_trip_max}.lease();
}

class Receipts : public testing::Test {
 protected:
  void SetUp() override {
    network.start_all();
    network.run(2s);
  }
  void fill_disk(std::size_t member) {
    network.node(member).disk.set_capacity(network.node(member).disk.used_bytes() + 2000);
  }
  // Saves a batch every half second, until one is refused or half a minute is over.
  void save_until_refused() {
    for (const Instant began = network.now; network.now < began + 30s; network.run(500ms)) {
      refusal = network.refusal(0, network.batch(0, saved + 1, std::string(10'000, 'a')));
      if (refusal) return;
      ++saved;
      last_receipt_after = network.now - began;
    }
  }
  void expect_to_stop_within_a_lease() {
    save_until_refused();
    EXPECT_EQ(refusal, Reason::kNotReplicated);
    EXPECT_LE(last_receipt_after, lease_of(network));
    EXPECT_EQ(network.state(0), State::kNotReplicated);
  }

  TestNetwork network{3};
  std::uint64_t saved = 0;
  std::optional<Reason> refusal;
  Duration last_receipt_after{};
};

TEST_F(Receipts, StopWhenThePeersDisksAreFullAndGoOnWhenOneHasRoom) {
  for (const std::size_t peer : {1, 2}) fill_disk(peer);
  expect_to_stop_within_a_lease();
  EXPECT_THAT(network.status(0).detail, testing::HasSubstr("m1, m2"));
  EXPECT_TRUE(network.status(0).streams[1].not_storing);
  EXPECT_EQ(network.save(0, 1, std::string(10'000, 'a')).sequence, 1) << "a retry is answered";

  network.node(1).disk.set_capacity(UINT64_MAX);
  ASSERT_TRUE(network.run_until_serving(0));
  EXPECT_EQ(network.save(0, saved + 1, "b").sequence, saved + 1);
  EXPECT_FALSE(network.status(0).streams[1].not_storing);
}

TEST_F(Receipts, StopWhenThePeersDisksHang) {
  for (const std::size_t peer : {1, 2}) network.node(peer).slow_executor = custody::Executor::kReplicas;
  expect_to_stop_within_a_lease();
}

TEST_F(Receipts, StopWhenOnlyHeartbeatsGetThrough) {
  network.passes = [](std::size_t, std::size_t, ByteView datagram) {
    return as_text(datagram).find("aaaaaaaa") == std::string_view::npos;
  };
  expect_to_stop_within_a_lease();
}

TEST_F(Receipts, DoNotBeginAgainWithARestart) {
  for (const std::size_t peer : {1, 2}) fill_disk(peer);
  save_until_refused();
  network.kill(0);
  network.start(0);
  for (int attempt = 0; attempt < 10; ++attempt)
    ASSERT_TRUE(network.refusal(0, network.batch(0, saved + 1, "b")).has_value());
  EXPECT_EQ(network.state(0), State::kNotReplicated);
}

TEST_F(Receipts, DoNotBeginAgainWithEveryRestartOfAPeer) {
  for (const std::size_t peer : {1, 2}) fill_disk(peer);
  save_until_refused();
  for (int restart = 0; restart < 10; ++restart) {
    network.kill(1);
    network.start(1);
    network.run(2s);
    EXPECT_EQ(network.state(0), State::kNotReplicated);
  }
}

TEST_F(Receipts, DoNotBeginAgainWithLateNewsOfWhatAPeerStoredLongAgo) {
  network.kill(2);
  bool is_heard = false;
  network.passes = [&](std::size_t from, std::size_t, ByteView datagram) {
    return from == 1 ? is_heard : as_text(datagram).find("bbbbbbbb") == std::string_view::npos;
  };
  network.save(0, 1, "a");
  ASSERT_TRUE(network.run_until_read({1}, 0, {"a"}));
  network.save(0, 2, std::string(100, 'b'));
  network.run(3 * lease_of(network));

  is_heard = true;
  EXPECT_TRUE(network.refusal(0, network.batch(0, 3, "c")).has_value());
}

TEST_F(Receipts, GoOnWhileAMajorityStores) {
  fill_disk(2);
  save_until_refused();
  EXPECT_EQ(refusal, std::nullopt);
  EXPECT_TRUE(network.status(0).streams[2].not_storing);
}

// A block is forwarded only once its receipt has left, and that may be waiting for its client.
TEST_F(Receipts, StopBehindABlockThatIsNotForwarded) {
  std::optional<custody::Outcome> held;
  network[0].submit(
      network.batch(0, ++saved, "a"), network.now + 1s,
      [&](custody::Outcome outcome) { held = std::move(outcome); }, network.now);
  save_until_refused();
  EXPECT_EQ(refusal, Reason::kNetworkBusy);
  EXPECT_LE(last_receipt_after, lease_of(network));
}

// m0's key is retired at a block that is then lost. So the peers take the block before it only once one under
// the present key is built on it.
TEST_F(Receipts, GoOnOnceTheEpochBlockHasVouchedForThoseUnderARetiredKey) {
  network.isolate({0});
  network.save(0, 1, "a");
  const auto backup = network.node(0).disk.snapshot();
  network.save(0, 2, "lost");
  ledger::Roster next = *network.roster;
  next.members[0].keys = {test_key(0, kNextKey).public_key()};
  next.members[0].retired_keys = {{test_key(0).public_key(), network.status(0).streams[0].tip}};
  network.rewind(0, *backup);
  network.roster = network.enact(next);
  ASSERT_TRUE(network[1].set_roster(network.roster, network.now).ok());
  network.node(0).keys = {test_key(0, kNextKey)};
  network.run(2s);
  network.heal();
  network.start(0);
  network.run(30s);
  ASSERT_EQ(network.read_committed(1, 0), Payloads{"a"});

  ASSERT_EQ(network.refusal(0, network.batch(0, 3, "b")), std::nullopt);
  EXPECT_TRUE(network.run_until_read({0, 1, 2}, 0, {"a", "b"}));
  saved = 3;
  for (const std::size_t peer : {1, 2}) fill_disk(peer);
  expect_to_stop_within_a_lease();
}

// Whatever the nodes try. What is too much for a link is dropped, and the rest is not delayed.
void narrow_links(TestNetwork& network, Rate rate) {
  network.settings.multicast.uplink_hint = network.settings.multicast.downlink_hint = rate;
  network.passes = [&network, rate, busy_until = std::map<std::size_t, Instant>{}](
                       std::size_t, std::size_t to, ByteView datagram) mutable {
    Instant& until = busy_until[to];
    if (until > network.now + 100ms) return false;
    until = std::max(until, network.now) + rate.time_for(static_cast<double>(datagram.size()));
    return true;
  };
}

bool is_at_fault(State state) { return state != State::kServing && state != State::kNetworkBusy; }

TEST(AnOrigin, IsOnlyBusyWhileOneBlockTakesSeveralLeasesToArrive) {
  TestNetwork network{3};
  narrow_links(network, Rate::megabits(1));
  network.start_all();
  network.save(0, 1, std::string(3'000'000, 'a'));
  const Instant began = network.now;
  ASSERT_TRUE(network.run_until(
      [&] { return is_at_fault(network.state(0)) || network[1].delivery().fetch(member_at(0), 1).ok(); }));
  EXPECT_TRUE(network[1].delivery().fetch(member_at(0), 1).ok());
  EXPECT_GT(network.now - began, 20s);
  EXPECT_TRUE(network.run_until_serving(0));
}

// m1 is needed for the majority, and catches up on a block that takes it several leases.
TEST(KnownIssueOfALargeBacklog, AnIdleOriginGoesOnSaving) {
  TestNetwork network{3};
  network.start_all();
  network.kill(1);
  network.save(0, 1, std::string(3'000'000, 'a'));
  ASSERT_TRUE(network.run_until([&] { return network[2].delivery().fetch(member_at(0), 1).ok(); }));
  narrow_links(network, Rate::megabits(1));
  network.start(1);
  network.run(3s);
  network.kill(2);
  network.run(14s);
  ASSERT_FALSE(network[1].delivery().fetch(member_at(0), 1).ok());
  const std::optional<Reason> refusal = network.refusal(0, network.batch(0, 2, "b"));
  EXPECT_EQ(network.state(0), State::kNetworkBusy);
  EXPECTED_TO_FAIL(EXPECT_EQ(refusal, std::nullopt));
  ASSERT_TRUE(network.run_until([&] { return network[1].delivery().fetch(member_at(0), 1).ok(); }));
  EXPECT_EQ(network.save(0, 2, "b").sequence, 2);
}

// m4 is far away and on a narrow link, or feigns that.
class BesideAFarMember : public testing::Test {
 protected:
  void SetUp() override {
    for (const std::size_t index : {0, 1, 2, 3}) network.start(index);
    network.settings.multicast.uplink_hint = Rate::megabits(0.5);
    network.start(4);
    network.make_late(4);
    network.run(30s);
    ASSERT_GT(lease_of(network), 10s);
  }
  // For how long that member gives receipts, up to a minute.
  Duration time_of_saving(std::size_t origin) {
    const Instant began = network.now;
    Duration last_receipt_after{};
    while (last_receipt_after < 1min &&
           !network.refusal(origin, network.batch(origin, ++numbers[origin], std::string(1000, 'a')))) {
      last_receipt_after = network.now - began;
      network.run(200ms);
    }
    return last_receipt_after;
  }

  TestNetwork network{5};
  std::map<std::size_t, std::uint64_t> numbers;
};

TEST_F(BesideAFarMember, ANodeThatHearsOnlyThatOneSavesNoLonger) {
  network.save(0, ++numbers[0], "a");
  network.isolate({0, 4});
  EXPECT_LE(time_of_saving(0), 6200ms);
}

TEST_F(BesideAFarMember, ANodeWhoseStreamOnlyThatOneStoresSavesNoLonger) {
  for (const std::size_t peer : {1, 2, 3}) network.node(peer).slow_executor = custody::Executor::kReplicas;
  EXPECT_LE(time_of_saving(0), 6200ms);
}

TEST_F(BesideAFarMember, AllGoOnSavingThoughItIsNeededForTheQuorum) {
  network.kill(3);
  EXPECT_GE(time_of_saving(0), 1min);
  EXPECT_GE(time_of_saving(4), 1min);
}

// The small batches fit the origin's rate, but no peer can store them before the block that crawls.
TEST(AnOrigin, GivesNoReceiptsBehindABlockThatIsUnderwayForOverALease) {
  TestNetwork network{3};
  network.start_all();
  network.run(2s);
  Instant next_drip = network.now;
  network.passes = [&](std::size_t, std::size_t, ByteView datagram) {
    if (as_text(datagram).find("aaaaaaaa") == std::string_view::npos) return true;
    if (network.now < next_drip) return false;
    next_drip = network.now + 100ms;
    return true;
  };
  network.save(0, 1, std::string(1'000'000, 'a'));
  network.run(lease_of(network));

  for (std::uint64_t number = 2; number < 10; ++number)
    ASSERT_EQ(network.refusal(0, network.batch(0, number, "b")), Reason::kNetworkBusy);
  ASSERT_FALSE(network[1].delivery().fetch(member_at(0), 1).ok());
  EXPECT_EQ(network.state(0), State::kNetworkBusy);
  network.passes = [](std::size_t, std::size_t, ByteView) { return true; };
  EXPECT_EQ(network.save(0, 2, "b").sequence, 2);
}

// Every member is in touch, and has room. The streams should get on, if slowly, and no origin should say that
// its peers have ceased to store.
void expect_to_go_on_serving(Rate link) {
  const Members members{0, 1, 2, 3, 4};
  TestNetwork network{members.size()};
  network.polls_only_when_due = true;
  narrow_links(network, link);
  network.start_all();
  std::vector<Reply> replies;
  for (const std::size_t origin : members)
    replies.push_back(network.offer(origin, network.batch(origin, 1, std::string(1'000'000, 'a')), 30s));
  for (const Reply& reply : replies) {
    ASSERT_TRUE(network.run_until([&] { return reply->has_value(); }));
    ASSERT_TRUE(std::holds_alternative<custody::Saved>(reply->value()));
  }

  const auto is_not_replicated = [&](std::size_t origin) {
    return network.state(origin) == State::kNotReplicated;
  };
  EXPECT_FALSE(network.run_until([&] { return std::ranges::any_of(members, is_not_replicated); }));
  for (const std::size_t origin : members)
    EXPECT_TRUE(network[0].delivery().fetch(member_at(origin), 1).ok());
}

TEST(AnOrigin, GoesOnServingOnOverloadedLinksThatDropWithoutQueueing) {
  for (const double megabits : {0.6, 0.62, 0.655, 1.0}) {
    SCOPED_TRACE(megabits);
    expect_to_go_on_serving(Rate::megabits(megabits));
  }
}

// The receivers' memory holds one of the blocks at a time, and each takes longer than a lease.
TEST(AnOrigin, IsOnlyBusyWhileItsLargeBlockWaitsForItsTurn) {
  constexpr std::size_t kBytes = 1'500'000;
  const Members members{0, 1, 2, 3};
  TestNetwork network{members.size()};
  network.polls_only_when_due = true;
  network.settings.custody.payload_bytes_max = kBytes;
  network.settings.multicast.block_bytes_max = network.settings.custody.block_bytes_max();
  network.settings.multicast.memory_bytes = 2 * kBytes;
  narrow_links(network, Rate::megabits(2));
  network.start_all();
  for (const std::size_t origin : members) {
    network.offer(origin, network.batch(origin, 1, std::string(kBytes, 'a')), 30s);
    network.run(1s);
  }

  EXPECT_FALSE(network.run_until([&] {
    return std::ranges::any_of(members, [&](std::size_t it) { return is_at_fault(network.state(it)); });
  }));
  for (const std::size_t origin : members)
    EXPECT_TRUE(network[0].delivery().fetch(member_at(origin), 1).ok());
}

}  // namespace
}  // namespace tallyrun::engine
