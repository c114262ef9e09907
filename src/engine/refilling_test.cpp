#include "engine/test_network.h"

namespace tallyrun::engine {
namespace {

TEST(Refilling, GivesNoCutThatIsOlderThanTheLostDisk) {
  constexpr std::uint64_t kBatches = 20;
  TestNetwork network{4};
  network.start_all();
  for (std::uint64_t number = 1; number <= kBatches; ++number)
    network.save(1, number, std::string(100'000, 'x'));
  network.run(5s);
  network.wipe_replicas(0);
  network.start(0);

  std::optional<quorum::Tips> cut;
  bool is_asking = false;
  const auto on_cut = [&](const auto& certificate) {
    if (certificate.ok()) cut = (*certificate)->tips();
    is_asking = false;
  };
  ASSERT_TRUE(network.run_until([&] {
    if (!cut && !std::exchange(is_asking, true))
      network[0].certify_cut(network.now + 10s, on_cut, network.now);
    return cut.has_value();
  }));
  EXPECT_EQ((*cut)[member_at(1)].next_sequence, kBatches + 1);
}

}  // namespace
}  // namespace tallyrun::engine
