#include "api/early_start.h"

#include "api/opening.h"
#include "engine/test_network.h"

namespace tallyrun::api {
namespace {

// It calls node 0 as the libraries do. Node 1 has saved batches that node 0 lacks.
class AReaderAtANodeThatIsLeftBehind : public testing::Test {
 protected:
  static constexpr std::uint64_t kOld = 5;

  void SetUp() override {
    network.start_all();
    network.run(3s);
    request.set_start(v1::SubscribeRequest::START_NEW);
    request.mutable_early();
  }
  void miss_the_old() {
    network.isolate({0});
    for (std::uint64_t number = 1; number <= kOld; ++number) network.save(1, number, "old");
    network.run(30s);
    called_at = network.now;
  }
  void save_the_new() {
    network.run(1s);
    network.save(1, kOld + 1, "new");
    network.run(10s);
  }
  // True once the subscription has begun for good.
  bool look() {
    if (!early) early = EarlyStart::of(request, run).value();
    if (!opening) opening = Opening::of(request, {}).value();
    const auto on_open = [this](absl::StatusOr<custody::Interest> interest) {
      cursor = interest.value().cursor;
      response = early->settle(cursor, network.now);
    };
    if (!early->look(network[0], network.now) || !opening->open(network[0], on_open, network.now))
      return false;
    break_call();
    if (!response) return true;
    request.set_start(v1::SubscribeRequest::START_BEGINNING);
    *request.mutable_cursor() = response->start();
    *request.mutable_early() = response->early();
    request.mutable_early()->set_waited_ms(
        std::chrono::ceil<std::chrono::milliseconds>(network.now - called_at).count());
    return false;
  }
  void break_call() {
    early.reset();
    opening.reset();
  }
  void restart(std::size_t index) {
    network.kill(index);
    network.start(index);
    if (index == 0) ++run, break_call();
  }
  ledger::Sequence place_once_all_is_well() {
    network.heal();
    return network.run_until([this] { return look(); }) ? cursor.of(member_at(1)).next : 0;
  }

  engine::TestNetwork network{4};
  std::uint64_t run = 1;
  Instant called_at;
  v1::SubscribeRequest request;
  std::optional<EarlyStart> early;
  std::optional<Opening> opening;
  std::optional<v1::SubscribeResponse> response;
  ledger::Cursor cursor;
};

TEST_F(AReaderAtANodeThatIsLeftBehind, GetsNothingOldAndMissesNothing) {
  miss_the_old();
  ASSERT_FALSE(look());
  EXPECT_NE(response.value().waiting().reason(), "");
  ASSERT_FALSE(look());
  save_the_new();
  EXPECT_EQ(place_once_all_is_well(), kOld + 1);
}

TEST_F(AReaderAtANodeThatIsLeftBehind, NorIfTheNodeRestartsMeanwhile) {
  miss_the_old();
  look();
  save_the_new();
  restart(0);
  EXPECT_EQ(place_once_all_is_well(), kOld + 1);
}

TEST_F(AReaderAtANodeThatIsLeftBehind, NorIfTheNodesClockStandsStillMeanwhile) {
  miss_the_old();
  look();
  save_the_new();
  // So it seems to the node that it has only just answered.
  request.mutable_early()->set_clock_ms(request.early().clock_ms() + 11'000);
  EXPECT_EQ(place_once_all_is_well(), kOld + 1);
}

TEST_F(AReaderAtANodeThatIsLeftBehind, NorIfItsCallIsHeldUp) {
  miss_the_old();
  save_the_new();
  look();
  EXPECT_EQ(place_once_all_is_well(), kOld + 1);
}

TEST_F(AReaderAtANodeThatIsLeftBehind, NorIfItCallsAsTheLineComesBack) {
  miss_the_old();
  network.heal();
  ASSERT_TRUE(
      network.run_until([&] { return network[0].may_claim(engine::Claim::kRoster, network.now).ok(); }));
  EXPECT_EQ(place_once_all_is_well(), kOld + 1);
}

TEST_F(AReaderAtANodeThatIsLeftBehind, MissesNothingIfNoVoterRemembersItsCall) {
  miss_the_old();
  look();
  save_the_new();
  for (const std::size_t index : {1, 2, 3}) restart(index);
  EXPECT_EQ(place_once_all_is_well(), 1);
}

TEST_F(AReaderAtANodeThatIsLeftBehind, KeepsAPositionThatItHasNamedItself) {
  miss_the_old();
  v1::Position& own = *request.mutable_cursor()->add_positions();
  own.set_origin(1);
  own.set_next_sequence(2);
  look();
  EXPECT_EQ(place_once_all_is_well(), 2);
}

TEST_F(AReaderAtANodeThatIsLeftBehind, BeginsAtOnceIfItsClientKnowsNothingOfThis) {
  miss_the_old();
  request.clear_early();
  EXPECT_TRUE(look());
}

}  // namespace
}  // namespace tallyrun::api
