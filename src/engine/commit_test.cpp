// Committed reading and certificates, through whole engines.
#include <gmock/gmock.h>

#include "custody/delivering/inventory.h"
#include "engine/test_network.h"

namespace tallyrun::engine {
namespace {

using Certified = absl::StatusOr<std::shared_ptr<const quorum::Certificate>>;
using Code = absl::StatusCode;

class Commits : public testing::Test {
 protected:
  Commits() {
    network.polls_only_when_due = true;
    network.start_all();
    for (const std::size_t node : {0, 1, 2, 3})
      EXPECT_TRUE(network.run_until([&] { return !network[node].is_catching_up(network.now); }));
  }

  std::unique_ptr<custody::Subscription> subscribe(std::size_t node) {
    return network[node].delivery().subscribe({.origins = {member_at(0)}, .committed = true}, [] {});
  }
  // Of the first member's stream, by a new subscriber.
  std::size_t batches_read(std::size_t node) {
    std::size_t count = 0;
    for (const auto reading = subscribe(node)->read(SIZE_MAX).value(); const custody::Run& run : reading.runs)
      count += run.batches.size();
    return count;
  }
  [[nodiscard]] bool run_until_committed(const Members& nodes, std::size_t count) {
    return network.run_until([&] {
      return std::ranges::all_of(nodes, [&](std::size_t node) { return batches_read(node) == count; });
    });
  }
  std::shared_ptr<std::optional<Certified>> ask(std::size_t node,
                                                std::optional<ledger::Receipt> receipt = {}) {
    const auto answer = std::make_shared<std::optional<Certified>>();
    const auto keep = [answer](Certified certified) { *answer = std::move(certified); };
    const Instant deadline = network.now + 5s;
    receipt ? network[node].certify(*receipt, deadline, keep, network.now)
            : network[node].certify_cut(deadline, keep, network.now);
    network.node(node).has_news = true;
    return answer;
  }
  Certified certify(std::size_t node, std::optional<ledger::Receipt> receipt = {}) {
    const auto answer = ask(node, receipt);
    EXPECT_TRUE(network.run_until([&] { return answer->has_value(); }));
    return answer->value();
  }
  ledger::Sequence certified_until(const Certified& certified, std::size_t origin = 0) const {
    EXPECT_EQ(certified.status(), absl::OkStatus());
    EXPECT_EQ(quorum::verify(*certified.value(), *network.roster).status(), absl::OkStatus());
    return (*certified)->tips()[member_at(origin)].next_sequence;
  }

  TestNetwork network{4};
};

TEST_F(Commits, WaitForAQuorumWhileTentativeReadersDoNot) {
  network.save(0, 1, "a");
  ASSERT_TRUE(run_until_committed({0, 1, 2, 3}, 1));
  network.isolate({2, 3});
  const ledger::Receipt receipt = network.save(0, 2, "b");
  std::optional<absl::Status> awaited;
  network[0].await(
      receipt, custody::Level::kCommitted, kNever, [&](absl::Status it) { awaited = std::move(it); },
      network.now);

  ASSERT_TRUE(network.run_until_read({0, 1}, 0, {"a", "b"}));
  EXPECT_EQ(certify(0, receipt).status().code(), Code::kDeadlineExceeded);
  EXPECT_EQ(batches_read(0), 1);
  EXPECT_EQ(batches_read(1), 1);
  EXPECT_EQ(network.status(1).streams[0].next_committed, 2);
  EXPECT_EQ(awaited, std::nullopt);

  network.isolate({3});
  EXPECT_TRUE(run_until_committed({0, 1, 2}, 2));
  EXPECT_EQ(awaited, absl::OkStatus());
  EXPECT_EQ(certified_until(certify(0, receipt)), 3);
}

TEST_F(Commits, AReaderLearnsWhyItWaitsAndWhenThatIsOver) {
  const auto reader = subscribe(1);
  network.run(20s);
  EXPECT_TRUE(reader->read(SIZE_MAX)->empty());
  network.isolate({2, 3});
  network.save(0, 1, "a");
  network.run(20s);
  for (const auto& told : {reader->read(SIZE_MAX).value(), subscribe(1)->read(SIZE_MAX).value()}) {
    EXPECT_THAT(told.waiting, testing::Optional(testing::EndsWith("hears only 2. Silent: m2, m3")));
    EXPECT_TRUE(told.runs.empty() && told.faults.empty());
  }
  EXPECT_TRUE(reader->read(SIZE_MAX)->empty());
  EXPECT_EQ(network[1].delivery().fetch_committed(member_at(0), 1).status().code(), Code::kUnavailable);

  network.heal();
  network.run(20s);
  const custody::Reading told = reader->read(SIZE_MAX).value();
  EXPECT_EQ(told.waiting, "");
  EXPECT_EQ(told.runs.size(), 1);
  EXPECT_TRUE(network[1].delivery().fetch_committed(member_at(0), 1).ok());
}

TEST_F(Commits, AreNotPassedByANamedConsumer) {
  ASSERT_EQ(network.commit(1, "ledger", {}), absl::OkStatus());
  network.isolate({2, 3});
  network.save(0, 1, "a");
  ASSERT_TRUE(network.run_until([&] { return network[1].delivery().awaits_commit(member_at(0), 1); }));
  const ledger::Cursor after{{{member_at(0), {2}}}};
  EXPECT_EQ(network.commit(1, "ledger", after).code(), Code::kUnavailable);

  network.heal();
  ASSERT_TRUE(run_until_committed({1}, 1));
  ASSERT_TRUE(network.run_until_serving(1));
  EXPECT_EQ(network.resume(1, "ledger")->of(member_at(0)).next, 1);
  EXPECT_EQ(network.commit(1, "ledger", after), absl::OkStatus());
}

TEST_F(Commits, SurviveARestartWithoutAnyPeer) {
  network.save(0, 1, "a");
  ASSERT_TRUE(run_until_committed({1}, 1));
  network.isolate({0, 1});
  network.save(0, 2, "b");
  network.run(2s);
  network.isolate({1});
  network.kill(1);
  network.start(1);
  network.run(10ms);
  EXPECT_EQ(batches_read(1), 1);
}

TEST_F(Commits, AreFoundAgainWhenAllHaveLostTheirRecords) {
  network.save(0, 1, "a");
  ASSERT_TRUE(run_until_committed({0, 1, 2, 3}, 1));
  network.run(2s);
  for (std::size_t node = 0; node < 4; ++node) {
    network.stop(node);
    network.node(node).spoil_record("commits");
  }
  network.start_all();
  EXPECT_TRUE(run_until_committed({0, 1, 2, 3}, 1));
}

TEST_F(Commits, ReachAMemberThatHearsOnlyOneOther) {
  network.passes = [](std::size_t from, std::size_t to, ByteView) {
    return std::max(from, to) < 3 || std::min(from, to) == 2;
  };
  network.run(5s);
  network.save(0, 1, "a");
  EXPECT_TRUE(run_until_committed({3}, 1));
}

TEST_F(Commits, GoOnUnderOtherVoters) {
  network.isolate({2, 3});
  const ledger::Receipt receipt = network.save(0, 1, "a");
  ledger::Roster next = *network.roster;
  next.former_members = {std::exchange(next.members.back(), test_member(4))};
  next.fit_voters();
  network.roster = network.enact(next);
  network.add_node();
  network.start(4);
  ASSERT_EQ(network[0].set_roster(network.roster, network.now), absl::OkStatus());

  EXPECT_FALSE(run_until_committed({0}, 1)) << "two are no quorum of the old voters";
  network.isolate({3});
  EXPECT_TRUE(run_until_committed({0, 1, 2}, 1));
  EXPECT_EQ(certified_until(certify(0, receipt)), 2);

  network.run(2s);
  network.isolate({2, 3});
  EXPECT_EQ(certified_until(certify(0, network.save(0, 2, "b"))), 3);
  EXPECT_TRUE(run_until_committed({0, 1}, 2));
}

TEST_F(Commits, OutlastAnEndThatTheGovernorsPutBeforeThem) {
  network.save(0, 1, "a");
  const ledger::Tip early = network.status(0).streams[0].tip;
  network.save(0, 2, "b");
  ASSERT_TRUE(run_until_committed({1}, 2));
  ledger::Roster next = *network.roster;
  next.former_members = {next.members.front()};
  next.former_members[0].end = {early};
  next.members.erase(next.members.begin());
  network.roster = network.enact(next);
  ASSERT_EQ(network[1].set_roster(network.roster, network.now), absl::OkStatus());
  network.run(2s);

  const auto subscription = subscribe(1);
  const custody::Reading reading = subscription->read(SIZE_MAX).value();
  EXPECT_EQ(reading.runs.size(), 2);
  EXPECT_THAT(reading.faults.at(0).message, testing::HasSubstr("committed up to batch 2"));
  EXPECT_EQ(subscription->read(SIZE_MAX).status().code(), Code::kDataLoss);
  EXPECT_EQ(certified_until(certify(1)), 2) << "or no stream of the cut could be read";
}

// m3 is down, and lacks that commit.
class AnEndBeforeACommit : public testing::Test {
 protected:
  void SetUp() override {
    network.start_all();
    network.save(0, 1, "a");
    ASSERT_TRUE(network.run_until_committed({3}, 0, {"a"}));
    network.kill(3);
    const ledger::Tip early = network.status(0).streams[0].tip;
    network.save(0, 2, "b");
    ASSERT_TRUE(network.run_until_committed({1, 2}, 0, {"a", "b"}));
    next.former_members = {next.members.front()};
    next.members.erase(next.members.begin());
    close_at(early);
  }
  void close_at(const ledger::Tip& tip) {
    next.former_members[0].end = {tip};
    network.roster = network.enact(next);
    ASSERT_EQ(network[1].set_roster(network.roster, network.now), absl::OkStatus());
  }
  custody::Reading read() {
    return network[3].delivery().subscribe({.committed = true}, [] {})->read(SIZE_MAX).value();
  }

  TestNetwork network{4};
  ledger::Roster next = *network.roster;
};

TEST_F(AnEndBeforeACommit, IsToldAlsoToTheReadersOfANodeThatLacksIt) {
  network.start(3);
  network.run(20s);
  const custody::Reading reading = read();
  EXPECT_EQ(reading.runs.size(), 1);
  ASSERT_EQ(reading.faults.size(), 1);
  EXPECT_THAT(reading.faults[0].message, testing::HasSubstr("committed up to batch 2"));

  close_at(network.status(1).streams[0].tip);
  EXPECT_TRUE(network.run_until_committed({3}, 0, {"a", "b"}));
  network.run(2s);
  EXPECT_TRUE(read().faults.empty());
}

TEST_F(Commits, ManyClientsShareTheVotersSignatures) {
  std::vector<ledger::Receipt> receipts;
  for (std::uint64_t number = 1; number <= 20; ++number) receipts.push_back(network.save(0, number, "a"));
  ASSERT_TRUE(run_until_committed({0}, 20));
  std::size_t requests = 0;
  network.passes = [&](std::size_t, std::size_t, ByteView datagram) {
    for (const custody::Message& message : messages_in(datagram))
      requests += std::holds_alternative<custody::SignatureRequest>(message) ? 1 : 0;
    return true;
  };
  std::vector<std::shared_ptr<std::optional<Certified>>> batches, cuts;
  for (std::size_t index = 0; index < 2000; ++index) {
    batches.push_back(ask(0, receipts[index % receipts.size()]));
    cuts.push_back(ask(0));
  }
  network.run(1s);

  for (const auto& answers : {batches, cuts}) {
    EXPECT_EQ(certified_until(answers[0]->value()), 21);
    for (const auto& answer : answers) ASSERT_EQ(answer->value(), answers[0]->value());
  }
  EXPECT_EQ(certified_until(certify(0)), 21);
  EXPECT_LE(requests, 6);
}

TEST_F(Commits, TheCertificateOfAnOldBatchIsForItsOwnBlockAlsoAfterAllHaveRestarted) {
  const ledger::Receipt first = network.save(0, 1, "a");
  network.save(0, 2, "b");
  network.save(1, 1, "c");
  network.run(2s);
  for (std::size_t node = 0; node < 4; ++node) network.stop(node);
  network.start_all();
  network.run(1s);

  EXPECT_EQ(certified_until(certify(0, first)), 2);
  EXPECT_EQ(certified_until(certify(2), 0), 3);
  EXPECT_EQ(certified_until(certify(2), 1), 2);
}

TEST_F(Commits, NoCutGoesBackAtARemovedMemberWhoseDiskWasOnceFull) {
  network.save(0, 1, "a");
  ASSERT_TRUE(run_until_committed({3}, 1));
  ASSERT_EQ(certified_until(certify(3)), 2);
  store::MemoryFileSystem& disk = network.node(3).disk;
  disk.set_capacity(disk.used_bytes() + 300'000);
  network.save(0, 2, std::string(500'000, 'b'));
  network.run(3s);
  ledger::Roster next = *network.roster;
  next.retention = 1s;
  next.former_members = {next.members.back()};
  next.members.pop_back();
  ASSERT_EQ(network[0].set_roster(network.roster = network.enact(next), network.now), absl::OkStatus());
  ASSERT_TRUE(network.run_until_trimmed(0, 0, 3));
  network.run(10s);
  for (const std::size_t voter : {0, 1, 2}) {
    network.kill(voter);  // or it would still have that block in mind
    network.start(voter);
    ASSERT_TRUE(network.run_until_serving(voter));
  }
  disk.set_capacity(100'000'000);
  const Certified cut = certify(3);
  EXPECT_TRUE(!cut.ok() || (*cut)->streams.contains(member_at(0)));
}

TEST_F(Commits, ACutIsStoredBeforeAnybodyGetsIt) {
  network.run(1s);
  network.node(1).busy_executor = custody::Executor::kCommits;
  network.save(0, 1, "a");
  ASSERT_TRUE(run_until_committed({0, 2, 3}, 1));
  ASSERT_TRUE(network.run_until_held(1, 0, 2));
  network.run(1s);
  const auto cut = ask(1);
  network.run(1s);
  EXPECT_FALSE(cut->has_value());

  TestNetwork::Node& node = network.node(1);
  node.busy_executor.reset();
  for (custody::Job& job : std::exchange(node.waiting, {})) node.post(job());
  network.run(100ms);
  EXPECT_EQ(certified_until(cut->value()), 2);
}

TEST_F(Commits, AStreamThatIsToBeErasedStaysInCutsThoughOthersHaveErasedIt) {
  ASSERT_EQ(network.commit(0, "ledger", {}), absl::OkStatus());
  network.save(3, 1, "last");
  ASSERT_TRUE(network.run_until_committed({0, 1, 2}, 3, {"last"}));
  network.kill(3);
  ledger::Roster next = *network.roster;
  next.retention = 2s;
  next.former_members = {next.members.back()};
  next.former_members[0].end = {.tip = network.status(0).streams[3].tip, .trimmed = true};
  next.members[0].suspended = true;  // or the others would keep it too
  next.members.pop_back();
  ASSERT_EQ(network[0].set_roster(network.roster = network.enact(next), network.now), absl::OkStatus());
  for (const std::size_t voter : {1, 2}) {
    ASSERT_TRUE(network.run_until_trimmed(voter, 3, 2));
    network.run(5s);
    network.stop(voter);
    network.start(voter);
    ASSERT_TRUE(network.run_until_serving(voter));
  }
  const Certified cut = certify(0);
  EXPECT_EQ(certified_until(cut, 3), 2);
  EXPECT_THAT(network[1].inventory()->missing((*cut)->tips()).value(), testing::IsEmpty());

  ASSERT_EQ(network.commit(0, "ledger", {{{member_at(3), {2}}}}), absl::OkStatus());
  ASSERT_TRUE(network.run_until_trimmed(0, 3, 2));
  EXPECT_EQ(certified_until(certify(0), 3), 2);
}

TEST_F(Commits, ALedgerOfCutsIsToldOfAnErasedStreamThatItsCursorDoesNotName) {
  network.save(3, 1, "unread");
  ASSERT_TRUE(network.run_until_committed({0, 1, 2}, 3, {"unread"}));
  network.kill(3);
  ledger::Roster next = *network.roster;
  next.retention = 2s;
  next.former_members = {next.members.back()};
  next.former_members[0].end = {.tip = network.status(0).streams[3].tip, .trimmed = true};
  next.members.pop_back();
  ASSERT_EQ(network[0].set_roster(network.roster = network.enact(next), network.now), absl::OkStatus());
  for (const std::size_t member : {0, 1, 2}) ASSERT_TRUE(network.run_until_trimmed(member, 3, 2));
  // In the end no disk is left that has held the stream.
  for (const std::size_t member : {0, 1, 2}) {
    network.wipe(member);
    network.start(member);
    ASSERT_TRUE(network.run_until_serving(member));
    network.run(10s);
  }
  const Certified cut = certify(0);
  ASSERT_EQ(certified_until(cut, 3), 2);
  const quorum::Tips tips = (*cut)->tips();
  const auto read_from = [&](const ledger::Cursor& start) {
    return network[1].inventory()->read({network.roster->network, tips, start}).status().code();
  };
  EXPECT_EQ(read_from({}), absl::StatusCode::kOutOfRange);
  EXPECT_EQ(read_from({{{member_at(3), ledger::Position::at(tips.at(member_at(3)))}}}),
            absl::StatusCode::kOk);
}

TEST_F(Commits, AnEmptyNetworkHasAnEmptyCut) {
  network.run(1s);
  EXPECT_EQ(certified_until(certify(3)), 1);
}

TEST(CommitsOfALoneMember, NeedOnlyItsOwnVote) {
  TestNetwork network{1};
  network.polls_only_when_due = true;
  network.start_all();
  std::optional<absl::Status> answer;
  network[0].certify(
      network.save(0, 1, "a"), kNever, [&](const Certified& it) { answer = it.status(); }, network.now);
  network.run(100ms);
  EXPECT_EQ(answer, absl::OkStatus());
}

}  // namespace
}  // namespace tallyrun::engine
