// A node whose own log cannot be mended never starts. What does not depend on that log goes on.
#include "engine/test_damage.h"
#include "engine/test_network.h"

namespace tallyrun::engine {
namespace {

TEST(RuinedLog, DoesNotKeepTheNodeFromLearningOfItsConsumers) {
  TestNetwork network{3};
  network.start_all();
  network.save(0, 1, "ruined everywhere");
  ASSERT_TRUE(network.run_until_committed({0, 1, 2}, 0, {"ruined everywhere"}));
  ASSERT_EQ(network.commit(0, "ledger", {}), absl::OkStatus());
  network.isolate({0});
  network.save(0, 2, "ruined here");
  network.run(2s);
  network.lose_power(0);
  spoil_text(network.node(0).disk, "ruined here");
  for (const std::size_t member : {0, 1, 2}) spoil_text(network.node(member).disk, "ruined everywhere");
  network.heal();
  network.start(0);
  network.run(20s);
  ASSERT_EQ(network.state(0), custody::State::kStarting);
  std::optional<absl::Status> removal;
  network[0].remove_consumer(
      "ledger", [&](absl::Status status) { removal = std::move(status); }, network.now);
  ASSERT_TRUE(network.run_until([&] { return removal.has_value(); }));
  EXPECT_EQ(removal, absl::OkStatus());
}

TEST(RuinedLog, IsNamedByANodeThatWaitsForItsStartToCommit) {
  TestNetwork network{3};
  network.start_all();
  network.save(0, 1, "ruined here");
  network.run(2s);
  network.passes = [](std::size_t, std::size_t, ByteView datagram) { return !carries_chunk(datagram); };
  network.kill(0);
  network.start(0);
  const auto says = [&](std::string_view words) {
    return network.run_until([&] { return network.status(0).detail.find(words) != std::string::npos; });
  };
  ASSERT_TRUE(says("to store this start"));
  spoil_text(network.node(0).disk, "ruined here");
  network.read(0, 0).IgnoreError();
  EXPECT_TRUE(says("move the origin log aside"));
}

}  // namespace
}  // namespace tallyrun::engine
