// An operator goes on to the next disk as soon as a node is healthy. So it must then hold all that it owes.
#include "custody/ordering/cut_audit.h"
#include "engine/test_damage.h"
#include "engine/test_fork.h"
#include "engine/test_order.h"

namespace tallyrun::engine {
namespace {

using testing::ElementsAre;

bool is_healthy(TestNetwork& network, std::size_t node) {
  return network.state(node) == custody::State::kServing && !network[node].is_catching_up(network.now);
}

[[nodiscard]] bool becomes_healthy(TestNetwork& network, std::size_t node) {
  return network.run_until([&] { return is_healthy(network, node); });
}

class DisksInTurn : public BesideAFork {
 protected:
  void SetUp() override {
    network.start_all();
    save(10, 20'000);
    ASSERT_TRUE(network.run_until_committed(honest, kOrigin, saved));
  }
  void replace_disk(std::size_t node) {
    network.wipe(node);
    network.trickle(20'000);
    network.start(node);
  }
  void expect_no_loss() {
    for (const std::size_t node : honest) {
      replace_disk(node);
      ASSERT_TRUE(becomes_healthy(network, node));
      ASSERT_EQ(copy_at(node).next_sequence, saved.size() + 1) << node;
    }
    EXPECT_TRUE(network.run_until_committed(honest, kOrigin, saved));
  }
};

TEST_F(DisksInTurn, LoseNothingOfAStreamThatIsYetToBeErased) {
  expel_and_close(/*trimmed=*/true);
  expect_no_loss();
}

TEST_F(DisksInTurn, LoseNothingOfAForkedStream) {
  ASSERT_NO_FATAL_FAILURE(fork());
  expect_no_loss();
}

TEST_F(DisksInTurn, LoseNothingOfAForkedStreamThatIsClosed) {
  ASSERT_NO_FATAL_FAILURE(fork());
  expel_and_close(/*trimmed=*/false);
  expect_no_loss();
}

TEST_F(DisksInTurn, LeaveNoGapInACutOfANodeThatHasPartOfAStreamThatIsYetToBeErased) {
  expel_and_close(/*trimmed=*/true);
  network.save(1, 1, "a");
  replace_disk(0);
  ASSERT_TRUE(network.run_until([&] { return copy_at(0).next_committed > 3; }));
  network.passes = [](auto, auto, ByteView datagram) { return !carries_chunk(datagram); };
  network.run(30s);
  std::optional<std::size_t> named;
  network[0].certify_cut(
      network.now + 30s,
      [&](const auto& cut) { named = cut.ok() ? (*cut)->tips().count(member_at(kOrigin)) : 0; }, network.now);
  ASSERT_TRUE(network.run_until([&] { return named.has_value(); }));
  EXPECT_EQ(named, 1);
}

// m3 has missed the last commits, and two of the three that have them lose their disks.
TEST_F(DisksInTurn, WaitForWhatOneVoterHasCommittedOfAForkedStream) {
  ASSERT_NO_FATAL_FAILURE(split());
  save(3);
  ASSERT_TRUE(network.run_until_committed({0, 1, 2}, kOrigin, saved));
  network.kill(kOrigin);
  for (const std::size_t node : {1, 2}) network.wipe(node);
  network.heal();
  for (const std::size_t node : {0, 3}) ASSERT_TRUE(network.run_until([&] { return copy_at(node).forked; }));
  const auto all =
      std::exchange(network.passes, [](auto, auto, ByteView datagram) { return !carries_chunk(datagram); });
  for (const std::size_t node : {1, 2}) network.start(node);
  ASSERT_NO_FATAL_FAILURE(await_reports());
  network.passes = all;
  network.run(30s);
  for (const std::size_t node : {1, 2, 3})
    EXPECT_THAT(network.status(node).stalled_on, testing::Contains(member_at(kOrigin))) << node;
}

using Health = BesideAFork;

TEST_F(Health, OfNodesThatLackNothingOutlastsAFork) {
  network.start_all();
  network.run(15s);
  ASSERT_NO_FATAL_FAILURE(split());
  network.heal();
  EXPECT_FALSE(network.run_until([&] {
    return std::ranges::any_of(Members{0, 1, 2}, [&](std::size_t it) { return !is_healthy(network, it); });
  }));
  EXPECT_TRUE(copy_at(0).forked);
  EXPECT_TRUE(is_healthy(network, 3));
}

TEST_F(Health, EndsWithDamageInTheNodesOwnLog) {
  network.start_all();
  for (std::uint64_t number = 0; const char* payload : {"first", "it rots", "last"})
    network.save(0, ++number, payload);
  network.run(15s);
  for (std::size_t node = 0; node < 5; ++node) spoil_text(network.node(node).disk, "it rots");
  ASSERT_TRUE(network.run_until([&] { return network.status(0).streams[0].damaged_bytes > 0; }));
  network.run(15s);
  EXPECT_THAT(network.status(0).stalled_on, ElementsAre(member_at(0)));
  network.save(0, 4, "it still saves");
}

TEST_F(Health, EndsWhenTheDiskOfTheReplicasFails) {
  network.start_all();
  network.run(15s);
  network.node(0).disk.fail_syncs(true);
  network.save(1, 1, "a");
  network.run(100ms);
  network.node(0).disk.fail_syncs(false);
  network.save(1, 2, "b");
  ASSERT_TRUE(network.run_until([&] { return network.status(0).replicas_unwritable; }));
  EXPECT_THAT(network.status(0).catching_up_on, testing::Contains(member_at(2)));
}

// The first blocks of the order are trimmed, so its cuts cannot be worked out again. A consumer holds the
// rest.
class CutsInTurn : public OneOrder {
 protected:
  void SetUp() override {
    network_.set_retention(2s);
    network_.start_all();
    pay({0}, 3);
    for (const std::size_t node : all_) ASSERT_TRUE(network_.run_until_trimmed(node, 0, 4));
    ASSERT_EQ(network_.commit(0, "books", {{{member_at(0), {4}}}}), absl::OkStatus());
    held_.position.cut = cut_at(0);
    saved_.clear();
  }
  void fill_a_page() {
    while (cut_at(0) < 1100) pay({0}, 1), network_.run(100ms);
    pay({1}, 1);
    network_.run(20s);
  }
  std::uint64_t cut_at(std::size_t node) { return network_.status(node).order.value().cut; }
  std::vector<std::string> pages_at(std::size_t node) {
    std::vector<std::string> paths;
    for (const auto& [path, size] : network_.node(node).disk.files()) {
      if (path.ends_with(".cuts")) paths.push_back(path);
    }
    return paths;
  }
  std::vector<std::string> audit() {
    store::MemoryFileSystem& disk = network_.node(0).disk;
    return custody::audit_cuts(disk, "replicas", *network_.roster,
                               store::audit(disk, "replicas", *network_.roster).value());
  }
  void replace_disks_in_turn() {
    const std::uint64_t last = cut_at(0);
    const std::vector<std::string> pages = pages_at(0);
    for (const std::size_t node : all_) {
      network_.wipe(node);
      network_.start(node);
      ASSERT_TRUE(becomes_healthy(network_, node));
      ASSERT_GE(cut_at(node), last) << node;
      ASSERT_EQ(pages_at(node), pages) << node;
    }
  }

  const Members all_{0, 1, 2, 3};
  Book held_;
};

TEST_F(CutsInTurn, AreNotLost) {
  ASSERT_NO_FATAL_FAILURE(replace_disks_in_turn());
  pay({1}, 1);
  for (const std::size_t node : all_) books_[node] = held_;
  expect_one_order(all_);
}

TEST_F(CutsInTurn, AreNotLostFromEarlierPages) {
  fill_a_page();
  ASSERT_NO_FATAL_FAILURE(replace_disks_in_turn());
  books_[3] = held_;
  expect_one_order({3});
}

TEST_F(CutsInTurn, AreAwaitedWhileAMemberIsAwayButNotOnceNobodyHasThem) {
  fill_a_page();
  for (const std::size_t node : all_) network_.stop(node);
  for (const std::size_t node : all_) {
    for (const std::string& path : pages_at(node)) network_.node(node).disk.lose_file(path);
  }
  for (const std::size_t node : {0, 1, 2}) network_.start(node);
  EXPECT_FALSE(becomes_healthy(network_, 0));
  network_.start(3);
  EXPECT_TRUE(becomes_healthy(network_, 0));
}

TEST_F(CutsInTurn, ThatAreDamagedOrGoneFailTheAudit) {
  fill_a_page();
  network_.stop(0);
  store::MemoryFileSystem& disk = network_.node(0).disk;
  EXPECT_THAT(audit(), testing::IsEmpty());
  disk.flip_bit(pages_at(0).at(0), 80);
  EXPECT_THAT(audit(), ElementsAre(testing::HasSubstr("is damaged")));
  disk.lose_file(pages_at(0).at(0));
  EXPECT_THAT(audit(), ElementsAre("the cuts 1 to 1024 are missing"));
}

TEST_F(CutsInTurn, ThatAreGoneFailTheAuditThoughAStreamIsYetToBeErased) {
  fill_a_page();
  pay({3}, 1);
  network_.run(1s);
  ledger::Roster next = *network_.roster;
  next.former_members = {next.members.back()};
  next.former_members[0].end = {.tip = network_.status(0).streams[3].tip, .trimmed = true};
  next.members.pop_back();
  network_.roster = network_.enact(next);
  network_.stop(0);
  network_.node(0).disk.lose_file(pages_at(0).at(0));
  EXPECT_THAT(audit(), ElementsAre("the cuts 1 to 1024 are missing"));
}

TEST_F(CutsInTurn, ThatAreDamagedAreFetchedAgainThoughNobodyReadsThem) {
  fill_a_page();
  network_.stop(0);
  network_.node(0).disk.flip_bit(pages_at(0).at(0), 80);
  network_.start(0);
  ASSERT_TRUE(becomes_healthy(network_, 0));
  network_.stop(0);
  EXPECT_THAT(audit(), testing::IsEmpty());
}

TEST_F(Health, OutlastsTheBeginningOfTheOrder) {
  network.start_all();
  network.run(15s);
  ledger::Roster next = *network.roster;
  next.order_from.emplace();
  enact(next);
  EXPECT_FALSE(network.run_until([&] { return network[0].is_catching_up(network.now); }));
  EXPECT_TRUE(network.status(0).order);
}

}  // namespace
}  // namespace tallyrun::engine
