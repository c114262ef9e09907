#include "engine/test_network.h"

namespace tallyrun::engine {
namespace {

// The tips of a node that catches up are old, so the voters must read them from their disks.
TEST(ALaggingCut, IsSignedThoughTheTipsMoveFasterThanTheVotersFindThem) {
  TestNetwork network{4};
  network.start_all();
  std::map<std::vector<quorum::Height>, Instant> found_at;
  network.passes = [&](std::size_t, std::size_t, ByteView datagram) {
    return std::ranges::all_of(messages_in(datagram), [&](const custody::Message& message) {
      const auto* request = std::get_if<custody::SignatureRequest>(&message);
      return request == nullptr ||
             found_at.try_emplace(request->heights, network.now + 8s).first->second <= network.now;
    });
  };
  std::uint64_t number = 1;
  network.save(1, number, "a");
  ASSERT_TRUE(network.run_until_committed({0}, 1, {"a"}));
  network.run(5s);
  std::optional<absl::Status> answer;
  network[0].certify_cut(
      network.now + 60s, [&](const auto& cut) { answer = cut.status(); }, network.now);
  for (; !answer; network.run(100ms)) network.save(1, ++number, "a");
  EXPECT_EQ(answer, absl::OkStatus());
}

}  // namespace
}  // namespace tallyrun::engine
