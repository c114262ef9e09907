// m1 goes down with a committed batch of m0 that its ledger has not read, and one that is not committed. It
// returns when the floor lies beyond both.
#include <gmock/gmock.h>

#include "base/known_issue.h"
#include "custody/delivering/inventory.h"
#include "custody/keeping/records.h"
#include "engine/test_damage.h"
#include "engine/test_network.h"

namespace tallyrun::engine {
namespace {

class AShortCopy : public testing::Test {
 protected:
  static constexpr MemberId kOrigin = member_at(0);

  void SetUp() override {
    network.settings.custody.wall_clock = [this] { return wall_time(); };
    network.set_retention(5s);
    network.start_all();
    ASSERT_EQ(network.commit(1, "books", {}), absl::OkStatus());
    network.save(0, 1, "unread");
    ASSERT_TRUE(network.run_until_committed({0, 1, 2, 3, 4}, 0, {"unread"}));
    network.run(2s);
    network.isolate({0, 1});
    network.save(0, 2, "tail");
    network.run(500ms);
    network.kill(1);
    network.heal();
  }
  ledger::WallTime wall_time() const {
    return ledger::WallTime{std::chrono::floor<std::chrono::milliseconds>(network.now.time_since_epoch())} +
           clock_ahead;
  }
  void set_suspended(bool is_suspended) {
    ledger::Roster next = *network[2].roster();
    next.members[1].suspended = is_suspended;
    next.retention = is_suspended ? 5s : 24h;
    ASSERT_EQ(network[2].set_roster(network.enact(next), network.now), absl::OkStatus());
  }
  void return_after_a_suspension() {
    for (const std::uint64_t number : {3, 4}) network.save(0, number, "missed");
    floor = network.status(0).streams.at(0).tip;
    set_suspended(true);
    for (const std::size_t member : {0, 2, 3, 4})
      ASSERT_TRUE(network.run_until_trimmed(member, 0, floor.next_sequence));
    for (const std::size_t member : {0, 2, 3, 4}) restart(member, do_voters_forget);
    set_suspended(false);
    network.start(1);
  }
  void restart(std::size_t member, bool forgets_absences = false) {
    network.stop(member);
    if (forgets_absences) lose_record(network.node(member).disk, custody::AbsencesRecord::kName);
    network.start(member);
    ASSERT_TRUE(network.run_until_serving(member));
  }
  absl::StatusOr<custody::CutReader> read_cut(ledger::Position from) {
    return network[1].inventory()->read(
        {.tips = {{kOrigin, network.status(0).streams.at(0).tip}}, .start = {{{kOrigin, from}}}});
  }
  void expect_both_parts() {
    EXPECT_TRUE(network.run_until(
        [&] { return network[1].delivery().fetch_committed(kOrigin, floor.next_sequence).ok(); }));
    EXPECT_TRUE(network.run_until_read({1}, 0, {"new"}, ledger::Position::at(floor)));
    EXPECT_EQ(network.read_committed(1, 0), Payloads{"unread"});
    EXPECT_THAT(network.read_all(1).faults,
                testing::ElementsAre(
                    testing::Field(&custody::StreamFault::kind, custody::StreamFault::Kind::kIncomplete)));
    EXPECT_TRUE(absl::IsOutOfRange(network[1].delivery().fetch(kOrigin, 2).status()));
    EXPECT_TRUE(absl::IsOutOfRange(read_cut({}).status()));
    EXPECT_EQ(read_cut(ledger::Position::at(floor)).status(), absl::OkStatus());
    EXPECT_EQ(network[1].delivery().seek(kOrigin, ledger::WallTime::max()).status(), absl::OkStatus());
    EXPECT_EQ(network.status(1).streams.at(0).damaged_bytes, 0);
    EXPECT_TRUE(network.run_until([&] { return !network[1].is_catching_up(network.now); }));
  }

  TestNetwork network{5};
  std::chrono::milliseconds clock_ahead{};
  ledger::Tip floor;
  bool do_voters_forget = true;  // that the tail is committed
};

class APassedMember : public AShortCopy {
 protected:
  APassedMember() { do_voters_forget = false; }
};

TEST_F(APassedMember, ReadsItsLastBlocksThoughTheVotersHaveTrimmedThem) {
  return_after_a_suspension();
  network.save(0, 5, "new");
  EXPECT_TRUE(network.run_until_read({1}, 0, {"new"}, ledger::Position::at(floor)));
  network.run(30s);
  EXPECT_EQ(network.read_committed(1, 0), (Payloads{"unread", "tail"}));
}

TEST_F(APassedMember, ReadsThemAlsoIfTheVotersRestartedBeforeTheyTrimmed) {
  network.run(10s);
  for (const std::size_t member : {0, 2, 3, 4}) restart(member);
  for (std::uint64_t number = 100; number < 140; ++number) network.save(0, number, "missed");
  return_after_a_suspension();
  network.run(30s);
  EXPECT_EQ(network.read_committed(1, 0), (Payloads{"unread", "tail"}));
}

TEST_F(APassedMember, IsNotToldThatAnOrphanIsCommitted) {
  network.wipe(0);
  network.start(0);
  ASSERT_TRUE(network.run_until_serving(0));
  return_after_a_suspension();
  network.run(30s);
  EXPECT_EQ(network.read_committed(1, 0), Payloads{"unread"});
}

using KnownIssueOfAPassedMember = AShortCopy;

TEST_F(KnownIssueOfAPassedMember, NoVoterRemembersItsLastBlocks) {
  return_after_a_suspension();
  network.run(30s);
  EXPECTED_TO_FAIL(EXPECT_EQ(network.read_committed(1, 0), (Payloads{"unread", "tail"})));
}

TEST_F(AShortCopy, GoesOnFromTheFloorAndKeepsWhatIsUnread) {
  return_after_a_suspension();
  network.save(0, 5, "new");
  expect_both_parts();
  network.lose_power(1);
  network.start(1);
  expect_both_parts();

  EXPECT_TRUE(absl::IsOutOfRange(network.commit(1, "books", {{{kOrigin, {2}}}}))) << "stored, but too late";
  EXPECT_TRUE(network.run_until_trimmed(1, 0, floor.next_sequence));
}

TEST_F(AShortCopy, HasATimeLieBehindItsGapOnlyIfALaterBlockShowsThat) {
  const auto first_since = [&](ledger::WallTime time) {
    return network[1].delivery().seek(kOrigin, time).value().value().next;
  };
  clock_ahead = 1h;
  const ledger::WallTime of_the_missed = wall_time();
  return_after_a_suspension();
  clock_ahead = {};
  ASSERT_TRUE(network.run_until_held(1, 0, floor.next_sequence));
  for (int starts = 1; starts <= 2; ++starts) {
    network.run(10s);
    EXPECT_EQ(first_since(of_the_missed - 1min), 2);
    restart(1);
  }
  network.save(0, 5, "new");
  network.run(2s);
  EXPECT_EQ(first_since(of_the_missed - 1min), 2);
  EXPECT_EQ(first_since(of_the_missed + 1min), floor.next_sequence + 1);
}

TEST_F(AShortCopy, KeepsNoOrphanBeforeTheFloor) {
  network.wipe(0);
  network.start(0);
  ASSERT_TRUE(network.run_until_serving(0));
  return_after_a_suspension();
  EXPECT_TRUE(network.run_until_read({1, 2}, 0, {"tail"}, ledger::Position::at(floor)));
  network.run(2s);
  EXPECT_EQ(network.read_committed(1, 0), Payloads{"unread"});
}

TEST(ACopyThatIsCutOff, OmitsNothingThatPeersHoldBelowTheGovernorsFloor) {
  TestNetwork network{4};
  network.start_all();
  network.save(0, 1, "a");
  ASSERT_TRUE(network.run_until_committed({3}, 0, {"a"}));
  network.isolate({3});
  network.save(0, 2, "b");
  ASSERT_TRUE(network.run_until_committed({1}, 0, {"a", "b"}));
  ledger::Roster next = *network.roster;
  next.members[0].floor = encode(network[1].checkpoint(member_at(0), /*at_end=*/true).value());
  network.roster = network.enact(next);
  for (const std::size_t member : {1, 3})
    ASSERT_EQ(network[member].set_roster(network.roster, network.now), absl::OkStatus());
  network.run(40s);
  network.heal();
  EXPECT_TRUE(network.run_until_read({3}, 0, {"a", "b"}));
}

TEST(ACopyThatGetsOnlySmallPackets, OmitsNothingThatPeersHoldBelowTheGovernorsFloor) {
  TestNetwork network{4};
  network.start_all();
  network.save(0, 1, "a");
  ASSERT_TRUE(network.run_until_committed({3}, 0, {"a"}));
  const auto all = std::exchange(network.passes, [](std::size_t, std::size_t to, ByteView datagram) {
    return to != 3 || !carries_chunk(datagram);
  });
  network.save(0, 2, "b");
  ASSERT_TRUE(network.run_until_committed({1}, 0, {"a", "b"}));
  ledger::Roster next = *network.roster;
  next.members[0].floor = encode(network[1].checkpoint(member_at(0), /*at_end=*/true).value());
  network.roster = network.enact(next);
  for (const std::size_t member : {1, 3})
    ASSERT_EQ(network[member].set_roster(network.roster, network.now), absl::OkStatus());
  network.run(40s);
  network.passes = all;
  EXPECT_TRUE(network.run_until_read({3}, 0, {"a", "b"}));
}

TEST(AnEmptyCopyThatGetsOnlySmallPackets, SkipsNothingThatPeersHoldBelowTheGovernorsFloor) {
  TestNetwork network{4};
  const auto all = std::exchange(network.passes, [](std::size_t, std::size_t to, ByteView datagram) {
    return to != 3 || !carries_chunk(datagram);
  });
  network.start_all();
  network.save(0, 1, "a");
  ASSERT_TRUE(network.run_until_committed({1}, 0, {"a"}));
  ledger::Roster next = *network.roster;
  next.members[0].floor = encode(network[1].checkpoint(member_at(0), /*at_end=*/true).value());
  network.roster = network.enact(next);
  for (const std::size_t member : {1, 3})
    ASSERT_EQ(network[member].set_roster(network.roster, network.now), absl::OkStatus());
  network.run(40s);
  network.passes = all;
  EXPECT_TRUE(network.run_until_committed({3}, 0, {"a"}));
}

TEST(AWipedOrigin, FetchesWhatPeersHoldBelowTheGovernorsFloor) {
  TestNetwork network{4};
  network.start_all();
  network.save(0, 1, "a");
  ASSERT_TRUE(network.run_until_committed({1, 2, 3}, 0, {"a"}));
  ledger::Roster next = *network.roster;
  next.members[0].floor = encode(network[1].checkpoint(member_at(0), /*at_end=*/true).value());
  ASSERT_EQ(network[1].set_roster(network.roster = network.enact(next), network.now), absl::OkStatus());
  network.run(10s);
  network.wipe(0);
  network.start(0);
  ASSERT_TRUE(network.run_until_serving(0));
  network.save(0, 2, "b");
  EXPECT_TRUE(network.run_until_committed({0, 1}, 0, {"a", "b"}));
}

TEST(KnownIssueOfAShortMajority, StoresTheStreamAgainWithinTheRetention) {
  TestNetwork network{4};
  network.start_all();
  network.save(0, 1, "a");
  ASSERT_TRUE(network.run_until_committed({1, 2, 3}, 0, {"a"}));
  network.isolate({0});
  network.save(0, 2, "lost");
  ledger::Roster next = *network.roster;
  next.members[0].floor = encode(network[0].checkpoint(member_at(0), /*at_end=*/true).value());
  network.wipe(0);
  network.run(1s);
  network.heal();
  network.roster = network.enact(next);
  network.start(0);
  network.run(40s);
  const auto goes_on = [&] {
    if (!network.run_until_serving(0)) return false;
    network.save(0, 3, "b");
    return network.run_until([&] { return network[1].delivery().fetch_committed(member_at(0), 3).ok(); });
  };
  EXPECTED_TO_FAIL(EXPECT_TRUE(goes_on()));
  EXPECT_EQ(network.read_committed(1, 0), Payloads{"a"});
}

}  // namespace
}  // namespace tallyrun::engine
