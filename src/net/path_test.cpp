#include "net/path.h"

#include <gtest/gtest.h>

#include <deque>

#include "base/random.h"

namespace tallyrun::net {
namespace {

constexpr int kAnn = 0, kBob = 1;
constexpr Duration kStep = 50ms, kPromise = 10s;

// Each has an IPv4 address, and after it one of IPv6.
Endpoint address_of(int side, int line) {
  return {asio::ip::make_address(line == 0 ? "192.0.2.1" : "2001:db8::1"), static_cast<std::uint16_t>(side)};
}

// The two ends of one path. The parameter is the interval of acknowledgements.
class PathTest : public testing::TestWithParam<Duration> {
 protected:
  struct Side {
    Path path;
    Duration pause = 250ms;  // between its datagrams of data; zero: it has nothing to say
    Instant sent_at = kLongAgo, delivered_at = kLongAgo;
    int messages = 0, challenges = 0;
    bool sends_large = false;
  };
  struct Packet {
    int to = 0;
    Instant arrives;
    bool acknowledges = false;
    std::optional<PathMessage> message;
  };

  PathTest() {
    for (const int side : {kAnn, kBob}) {
      sides_[side].path.set_listed({{address_of(1 - side, 0), 0}, {address_of(1 - side, 1), 1}}, now_);
      sides_[side].path.on_connected(address_of(1 - side, 0), now_);
    }
  }

  void transmit(int from, const Route& route, std::optional<PathMessage> message) {
    const bool acknowledges = sides_[from].path.take_ack(now_);
    if (passes_(route)) wire_.push_back({1 - from, now_ + delay_, acknowledges, message});
  }
  void transmit(int from, const Path::Sendings& sendings) {
    for (const auto& [route, message, is_padded] : sendings) {
      ++sides_[from].messages;
      sides_[from].challenges += message.challenge != 0;
      if (!is_padded || passes_large_(route)) transmit(from, route, message);
    }
  }
  void deliver(const Packet& packet) {
    Path& path = sides_[packet.to].path;
    if (packet.acknowledges) path.on_ack(now_);
    if (!packet.message) sides_[1 - packet.to].delivered_at = now_;
    transmit(packet.to, packet.message ? path.on_message(*packet.message, now_) : path.on_data(now_));
  }
  void turn(int index) {
    Side& side = sides_[index];
    if (side.pause > 0s && now_ >= side.sent_at + side.pause) {
      side.path.on_needed(side.sent_at = now_);
      if (side.sends_large) side.path.on_large(now_);
      if (side.path.route()) transmit(index, *side.path.route(), std::nullopt);
    }
    transmit(index, side.path.poll(now_));
  }
  void run(Duration span) {
    for (const Instant end = now_ + span; now_ < end; now_ += kStep) {
      for (; !wire_.empty() && wire_.front().arrives <= now_; wire_.pop_front()) deliver(wire_.front());
      turn(kAnn), turn(kBob);
    }
  }
  // Whether all that is said arrives again within the promise, and goes on doing so.
  bool heals() {
    for (const Duration span : {kPromise, 10 * kPromise}) {
      run(span);
      for (const Side& side : sides_) {
        if (side.pause > 0s && now_ - side.delivered_at > side.pause + kStep) return false;
      }
    }
    return true;
  }
  std::size_t open_ports() const {
    return std::ranges::count_if(ports_, [](const auto& port) { return !port.expired(); });
  }
  std::vector<std::shared_ptr<const SparePort>> open_port() {
    const auto port = std::make_shared<const SparePort>(SparePort{asio::ip::address_v6::any()});
    ports_.push_back(port);
    return {port};
  }

  Instant now_ = Instant{} + 1h;
  Random random_{1};
  std::vector<std::weak_ptr<const SparePort>> ports_;
  const Path::Host host_{GetParam(), [this](Instant) { return open_port(); },
                         [this] { return random_.next(); }};
  std::array<Side, 2> sides_{Side{Path{host_}}, Side{Path{host_}}};
  Side &ann_ = sides_[kAnn], &bob_ = sides_[kBob];
  std::function<bool(const Route&)> passes_ = [](const Route&) { return true; };
  std::function<bool(const Route&)> passes_large_ = passes_;
  Duration delay_ = 150ms;
  std::deque<Packet> wire_;
};

INSTANTIATE_TEST_SUITE_P(AckIntervals, PathTest, testing::Values(1s, 4s));

TEST_P(PathTest, CostsNoDatagramWhileBothSidesTalk) {
  run(1s);
  const int at_first = ann_.messages + bob_.messages;
  run(10min);
  EXPECT_EQ(ann_.messages + bob_.messages, at_first);
}

TEST_P(PathTest, CostsOneAcknowledgementEachIntervalWhileOnlyOneSideTalks) {
  bob_.pause = 0s;
  for (const Duration pause : {50ms, 700ms, 5000ms, 60'000ms}) {
    ann_.pause = pause;
    run(10min);
    EXPECT_LE(std::exchange(bob_.messages, 0), 10min / GetParam());
  }
  EXPECT_EQ(ann_.messages, 0);
}

TEST_P(PathTest, StopsChallengingAHostThatIsOnlyLate) {
  delay_ = 2500ms;
  bob_.pause = 0s;
  run(1min);
  const int at_first = ann_.challenges + bob_.challenges;
  run(10min);
  EXPECT_EQ(ann_.challenges + bob_.challenges, at_first);
  EXPECT_EQ(ann_.path.route(), Route{address_of(kBob, 0)});
}

// Each direction has four kinds of route. Whichever are left, and whoever talks, at any moment of the timers.
TEST_P(PathTest, FindsWhicheverRouteIsLeftInEachDirection) {
  for (int trial = 0; trial < 600; ++trial) {
    bob_.pause = random_.chance(0.5) ? 250ms : 0ms;
    if (random_.chance(0.5)) passes_ = [](const Route&) { return false; };
    run(random_.up_to(30s));
    const std::array alive{1 + random_.below(15), 1 + random_.below(15)};
    passes_ = [alive](const Route& route) {
      return alive[route.to.port()] >> ((route.to.address().is_v6() ? 2 : 0) + (route.from ? 1 : 0)) & 1;
    };
    ASSERT_TRUE(heals()) << "trial " << trial;
  }
}

TEST_P(PathTest, TriesAPortThatNoGatewayHasSeen) {
  std::vector<Route> remembered;
  passes_ = [&](const Route& route) { return remembered.push_back(route), false; };
  run(20s);
  passes_ = [&](const Route& route) { return std::ranges::count(remembered, route) == 0; };
  EXPECT_TRUE(heals());
  passes_ = [](const Route& route) { return route.from != nullptr; };
  remembered.clear();
  EXPECT_EQ(open_ports(), 2U);
}

TEST_P(PathTest, ReturnsToTheFirstAddressAndItsOwnPort) {
  passes_ = [](const Route& route) { return route.from && route.to.address().is_v6(); };
  ASSERT_TRUE(heals());
  passes_ = [](const Route&) { return true; };
  run(Path::kReturnPauseMax + 1s);
  EXPECT_EQ(ann_.path.route(), Route{address_of(kBob, 0)});
  EXPECT_EQ(open_ports(), 0U);
}

TEST_P(PathTest, AvoidsAnAddressForAsLongAsItDropsLargeDatagrams) {
  ann_.sends_large = true;
  run(1min);
  passes_large_ = [](const Route& route) { return route.to.address().is_v6(); };
  run(Path::kTrialPause * GetParam() + Path::kTrialsMax * Path::kPatience);
  for (int look = 0; look < 100; ++look) {
    run(1s);
    ASSERT_EQ(ann_.path.route(), Route{address_of(kBob, 1)});
  }
  passes_large_ = passes_;
  run(Path::kReturnPauseMax + 1s);
  EXPECT_EQ(ann_.path.route(), Route{address_of(kBob, 0)});
}

TEST_P(PathTest, TriesASoundRouteSeldomAndKeepsOneThatNoOtherBeats) {
  ann_.sends_large = true;
  run(10min);
  EXPECT_LE(ann_.challenges, 10min / (Path::kTrialPause * GetParam()) + 1);
  passes_large_ = [](const Route&) { return false; };
  EXPECT_TRUE(heals());
  EXPECT_EQ(ann_.path.route(), Route{address_of(kBob, 0)});
}

TEST_P(PathTest, LeavesAnAddressThatIsNoLongerListedOnlyForOneThatAnswers) {
  passes_ = [](const Route& route) { return route.to.address().is_v4(); };
  ann_.path.set_listed({{address_of(kBob, 1)}}, now_);
  EXPECT_TRUE(heals());
  passes_ = [](const Route&) { return true; };
  run(Path::kReturnPauseMax + 1s);
  EXPECT_EQ(ann_.path.route(), Route{address_of(kBob, 1)});
}

TEST_P(PathTest, SeeksADeadPeerGentlyAndOnlyWhileThereIsSomethingToSend) {
  passes_ = [](const Route&) { return false; };
  run(5min);
  EXPECT_LE(ann_.challenges, 4 * (5min / Path::kRoundPauseMax + 3));
  EXPECT_LE(open_ports(), 6U);
  EXPECT_EQ(ann_.path.unanswered_for(now_), 5min);
  ann_.pause = bob_.pause = 0s;
  run(Path::kIdleAfter);
  ann_.messages = 0;
  run(5min);
  EXPECT_EQ(ann_.messages, 0);
  EXPECT_EQ(open_ports(), 0U);
}

TEST_P(PathTest, TakesNoRouteOnThePeersWordAlone) {
  Path path{host_};
  path.set_listed({{address_of(kBob, 1)}}, now_);
  path.on_connected(address_of(kBob, 0), now_);
  path.on_needed(now_);
  const Path::Sendings challenges = path.poll(now_);
  path.on_ack(now_);
  std::ignore = path.on_message({.response = challenges.front().message.challenge + 2}, now_);
  EXPECT_FALSE(path.route());
  std::ignore = path.on_message({.response = challenges.front().message.challenge}, now_);
  EXPECT_EQ(path.route(), challenges.front().route);
}

TEST_P(PathTest, AnswersAFloodOfChallengesOnlyAFewTimesASecond) {
  std::size_t answers = 0;
  for (const Instant end = now_ + 10s; now_ < end; now_ += 1ms)
    answers += ann_.path.on_message({.challenge = random_.next()}, now_).size();
  EXPECT_LE(answers, 40U);
}

}  // namespace
}  // namespace tallyrun::net
