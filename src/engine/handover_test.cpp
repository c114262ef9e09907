// m2 leaves by plan while m1 is down, so that m0 and m2 are the only majority.
#include <gmock/gmock.h>

#include "engine/test_network.h"

namespace tallyrun::engine {
namespace {

class ALeaver : public testing::Test {
 protected:
  void SetUp() override {
    network.start_all();
    network.run(2s);
  }
  void apply() { ASSERT_TRUE(network[2].set_roster(network.enact(next), network.now).ok()); }
  void mark(bool leaving) {
    next.members[2].leaving = leaving;
    apply();
  }
  bool is_held_by_a_majority(const ledger::Receipt& receipt) {
    std::optional<absl::Status> result;
    network[0].await(
        receipt, custody::Level::kHeldByMajority, network.now + 5s,
        [&](absl::Status status) { result = status; }, network.now);
    return network.run_until([&] { return result.has_value(); }) && result->ok();
  }
  // m1 is in touch, but gets no block with this text.
  void keep_from_m1(const std::string& text) {
    network.passes = [text](std::size_t, std::size_t to, ByteView datagram) {
      return to != 1 || as_text(datagram).find(text) == std::string_view::npos;
    };
  }
  bool has_handed_over() { return network.status(0).streams.at(2).handed_over; }

  TestNetwork network{3};
  ledger::Roster next = *network.roster;
};

TEST_F(ALeaver, MakesNoMajorityOnceItHasHandedOver) {
  mark(true);
  ASSERT_TRUE(network.run_until([&] { return has_handed_over(); }));
  network.kill(1);
  const ledger::Receipt receipt = network.save(0, 1, "pay 10");
  EXPECT_FALSE(is_held_by_a_majority(receipt));
  network.start(1);
  ASSERT_TRUE(network.run_until_read({1}, 0, {"pay 10"}));
  EXPECT_TRUE(is_held_by_a_majority(receipt));
}

TEST_F(ALeaver, HandsOverWhatItHoldsOfTheOthersStreams) {
  keep_from_m1("pay 10");
  ASSERT_TRUE(is_held_by_a_majority(network.save(0, 1, "pay 10")));
  mark(true);
  network.run(20s);
  ASSERT_FALSE(has_handed_over());
  EXPECT_THAT(network.status(2).detail, testing::HasSubstr("m1"));

  keep_from_m1("nothing");
  ASSERT_TRUE(network.run_until([&] { return has_handed_over(); }));
  next.former_members = {next.members[2]};
  next.former_members[0].leaving = false;
  next.members.pop_back();
  network.roster = network.enact(next);
  network.kill(2);
  network.wipe(0);
  network.start(0);
  ASSERT_TRUE(network.run_until_serving(0));
  EXPECT_TRUE(network.run_until_read({0, 1}, 0, {"pay 10"}));
}

// Nor could m1 tell a damaged copy from one of another history.
TEST_F(ALeaver, DoesNotTakeADamagedCopyForOne) {
  ASSERT_TRUE(is_held_by_a_majority(network.save(0, 1, "pay 10")));
  network.run(5s);
  network.kill(1);
  for (const auto& [path, size] : network.node(1).disk.files()) {
    if (path.starts_with("replicas") && path.ends_with(".segment")) network.node(1).disk.lose_file(path);
  }
  keep_from_m1("pay 10");
  network.start(1);
  mark(true);
  network.run(20s);
  ASSERT_GT(network.status(1).streams.at(0).damaged_bytes, 0);
  EXPECT_FALSE(has_handed_over());

  keep_from_m1("nothing");
  EXPECT_TRUE(network.run_until([&] { return has_handed_over(); }));
}

TEST_F(ALeaver, HandsOverAnewIfItHasStayedMeanwhile) {
  mark(true);
  ASSERT_TRUE(network.run_until([&] { return has_handed_over(); }));
  mark(false);
  network.run(2s);
  keep_from_m1("pay 10");
  ASSERT_TRUE(is_held_by_a_majority(network.save(0, 1, "pay 10")));
  mark(true);
  network.run(20s);
  EXPECT_FALSE(has_handed_over());
}

TEST_F(ALeaver, HandsOverAlthoughTheOthersGoOnSaving) {
  mark(true);
  for (std::uint64_t number = 1; number < 500 && !has_handed_over(); ++number) network.save(0, number, "a");
  EXPECT_TRUE(has_handed_over());
}

}  // namespace
}  // namespace tallyrun::engine
