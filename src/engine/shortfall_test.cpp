// The governors expel m4, and close its stream at a block that few members have, or none.
#include "engine/test_hostile_origin.h"

namespace tallyrun::engine {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;
using testing::IsEmpty;
using Kind = custody::StreamFault::Kind;

class ClosedAhead : public HostileOrigin {
 protected:
  void close_at(const ledger::Tip& end) {
    ledger::Roster next = *network.roster;
    if (next.former_members.empty()) {
      next.former_members.push_back(next.members.back());
      next.members.pop_back();
    }
    next.former_members[0].end = {end};
    ASSERT_TRUE(network[0].set_roster(network.roster = network.enact(next), network.now).ok());
  }
  void expect_told_that_it_is_incomplete(std::size_t member, std::string_view why) {
    ASSERT_TRUE(network.run_until([&] { return stream_at(member).incomplete; }));
    const std::vector<custody::StreamFault> faults = network.read_all(member).faults;
    ASSERT_THAT(faults, ElementsAre(Field(&custody::StreamFault::kind, Kind::kIncomplete)));
    EXPECT_THAT(faults[0].message, HasSubstr(why));
    EXPECT_THAT(network.node(member).log, HasSubstr("tallyrun roster close m4 --shorten"));
  }
};

TEST_F(ClosedAhead, ArrivesFromItsOnlyHolderOnceDisksThatWereFullHaveRoomAgain) {
  network.start_all();
  network.isolate({3, 4});
  const std::string payload(20'000, 'a');
  network.save(4, 1, payload);
  ASSERT_TRUE(network.run_until_held(3, 4, 2));
  close_at(stream_at(4).tip);
  network.run(2s);
  for (const std::size_t member : {0, 1, 2})
    network.node(member).disk.set_capacity(network.node(member).disk.used_bytes());
  network.heal();
  network.run(20s);
  for (const std::size_t member : {0, 1, 2}) {
    ASSERT_EQ(stream_at(member).tip, ledger::Tip{});
    network.node(member).disk.set_capacity(UINT64_MAX);
  }
  EXPECT_TRUE(network.run_until_read_to_end(kHonest, 4, {payload}));
}

TEST_F(ClosedAhead, ArrivesFromItsOnlyHolderUnderARetiredKeyAndARevokedProducer) {
  network.start_all();
  network.isolate({3, 4});
  const Payloads saved{6, std::string(600'000, 'a')};
  for (std::size_t index = 0; index < saved.size(); ++index) network.save(4, index + 1, saved[index]);
  ASSERT_TRUE(network.run_until_held(3, 4, 7));
  ledger::Roster next = *network.roster;
  next.members[4].producers[0].revoked_in = 2;
  next.members[4].keys = {test_key(4, kNextKey).public_key()};
  next.members[4].retired_keys = {{test_key(4).public_key()}};
  network.roster = network.enact(next);
  close_at(stream_at(4).tip);
  network.kill(4);
  network.heal();
  EXPECT_TRUE(network.run_until_read_to_end(kHonest, 4, saved));
}

// m3 has another history than the named one, and for a while misreads all but its first block.
TEST_F(ClosedAhead, BlocksThatReadRightAgainAreNotJoinedToTheNamedHistory) {
  begin(24h);
  const auto large = [](char letter) { return std::string(3000, letter); };
  const Payloads held{"a", large('b'), large('c'), large('d')};
  const History named = extend({}, {"A", large('B'), large('C')});
  network.isolate({3});
  hand({3}, extend({}, held));
  network.run(2s);
  network.kill(3);
  network.heal();
  hand({0, 1, 2}, named);
  network.kill(4);
  close_at(named.tip);

  store::MemoryFileSystem& disk = network.node(3).disk;
  std::vector<std::pair<std::string, std::uint64_t>> misread;
  for (const auto& [path, size] : disk.files()) {
    Bytes bytes(size);
    ASSERT_TRUE(disk.open(path, store::Access::kRead).value()->read(0, bytes).ok());
    for (const std::string& payload : std::span{held}.subspan(1)) {
      if (const std::size_t at = as_text(bytes).find(payload); at != std::string_view::npos)
        misread.emplace_back(path, 8 * at);
    }
  }
  ASSERT_EQ(misread.size(), 3);
  for (const auto& [path, bit] : misread) disk.flip_bit(path, bit);
  network.start(3);
  network.run(30s);
  for (const auto& [path, bit] : misread) disk.flip_bit(path, bit);
  network.kill(3);
  network.start(3);
  EXPECT_TRUE(network.run_until([&] { return stream_at(3).forked; }));
  EXPECT_FALSE(network.run_until_read_to_end({3}, 4, {"a", large('b'), large('C')}));
}

TEST_F(ClosedAhead, ReadersAreToldOfAnEndThatNobodySuppliesUntilTheGovernorsShortenTheStream) {
  begin(24h);
  const History held = extend({}, {"a"});
  hand(kHonest, held);
  network.kill(4);
  close_at(extend(held, {"withheld"}).tip);
  for (const std::size_t member : kHonest) expect_told_that_it_is_incomplete(member, "has supplied more");

  close_at(held.tip);
  network.run(2s);
  EXPECT_FALSE(stream_at(1).incomplete);
  EXPECT_THAT(network.read_all(1).faults, IsEmpty());
  EXPECT_TRUE(absl::IsNotFound(network.read(1, 4).status()));
}

TEST_F(ClosedAhead, IsNoLongerCalledIncompleteFromTheMomentThatItsEndHasCome) {
  begin(24h);
  const History named = extend({}, {"a"});
  network.isolate({3});
  hand({3}, named);
  close_at(named.tip);
  expect_told_that_it_is_incomplete(0, "has supplied more");

  network.heal();
  ASSERT_TRUE(network.run_until([&] { return stream_at(0).tip == named.tip; }));
  network.run(5ms);  // for the write's completion
  EXPECT_FALSE(stream_at(0).incomplete);
}

TEST_F(ClosedAhead, ReadersAreToldIfWhatTheyHaveReadDoesNotLeadThere) {
  begin(24h);
  hand(kHonest, extend({}, {"pay m0"}));
  close_at(extend({}, {"pay m1", "b"}).tip);
  expect_told_that_it_is_incomplete(0, "has supplied more");
}

TEST_F(ClosedAhead, ReadersAreToldIfTheirCopyHasMoreBytesThanTheEndButFewerBatches) {
  begin(24h);
  hand(kHonest, extend({}, {std::string(800, 'x')}));
  close_at(extend({}, {"a", "b"}).tip);
  expect_told_that_it_is_incomplete(0, "is of another history");
}

// Every other member has the end. Only the multicast is slow to bring it.
TEST_F(ClosedAhead, AMemberThatMerelyLagsDoesNotCallItIncomplete) {
  network.start_all();
  bool is_starved = true;
  network.passes = [&](std::size_t, std::size_t to, ByteView datagram) {
    return !is_starved || to != 0 || !carries_chunk(datagram);
  };
  network.save(4, 1, "a");
  ASSERT_TRUE(network.run_until_read({1, 2, 3}, 4, {"a"}));
  network.kill(4);
  close_at(stream_at(1).tip);
  EXPECT_FALSE(network.run_until([&] { return stream_at(0).incomplete; }));
  network.isolate({0});
  EXPECT_FALSE(network.run_until([&] { return stream_at(0).incomplete; })) << "nor if it is cut off";
  network.heal();
  is_starved = false;
  EXPECT_TRUE(network.run_until_read_to_end({0}, 4, {"a"}));
}

TEST_F(ClosedAhead, ALargeBlockOnASlowPathIsNotCalledIncomplete) {
  network.start_all();
  network.isolate({3, 4});
  network.save(4, 1, std::string(1'000'000, 'a'));
  ASSERT_TRUE(network.run_until_held(3, 4, 2));
  const ledger::Tip end = stream_at(4).tip;
  close_at(end);
  network.run(2s);
  network.trickle(20'000);
  network.heal();
  for (int second = 0; second < 300 && stream_at(0).tip != end; ++second) network.run(1s);
  EXPECT_EQ(stream_at(0).tip, end);
  EXPECT_THAT(network.node(0).log, testing::Not(HasSubstr("--shorten")));
}

}  // namespace
}  // namespace tallyrun::engine
