// m0 and m1 reach each other only through m2, which keeps all that it carries from m0 to m1.
#include "engine/test_network.h"
#include "multicast/wire/frames.h"

namespace tallyrun::engine {
namespace {

class Hoarder : public testing::Test {
 protected:
  void SetUp() override {
    network.passes = [this](std::size_t from, std::size_t to, ByteView datagram) {
      if (from == 2 && to == 1 && carries_post(datagram)) {
        hoard.emplace_back(datagram.begin(), datagram.end());
        return !withholds;
      }
      return from + to != 1;
    };
    network.start_all();
    ASSERT_TRUE(network.run_until([&] { return m0_seems_alive(); }));
  }

  static bool carries_post(ByteView datagram) {
    for (Reader in{datagram}; in.left() > 0;) {
      const multicast::Frame frame = multicast::read_frame(in).value();
      const auto* message = std::get_if<multicast::ControlMessage>(&frame);
      if (message && message->route == multicast::ControlMessage::Route::kFromForwarder) return true;
    }
    return false;
  }
  bool m0_seems_alive() { return network[1].status(network.now).multicast.members[0].live; }
  void replay(std::size_t count) {
    ASSERT_GE(hoard.size(), count);
    for (; count > 0; --count, hoard.pop_front()) {
      network[1].on_datagram({member_at(2), hoard.front(), network.now}, network.now);
      network.run(200ms);
    }
  }

  TestNetwork network{3};
  std::deque<Bytes> hoard;
  bool withholds = false;
};

TEST_F(Hoarder, CannotKeepADeadMemberAliveForOneThatHasRestarted) {
  network.run(10s);
  network.kill(0);
  network.kill(1);
  network.start(1);
  replay(25);
  EXPECT_FALSE(m0_seems_alive());
}

TEST_F(Hoarder, CannotHandOverLongAfterwardsWhatItHasWithheld) {
  withholds = true;
  hoard.clear();
  network.run(5s);
  network.kill(0);
  network.run(10s);
  replay(5);
  EXPECT_FALSE(m0_seems_alive());
}

TEST_F(Hoarder, CannotKeepARestartedMemberOutByReplaying) {
  network.run(20s);
  network.kill(0);
  network.start(0);
  replay(50);
  EXPECT_TRUE(m0_seems_alive());
  EXPECT_EQ(network.state(0), custody::State::kServing);
}

// Among many members, one hub drops the heartbeats that are long enough to bear an attestation, and
// carries the rest. The other hubs are honest.
TEST(WithholdingHub, DoesNotInterruptTheSavingOfAMemberThatHasOtherHubs) {
  constexpr std::size_t kMembers = 24, kSignedBytesMin = 100;
  TestNetwork network{kMembers};
  network.settings.multicast.all_hubs_up_to = 8;
  network.start_all();
  network.run(30s);
  const auto is_hub = [&](std::size_t index) {
    return network[index].status(network.now).multicast.members[index].hub;
  };
  std::size_t victim = 0, hubs = 0;
  for (std::size_t index = 0; index < kMembers; ++index) is_hub(index) ? ++hubs : victim = index;
  ASSERT_LT(2 * hubs, kMembers);

  std::vector<int> handed(kMembers);
  std::optional<std::size_t> hostile;
  network.passes = [&](std::size_t from, std::size_t to, ByteView datagram) {
    Bytes kept;
    Writer out{kept};
    for (Reader in{datagram}; in.left() > 0;) {
      const multicast::Frame frame = multicast::read_frame(in).value();
      const auto* message = std::get_if<multicast::ControlMessage>(&frame);
      const bool is_to_carry = message && message->route == multicast::ControlMessage::Route::kToForwarder;
      handed[to] += is_to_carry && from == victim ? 1 : 0;
      if (!is_to_carry || message->body.size() < kSignedBytesMin) write_frame(out, frame);
    }
    if (to != hostile) return true;
    network[to].on_datagram({member_at(from), kept, network.now}, network.now);
    return false;
  };
  network.run(5s);
  hostile = std::ranges::max_element(handed) - handed.begin();

  int seconds_out = 0;
  for (int second = 0; second < 180; ++second) {
    network.run(1s);
    seconds_out += network.state(victim) == custody::State::kServing ? 0 : 1;
  }
  EXPECT_EQ(seconds_out, 0);
}

}  // namespace
}  // namespace tallyrun::engine
