// m3 saves a batch or two, and is removed.
#include <gmock/gmock.h>

#include "base/known_issue.h"
#include "custody/delivering/inventory.h"
#include "engine/test_network.h"
#include "ledger/roster_codec.h"

namespace tallyrun::engine {
namespace {

using testing::HasSubstr;
using enum absl::StatusCode;

class Departure : public testing::Test {
 protected:
  void SetUp() override {
    network.set_retention(20s);
    network.start_all();
    save(1, "a", {0, 1, 2});
  }

  void save(std::uint64_t number, const std::string& payload, const Members& holders) {
    const ledger::Sequence sequence = network.save(3, number, payload).sequence;
    ASSERT_TRUE(network.run_until_read(holders, 3, {payload}, {sequence}));
  }
  void apply() {
    network.roster = network.enact(next);
    ASSERT_TRUE(network[0].set_roster(network.roster, network.now).ok());
    network.run(2s);
  }
  void remove() {
    network.kill(3);
    next.former_members.push_back(next.members.back());
    next.members.pop_back();
    apply();
  }
  void close_at(std::size_t holder, bool trimmed = false) {
    next.former_members[0].end = {network.status(holder).streams.at(3).tip, trimmed};
    if (trimmed) next.retention = 1s;
    apply();
  }
  void move_replicas_aside(std::size_t member) {
    network.wipe_replicas(member);
    network.start(member);
  }
  // What a subscriber of that stream alone gets, and how its subscription ends.
  using Reading = std::pair<std::size_t, absl::StatusCode>;
  Reading read(std::size_t reader, ledger::Position from = {},
               std::vector<MemberId> origins = {member_at(3)}) {
    const auto subscription =
        network[reader].delivery().subscribe({origins, {{{member_at(3), from}}}}, [] {});
    for (std::size_t batches = 0;;) {
      const auto reading = subscription->read(1000);
      if (!reading.ok() || reading->empty()) return {batches, reading.status().code()};
      for (const custody::Run& run : reading->runs) batches += run.batches.size();
    }
  }
  void wipe(std::size_t member) {
    network.wipe(member);
    network.start(member);
  }

  TestNetwork network{4};
  ledger::Roster next = *network.roster;
};

TEST_F(Departure, TellsTheMembersClientsThatItIsLeavingAndOfNoFork) {
  next.members[3].leaving = true;
  apply();
  EXPECT_EQ(network.refusal(3, network.batch(3, 2, "b")), custody::Reason::kLeft);
}

TEST_F(Departure, LeavesAStreamThatWipedAndNewMembersGet) {
  remove();
  wipe(1);
  EXPECT_TRUE(network.run_until_read_to_end({1}, 3, {"a"}));

  next.members.push_back(test_member(4));
  apply();
  network.add_node();
  network.start(4);
  EXPECT_TRUE(network.run_until_read_to_end({4}, 3, {"a"}));
}

TEST_F(Departure, LeavesNoStreamThatANewMemberCallsStalled) {
  ASSERT_TRUE(network.run_until_trimmed(0, 3, 2));
  save(2, "b", {0, 1, 2});
  next.members[3].producers[0].revoked_in = next.version + 1;
  apply();
  remove();
  network.run(20s);
  next.members.push_back(test_member(4));
  apply();
  network.add_node();
  network.start(4);
  EXPECT_TRUE(network.run_until_held(4, 3, 3));
  EXPECT_THAT(network.node(4).log, testing::Not(HasSubstr("stalled")));
}

TEST_F(Departure, WhatOnlyOneMemberGotAllGet) {
  network.isolate({2, 3});
  save(2, "b", {2});
  remove();
  network.heal();
  EXPECT_TRUE(network.run_until_read_to_end({0, 1, 2}, 3, {"a", "b"}));
}

// m0 recovers without what only m3 holds of its stream. m1 hears of that start, but does not get the roster.
TEST_F(Departure, WhatItAloneHeldOfAnothersStreamDoesNotComeBack) {
  network.isolate({0, 3});
  network.save(0, 1, "lost");
  ASSERT_TRUE(network.run_until_read({3}, 0, {"lost"}));
  network.wipe(0);
  network.isolate({3});
  network.passes = [](std::size_t, std::size_t to, ByteView datagram) {
    return to != 1 || as_text(datagram).find(ledger::kRosterMagic) == std::string_view::npos;
  };
  const auto old_roster = network.roster;
  network.start(0);
  ASSERT_TRUE(network.run_until_serving(0));
  network.save(0, 2, "b");
  remove();
  network.run(1s);

  network.isolate({1, 3});
  network.roster = old_roster;
  network.start(3);
  network.run(20s);
  network.heal();
  EXPECT_TRUE(network.run_until_read({1}, 0, {"b"}));
}

// One peer of three is no majority, and one of two is. Once m3 still counted as that one.
TEST_F(Departure, WhatItAloneHasStoredConfirmsNoCommit) {
  network.isolate({0, 3});
  std::optional<absl::Status> result;
  network[0].commit(
      "ledger", {}, [&](absl::Status status) { result = status; }, network.now);
  network.run(1s);
  remove();
  ASSERT_TRUE(network.run_until([&] { return result.has_value(); }));
  EXPECT_TRUE(absl::IsUnavailable(*result));
}

TEST_F(Departure, AWipedMemberGoesOnFromTheLastCheckpoint) {
  ASSERT_TRUE(network.run_until_trimmed(0, 3, 2));
  save(2, "b", {0});
  remove();
  wipe(1);
  EXPECT_TRUE(network.run_until([&] { return read(1, {2}) == Reading(1, kNotFound); }));
  EXPECT_TRUE(absl::IsOutOfRange(network.read(1, 3).status()));
}

TEST_F(Departure, DamageIsMendedUpToTheEndThoughNobodyHasWhatLayBeyond) {
  network.kill(0);
  network.kill(2);
  save(2, "b", {1});
  network.run(2s);
  network.kill(1);
  for (const auto& [path, size] : network.node(1).disk.files()) {
    if (path.starts_with("replicas") && path.ends_with(".segment")) network.node(1).disk.lose_file(path);
  }
  network.kill(3);
  for (const std::size_t member : {0, 1, 2}) network.start(member);
  remove();
  close_at(0);
  ASSERT_GT(network.status(1).streams.at(3).damaged_bytes, 0);
  EXPECT_TRUE(network.run_until_read_to_end({1}, 3, {"a"}));
}

TEST_F(Departure, DamageAcrossTheEndIsMendedThoughAnIntactBlockFollows) {
  save(2, "doomed before the end", {0, 1, 2});
  network.kill(0);
  network.kill(2);
  save(3, "doomed after the end", {1});
  save(4, "intact", {1});
  network.run(2s);
  network.kill(1);
  network.kill(3);
  store::MemoryFileSystem& disk = network.node(1).disk;
  for (const auto& [path, size] : disk.files()) {
    Bytes bytes(size);
    ASSERT_TRUE(disk.open(path, store::Access::kRead).value()->read(0, bytes).ok());
    for (const std::string_view doomed : {"doomed before", "doomed after"}) {
      if (const std::size_t at = as_text(bytes).find(doomed); at != std::string_view::npos)
        disk.flip_bit(path, 8 * at);
    }
  }
  for (const std::size_t member : {0, 1, 2}) network.start(member);
  remove();
  close_at(0);
  ASSERT_EQ(network.status(0).streams.at(3).tip.height, 2);
  EXPECT_TRUE(network.run_until_read_to_end({1}, 3, {"a", "doomed before the end"}));
  EXPECT_EQ(network.status(1).streams.at(3).tip.height, 4);
}

// m3 dies, and is not removed. Only m1 has had its last batches.
class DeadMember : public Departure {
 protected:
  void lose_at_m1(const std::vector<std::string>& last_batches) {
    save(2, "doomed, but held by all", {0, 1, 2});
    for (const std::size_t member : {0, 2}) network.kill(member);
    for (std::size_t index = 0; index < last_batches.size(); ++index)
      save(3 + index, last_batches[index], {1});
    network.run(2s);
    for (const std::size_t member : {1, 3}) network.kill(member);
    store::MemoryFileSystem& disk = network.node(1).disk;
    for (const auto& [path, size] : disk.files()) {
      Bytes bytes(size);
      ASSERT_TRUE(disk.open(path, store::Access::kRead).value()->read(0, bytes).ok());
      const std::string_view text = as_text(bytes);
      for (std::size_t at = text.find("doomed"); at != text.npos; at = text.find("doomed", at + 1))
        flipped.emplace_back(path, 8 * at);
    }
    for (const auto& [path, bit] : flipped) disk.flip_bit(path, bit);
    for (const std::size_t member : {0, 1, 2}) network.start(member);
  }
  bool delivers_what_all_held() { return network.run_until_read({1}, 3, {"a", "doomed, but held by all"}); }

  std::vector<std::pair<std::string, std::uint64_t>> flipped;
};

// Nothing tells m1 that its disk will give the right bytes again.
class PassingDamage : public DeadMember {
 protected:
  void SetUp() override {
    DeadMember::SetUp();
    lose_at_m1({"doomed"});
  }
  void let_it_pass() {
    network.run(60s);
    for (const auto& [path, bit] : flipped) network.node(1).disk.flip_bit(path, bit);
    network.kill(1);
    network.start(1);
    network.run(5s);
  }
};

TEST_F(PassingDamage, CostsNoBatchOfADeadMember) {
  let_it_pass();
  EXPECT_TRUE(network.run_until_read({0, 1, 2}, 3, {"a", "doomed, but held by all", "doomed"}));
}

TEST_F(PassingDamage, CostsNoBatchBeyondAnEndThatWasSetTooEarly) {
  remove();
  close_at(0);
  let_it_pass();
  EXPECT_TRUE(network.run_until_read_to_end({1}, 3, {"a", "doomed, but held by all"}));
  close_at(1);
  EXPECT_TRUE(network.run_until_read_to_end({0, 1, 2}, 3, {"a", "doomed, but held by all", "doomed"}));
}

TEST_F(PassingDamage, BeyondTheEndIsGivenUpWithTheStream) {
  remove();
  close_at(0);
  network.run(60s);
  ASSERT_GT(network.status(1).streams.at(3).damaged_bytes, 0);
  close_at(0, /*trimmed=*/true);
  EXPECT_TRUE(network.run_until([&] { return network.status(1).streams.at(3).damaged_bytes == 0; }));
}

TEST_F(DeadMember, ADamagedEndIsMendedAsFarAsPeersHaveIt) {
  lose_at_m1({"doomed"});
  EXPECT_TRUE(delivers_what_all_held());
  EXPECT_TRUE(network.run_until_committed({1}, 3, {"a", "doomed, but held by all"}));
  EXPECT_TRUE(absl::IsUnavailable(network[1].delivery().fetch(member_at(3), 3).status()));

  network.start(3);
  EXPECT_TRUE(network.run_until_read({0, 1, 2}, 3, {"a", "doomed, but held by all", "doomed"}));
}

TEST_F(DeadMember, DamageIsMendedAsFarAsPeersHaveItThoughAnIntactBlockFollows) {
  lose_at_m1({"doomed", "intact"});
  EXPECT_TRUE(delivers_what_all_held());
}

TEST_F(DeadMember, APeersDamagedEndLetsASoundNodeGetHealthy) {
  lose_at_m1({"doomed"});
  network.kill(0);
  network.start(0);
  ASSERT_TRUE(network.run_until_serving(0));
  const auto is_healthy = [&] { return !network[0].is_catching_up(network.now); };
  EXPECT_TRUE(network.run_until(is_healthy));
}

TEST_F(DeadMember, APeerWithADamagedEndVouchesForNoWipedNode) {
  lose_at_m1({"doomed"});
  wipe(0);
  network.run(60s);
  EXPECT_FALSE(network.status(0).streams.at(3).current);
}

TEST_F(DeadMember, TheOnlyHolderOfADamagedEndGetsHealthy) {
  lose_at_m1({"doomed"});
  ASSERT_TRUE(network.run_until_serving(1));
  const auto is_healthy = [&] { return !network[1].is_catching_up(network.now); };
  EXPECT_TRUE(network.run_until(is_healthy));
  EXPECT_EQ(network.read_committed(1, 3), (Payloads{"a", "doomed, but held by all"}));
}

using KnownIssueOfADeadMember = DeadMember;

TEST_F(KnownIssueOfADeadMember, ADamagedEndIsMendedThoughItsCommitsWereNotRecorded) {
  lose_at_m1({"doomed"});
  network.kill(1);
  network.node(1).spoil_record("commits");
  network.start(1);
  EXPECTED_TO_FAIL(EXPECT_TRUE(delivers_what_all_held()));

  // A remedy.
  move_replicas_aside(1);
  EXPECT_TRUE(delivers_what_all_held());
}

TEST_F(DeadMember, AnEndBehindTheOnlyPeersDamageIsCalledStalled) {
  lose_at_m1({"doomed", "intact"});
  remove();
  network.kill(2);
  close_at(1);
  const auto stream = [&] { return network.status(0).streams.at(3); };
  ASSERT_TRUE(network.run_until([&] { return network[0].roster()->former_members.at(0).end.has_value(); }));
  ASSERT_EQ(stream().next_sequence, 3);
  ASSERT_TRUE(network.run_until([&] { return !network.read_all(0).faults.empty(); }));
  EXPECT_EQ(network.read_all(0).faults[0].kind, custody::StreamFault::Kind::kStalled);
  for (const std::size_t member : {0, 1}) EXPECT_TRUE(network[member].is_catching_up(network.now)) << member;
}

TEST_F(Departure, DamageIsStillMended) {
  remove();
  network.kill(1);
  for (const auto& [path, size] : network.node(1).disk.files()) {
    if (path.starts_with("replicas") && path.ends_with(".segment")) network.node(1).disk.lose_file(path);
  }
  network.start(1);
  EXPECT_TRUE(network.run_until_read_to_end({1}, 3, {"a"}));
}

TEST_F(Departure, ASubscriberIsToldWhenItHasReadAClosedStreamToItsEnd) {
  remove();
  network.wipe(1);
  network.start(1);
  EXPECT_EQ(read(1), Reading(0, kOk)) << "it has not got there yet";
  EXPECT_TRUE(network.run_until([&] { return read(1) == Reading(1, kNotFound); }));
  EXPECT_EQ(read(1, {}, {member_at(0), member_at(3)}), Reading(1, kOk));
  EXPECT_EQ(read(1, {}, {}), Reading(1, kOk));
  EXPECT_EQ(read(1, {3}), Reading(0, kFailedPrecondition));
}

TEST_F(Departure, AnEndThatWasSetTooEarlyIsReportedAndCanBeMoved) {
  network.isolate({2, 3});
  save(2, "b", {2});
  remove();
  close_at(0);
  network.heal();
  network.run(20s);
  EXPECT_THAT(network.node(2).log, HasSubstr("before batches that this node holds"));
  for (const std::size_t reader : {0, 2}) EXPECT_EQ(read(reader), Reading(1, kNotFound));
  EXPECT_EQ(network.status(0).streams.at(3).tip.height, 1);

  close_at(2);
  for (const std::size_t reader : {0, 2})
    EXPECT_TRUE(network.run_until([&] { return read(reader) == Reading(2, kNotFound); }));
}

TEST_F(Departure, AWipedMemberDoesNotBelieveTheEndInItsOldRoster) {
  network.isolate({2, 3});
  save(2, "b", {2});
  remove();
  close_at(0);
  const auto outdated = network.roster;
  network.heal();
  network.run(2s);
  close_at(2);
  ASSERT_TRUE(network.run_until_read_to_end({1}, 3, {"a", "b"}));

  network.isolate({1});
  network.roster = outdated;
  wipe(1);
  network.run(10s);
  EXPECT_TRUE(absl::IsUnavailable(network[1].delivery().fetch(member_at(3), 2).status()));
  const auto subscription = network[1].delivery().subscribe({{member_at(3)}, {{{member_at(3), {3}}}}}, [] {});
  EXPECT_TRUE(subscription->read(1000).value().empty());
  EXPECT_EQ(read(1, {2}), Reading(0, kOk));
  network.heal();
  EXPECT_TRUE(network.run_until([&] { return absl::IsNotFound(subscription->read(1000).status()); }));
}

TEST_F(Departure, TheOperatorCanTrimTheStreamButNotBeforeANamedConsumerHasPassedIt) {
  ASSERT_TRUE(network[2].enrol("ledger", {}, custody::Scope::kAllStreams, network.now).ok());
  next.members[2].suspended = true;  // or the others would keep it too
  remove();
  close_at(0, /*trimmed=*/true);
  wipe(1);
  for (const std::size_t reader : {0, 1}) {
    ASSERT_TRUE(network.run_until_trimmed(reader, 3, 2));
    EXPECT_EQ(read(reader), Reading(0, kOutOfRange));
    // The wiped one says nothing of the end until it has heard that its roster is the newest.
    if (reader == 1) {
      ASSERT_TRUE(network.run_until([&] { return read(1, {2}) != Reading(0, kOk); }));
    }
    EXPECT_EQ(read(reader, {2}), Reading(0, kNotFound));
  }
  network.run(10s);
  EXPECT_EQ(read(2), Reading(1, kNotFound));
  ASSERT_TRUE(
      network[2].enrol("ledger", {{{member_at(3), {2}}}}, custody::Scope::kAllStreams, network.now).ok());
  EXPECT_TRUE(network.run_until_trimmed(2, 3, 2));
}

TEST_F(Departure, AReaderIsToldThatNoMoreComesOfACopyThatIsKeptForAnotherConsumer) {
  ASSERT_TRUE(network.commit(2, "idle", {}).ok());
  network.kill(2);
  save(2, "b", {0, 1});
  next.members[2].suspended = true;
  remove();
  close_at(0, /*trimmed=*/true);
  for (const std::size_t member : {0, 1}) ASSERT_TRUE(network.run_until_trimmed(member, 3, 3));
  network.start(2);
  ASSERT_TRUE(network.run_until([&] { return !network.read_all(2).faults.empty(); }));
  EXPECT_EQ(network.read_all(2).faults.front().kind, custody::StreamFault::Kind::kIncomplete);
  EXPECT_EQ(read(2), Reading(1, kOk));

  ASSERT_TRUE(
      network[2].enrol("idle", {{{member_at(3), {2}}}}, custody::Scope::kAllStreams, network.now).ok());
  ASSERT_TRUE(network.run_until_trimmed(2, 3, 3));
  EXPECT_EQ(read(2, {2}), Reading(0, kOutOfRange));
  EXPECT_TRUE(network.run_until([&] { return !network.status(2).streams.at(3).incomplete; }));
}

TEST_F(Departure, AReaderIsNotToldSoWhileTheRestIsArriving) {
  for (const std::size_t member : {1, 2}) ASSERT_TRUE(network.commit(member, "idle", {}).ok());
  network.kill(2);
  const std::string large(300'000, 'b');
  save(2, large, {0, 1});
  remove();
  close_at(0, /*trimmed=*/true);
  network.passes = [&, open_at = network.now](std::size_t, std::size_t to, ByteView datagram) mutable {
    if (to != 2 || !carries_chunk(datagram)) return true;
    if (network.now < open_at) return false;
    open_at = network.now + 100ms;
    return true;
  };
  network.start(2);
  network.run(20s);
  ASSERT_EQ(network.status(2).streams.at(3).tip.height, 1);
  EXPECT_THAT(network.read_all(2).faults, testing::IsEmpty());
  network.passes = [](auto...) { return true; };
  EXPECT_TRUE(network.run_until_read_to_end({2}, 3, {"a", large}));
}

TEST_F(Departure, IsNoEndToANodeThatIsCutOff) {
  remove();
  close_at(0);
  ASSERT_TRUE(network.run_until_read_to_end({1}, 3, {"a"}));
  network.isolate({1});
  network.run(20s);
  EXPECT_EQ(network[1].delivery().fetch(member_at(3), 2).status().code(), kUnavailable);
  EXPECT_EQ(network.commit(1, "ledger", {{{member_at(4), {1}}}}).code(), kUnavailable);
}

TEST_F(Departure, RefutesNoCutAtANodeWhoseRosterMayBeOld) {
  std::shared_ptr<const quorum::Certificate> cut;
  network.run(1s);
  network[0].certify_cut(
      network.now + 10s, [&](const auto& it) { cut = it.value(); }, network.now);
  ASSERT_TRUE(network.run_until([&] { return cut != nullptr; }));
  network.stop(1);
  network.isolate({1});
  next.former_members = {next.members.back()};
  next.members.pop_back();
  next.former_members[0].end = ledger::StreamEnd{};
  network.roster = network.enact(next);
  network.start(1);
  EXPECT_EQ(network[1].inventory()->check(*cut).code(), kUnavailable);
}

}  // namespace
}  // namespace tallyrun::engine
