// m1 gets a stream only after its origin has restarted twice, and so must ask where an incarnation ends.
#include "engine/test_network.h"

namespace tallyrun::engine {
namespace {

class HeldBlock : public testing::Test {
 protected:
  static constexpr std::size_t kBytes = 500'000;

  HeldBlock() {
    network.settings.custody.payload_bytes_max = kBytes;
    network.passes = [this](std::size_t, std::size_t to, ByteView datagram) {
      std::size_t bytes = 0;
      for (Reader in{datagram}; in.left() > 0;) {
        const multicast::Frame frame = multicast::read_frame(in).value();
        if (const auto* chunk = std::get_if<multicast::Chunk>(&frame)) bytes += chunk->bytes.size();
      }
      if (to != 1) return true;
      if (bytes > 0 && !gets_chunks) return false;
      bytes_sent += bytes;
      return gets_answers || std::ranges::none_of(messages_in(datagram), [](const custody::Message& it) {
               return std::holds_alternative<custody::IncarnationEnd>(it);
             });
    };
    network.start_all();
  }

  void save(std::size_t origin, std::string payload) {
    saved[origin].push_back(payload);
    network.save(origin, saved[origin].size(), std::move(payload));
  }
  void restart(std::size_t origin) {
    network.run(1s);
    network.kill(origin);
    network.start(origin);
    ASSERT_TRUE(network.run_until_serving(origin));
  }
  void save_before_two_restarts(std::size_t origin) {
    save(origin, std::string(kBytes, 'a'));
    restart(origin);
    save(origin, "between");
    restart(origin);
  }
  bool run_until_held() {
    gets_chunks = true;
    return network.run_until([&] { return network.status(1).streams.at(0).fenced; });
  }

  TestNetwork network{6};
  std::map<std::size_t, Payloads> saved;
  bool gets_chunks = false, gets_answers = false;
  std::size_t bytes_sent = 0;
};

TEST_F(HeldBlock, IsNotGatheredAgainThoughTheAnswerIsLateAndItsOriginRestartsOnceMore) {
  save_before_two_restarts(0);
  ASSERT_TRUE(run_until_held());
  bytes_sent = 0;
  restart(0);
  ASSERT_EQ(network.read(1, 0).value(), Payloads{});

  gets_answers = true;
  EXPECT_TRUE(network.run_until_read({1}, 0, saved[0]));
  EXPECT_LT(bytes_sent, kBytes / 2);
}

TEST_F(HeldBlock, TakesLittleMemoryHoweverManyOriginsWithholdTheirAnswers) {
  for (const std::size_t origin : {0, 2, 3, 4, 5}) save_before_two_restarts(origin);
  ASSERT_TRUE(run_until_held());
  // A block that is not held takes memory too, but only until it is judged.
  std::size_t memory_least = SIZE_MAX;
  for (int step = 0; step < 20; ++step) {
    network.run(100ms);
    if (step >= 10)
      memory_least = std::min(memory_least, network[1].status(network.now).multicast.memory_bytes);
  }
  EXPECT_LT(memory_least, kBytes + (1 << 20));

  gets_answers = true;
  for (const auto& [origin, payloads] : saved) EXPECT_TRUE(network.run_until_read({1}, origin, payloads));
}

}  // namespace
}  // namespace tallyrun::engine
