// m3 is removed while its ledger has yet to read two batches of m0.
#include "engine/test_network.h"

namespace tallyrun::engine {
namespace {

class ARemovedMembersConsumer : public testing::Test {
 protected:
  void SetUp() override {
    network.start_all();
    ASSERT_EQ(commit(1), absl::OkStatus());
    for (const std::uint64_t number : {1, 2}) network.save(0, number, "a");
    ASSERT_TRUE(network.run_until_committed({3}, 0, {"a", "a"}));
    ledger::Roster next = *network.roster;
    next.former_members = {next.members.back()};
    next.members.pop_back();
    ASSERT_EQ(network[0].set_roster(network.roster = network.enact(next), network.now), absl::OkStatus());
    network.run(10s);
    ASSERT_EQ(network.state(3), custody::State::kRemoved);
  }
  absl::Status commit(ledger::Sequence next, const std::string& name = "books") {
    return network.commit(3, name, {{{member_at(0), {next}}}});
  }
  absl::StatusOr<ledger::Sequence> resume(const std::string& name = "books") {
    network.run(1s);
    const absl::StatusOr<ledger::Cursor> cursor = network.resume(3, name, {.origins = {member_at(0)}});
    TALLYRUN_TRY(cursor);
    return cursor->of(member_at(0)).next;
  }

  TestNetwork network{4};
};

TEST_F(ARemovedMembersConsumer, IsConfirmedAndResumedAfterACrash) {
  for (const ledger::Sequence next : {2, 3}) {
    EXPECT_EQ(commit(next), absl::OkStatus());
    network.kill(3);
    network.start(3);
    EXPECT_EQ(resume().value_or(0), next);
  }
}

TEST_F(ARemovedMembersConsumer, IsNotResumedFromADiskThatMayHaveGoneBack) {
  const auto image = network.node(3).disk.snapshot();
  for (const bool reboots : {false, true}) {
    for (const char* name : {"books", "younger"}) ASSERT_EQ(commit(2, name), absl::OkStatus());
    if (reboots) network.lose_power(3);
    network.rewind(3, *image);
    network.start(3);
    for (const char* name : {"books", "younger"})
      EXPECT_TRUE(absl::IsFailedPrecondition(resume(name).status())) << name << reboots;
    EXPECT_EQ(commit(2), absl::OkStatus());
    EXPECT_EQ(resume().value_or(0), 2);
  }
}

TEST_F(ARemovedMembersConsumer, KeepsItsPositionWhenOnlyTheReplicasAreLost) {
  ASSERT_EQ(commit(2), absl::OkStatus());
  network.wipe_replicas(3);
  for (int starts = 0; starts < 2; ++starts) {
    network.start(3);
    EXPECT_EQ(resume().value_or(0), 2);
    network.kill(3);
  }
}

// It has caught up on its streams, but has yet to hear which attestation the voters hold.
TEST(AMemberThatIsRemovedWhileStarting, KeepsItsConsumersPositions) {
  TestNetwork network{4};
  network.start_all();
  ASSERT_EQ(network.commit(3, "books", {{{member_at(0), {1}}}}), absl::OkStatus());
  network.run(3s);
  network.kill(3);
  network.passes = [](std::size_t, std::size_t, ByteView it) {
    return !carries<quorum::AttestationReply>(it);
  };
  network.start(3);
  ASSERT_TRUE(network.run_until_serving(3));
  ledger::Roster next = *network.roster;
  next.former_members = {next.members.back()};
  next.members.pop_back();
  ASSERT_EQ(network[0].set_roster(network.roster = network.enact(next), network.now), absl::OkStatus());
  ASSERT_TRUE(network.run_until([&] { return network.state(3) == custody::State::kRemoved; }));
  network.run(1s);
  EXPECT_EQ(network.resume(3, "books", {.origins = {member_at(0)}}).status(), absl::OkStatus());
}

TEST(AMemberThatIsRemovedWhileStarting, KeepsThemAlsoIfItHasLostItsReplicas) {
  TestNetwork network{4};
  network.start_all();
  ASSERT_EQ(network.commit(3, "books", {{{member_at(0), {1}}}}), absl::OkStatus());
  network.run(3s);
  network.wipe_replicas(3);
  network.isolate({3});
  network.start(3);
  ledger::Roster next = *network.roster;
  next.former_members = {next.members.back()};
  next.members.pop_back();
  ASSERT_EQ(network[0].set_roster(network.enact(next), network.now), absl::OkStatus());
  network.run(3s);
  network.heal();
  ASSERT_TRUE(network.run_until([&] { return network.state(3) == custody::State::kRemoved; }));
  network.run(1s);
  EXPECT_EQ(network.resume(3, "books", {.origins = {member_at(0)}}).status(), absl::OkStatus());
}

}  // namespace
}  // namespace tallyrun::engine
