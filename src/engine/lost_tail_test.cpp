// The governors end m0's stream before its batch "b", which m3 lacks.
#include <gmock/gmock.h>

#include "engine/test_network.h"

namespace tallyrun::engine {
namespace {

// The parameter says whether the stream is to be erased too.
class ALostTail : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    network.start_all();
    network.save(0, 1, "a");
    ASSERT_TRUE(network.run_until_committed({3}, 0, {"a"}));
    network.kill(3);
    next.former_members = {next.members.front()};
    next.former_members[0].end = {.tip = network.status(0).streams[0].tip, .trimmed = GetParam()};
    next.members.erase(next.members.begin());
  }
  void commit_b() {
    network.save(0, 2, "b");
    ASSERT_TRUE(network.run_until_committed({1, 2}, 0, {"a", "b"}));
  }
  void close() {
    network.roster = network.enact(next);
    ASSERT_EQ(network[1].set_roster(network.roster, network.now), absl::OkStatus());
  }
  // How the subscription of a ledger ends that waits at m3 from its start on.
  absl::Status outcome() {
    network.start(3);
    const auto subscription =
        network[3].delivery().subscribe({.origins = {member_at(0)}, .committed = true}, [] {});
    absl::Status status;
    EXPECT_TRUE(network.run_until([&] { return !(status = subscription->read(SIZE_MAX).status()).ok(); }));
    return status;
  }

  TestNetwork network{4};
  ledger::Roster next = *network.roster;
};

TEST_P(ALostTail, IsToldToAReaderThatComesBeforeTheNodeHasAsked) {
  commit_b();
  close();
  EXPECT_THAT(std::string{outcome().message()}, testing::HasSubstr("committed up to batch 2"));
}

TEST_P(ALostTail, IsToldThoughOnlyOneHolderIsLeft) {
  commit_b();
  close();
  network.wipe(2);
  network.start(2);
  EXPECT_THAT(std::string{outcome().message()}, testing::HasSubstr("committed up to batch 2"));
}

TEST_P(ALostTail, ThatWasNeverCommittedLeavesAnOrdinaryEnd) {
  network.isolate({0, 1});
  network.save(0, 2, "b");
  ASSERT_TRUE(network.run_until_held(1, 0, 3));
  network.kill(0);
  close();
  network.heal();
  EXPECT_TRUE(absl::IsNotFound(outcome()));
}

TEST_P(ALostTail, ThatOneLiarHasMadeUpLeavesAnOrdinaryEnd) {
  close();
  int lies = 0;
  multicast::Multicast& liar = network.turn_liar(2);
  network.node(2).on_liar_polled = [&](const multicast::Actions& actions) {
    for (const auto& [peer, text] : actions.messages) {
      if (!std::holds_alternative<custody::KeepingQuery>(custody::parse_message(text).value())) continue;
      const custody::Keeping lie{.incarnation = UINT64_MAX, .words = {{member_at(0), {.kept = 9}}}};
      liar.send_message(peer, custody::encode(lie));
      ++lies;
    }
  };
  EXPECT_TRUE(absl::IsNotFound(outcome()));
  EXPECT_GT(lies, 0);
}

INSTANTIATE_TEST_SUITE_P(KeptOrToBeErased, ALostTail, testing::Bool());

}  // namespace
}  // namespace tallyrun::engine
