// What m3 certifies and claims once it is removed. No voter tells it any more how far the streams go.
#include <gmock/gmock.h>

#include "engine/test_network.h"

namespace tallyrun::engine {
namespace {

using Certified = absl::StatusOr<std::shared_ptr<const quorum::Certificate>>;

class ARemovedMember : public testing::Test {
 protected:
  void SetUp() override { network.start_all(); }

  ledger::Receipt commit(std::size_t origin, const Payloads& all) {
    const ledger::Receipt receipt = network.save(origin, all.size(), all.back());
    EXPECT_TRUE(network.run_until_committed({0, 1, 2, 3}, origin, all));
    network.run(2s);
    return receipt;
  }
  void remove(std::optional<ledger::StreamEnd> end = {}) {
    ledger::Roster next = *network.roster;
    next.former_members = {next.members.back()};
    next.former_members.back().end = end;
    next.members.pop_back();
    network.roster = network.enact(next);
    for (const std::size_t index : {0, 3})
      ASSERT_EQ(network[index].set_roster(network.roster, network.now), absl::OkStatus());
    network.run(10s);
    ASSERT_EQ(network.state(3), custody::State::kRemoved);
  }
  // A cut, unless there is a receipt.
  std::shared_ptr<std::optional<Certified>> ask(std::optional<ledger::Receipt> receipt = {}) {
    const auto answer = std::make_shared<std::optional<Certified>>();
    const auto keep = [answer](Certified certified) { *answer = std::move(certified); };
    receipt ? network[3].certify(*receipt, network.now + 30s, keep, network.now)
            : network[3].certify_cut(network.now + 30s, keep, network.now);
    return answer;
  }
  Certified await(const std::shared_ptr<std::optional<Certified>>& answer) {
    EXPECT_TRUE(network.run_until([&] { return answer->has_value(); }));
    return answer->value();
  }
  ledger::Sequence cut_of_first_stream() {
    network.run(2s);
    const Certified cut = await(ask());
    return cut.ok() ? (*cut)->tips()[member_at(0)].next_sequence : 0;
  }

  TestNetwork network{4};
};

TEST_F(ARemovedMember, GivesNoCutFromABackupThatARebootHides) {
  commit(0, {"a"});
  const auto image = network.node(3).disk.snapshot();
  commit(0, {"a", "b"});
  remove();
  ASSERT_EQ(cut_of_first_stream(), 3);
  network.lose_power(3);
  network.rewind(3, *image);
  network.start(3);
  network.run(2s);
  EXPECT_THAT(await(ask()).status().ToString(), testing::HasSubstr("declare-current"));
  EXPECT_TRUE(absl::IsUnavailable(network[3].may_claim(Claim::kEnd, network.now)));
}

TEST_F(ARemovedMember, GivesCutsAfterACrashAndOnItsOperatorsWordAfterAReboot) {
  commit(0, {"a"});
  remove();
  network.kill(3);
  network.start(3);
  EXPECT_EQ(cut_of_first_stream(), 2);
  network.lose_power(3);
  network.start(3);
  ASSERT_EQ(network[3].declare_current(network.now), absl::OkStatus());
  EXPECT_EQ(cut_of_first_stream(), 2);
}

TEST_F(ARemovedMember, ConfirmsNoCommitBeyondTheGovernorsEnd) {
  commit(3, {"a"});
  const ledger::Tip end = network.status(3).streams.at(3).tip;
  const ledger::Receipt beyond = commit(3, {"a", "b"});
  remove({{end}});
  std::optional<absl::Status> awaited;
  network[3].await(
      beyond, custody::Level::kCommitted, kNever, [&](absl::Status it) { awaited = std::move(it); },
      network.now);
  network.run(1s);
  EXPECT_TRUE(absl::IsFailedPrecondition(awaited.value()));
  EXPECT_TRUE(absl::IsFailedPrecondition(await(ask(beyond)).status()));
}

TEST_F(ARemovedMember, KeepsItsStreamInCutsIfThatIsClosedJustAtItsFloor) {
  ledger::Roster next = *network.roster;
  next.retention = 20s;
  ASSERT_EQ(network[0].set_roster(network.roster = network.enact(next), network.now), absl::OkStatus());
  commit(3, {"a"});
  const ledger::Tip end = network.status(3).streams.at(3).tip;
  ASSERT_TRUE(network.run_until_trimmed(3, 3, 2));
  network.save(3, 2, "b");
  network.run(2s);
  remove({{end}});
  EXPECT_EQ(await(ask()).value()->tips()[member_at(3)], end);
}

TEST_F(ARemovedMember, EndsARoundOfCertificatesWhereTheGovernorsEndItsStream) {
  const ledger::Receipt within = commit(3, {"a"});
  const ledger::Tip end = network.status(3).streams.at(3).tip;
  const ledger::Receipt beyond = commit(3, {"a", "b"});
  network.passes = [](std::size_t, std::size_t, ByteView it) {
    return !carries<custody::SignatureReply>(it);
  };
  const auto first = ask(within), second = ask(beyond);
  network.run(100ms);
  remove({{end}});
  network.passes = [](auto...) { return true; };
  EXPECT_TRUE(absl::IsFailedPrecondition(await(second).status()));
  const Certified certified = await(first);
  ASSERT_EQ(certified.status(), absl::OkStatus());
  EXPECT_EQ(quorum::verify(**certified, *network.roster).status(), absl::OkStatus());
}

}  // namespace
}  // namespace tallyrun::engine
