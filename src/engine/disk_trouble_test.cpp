// The trouble of one of a node's two disks.
#include "custody/state/context.h"
#include "engine/test_network.h"

namespace tallyrun::engine {
namespace {

TEST(DiskTrouble, AnOriginThatLosesTheOnlyFloorOnOneDiskHasItOnTheOther) {
  TestNetwork network{3};
  network.set_retention(2s);
  network.start_all();
  network.save(0, 1, "a");
  ASSERT_TRUE(network.run_until([&] { return network.status(0).streams[0].floor.height > 0; }));
  network.isolate({0});
  ASSERT_TRUE(network.run_until_trimmed(0, 0, 2));
  network.save(0, 2, "b");
  network.run(2s);
  network.kill(0);
  for (const char* path : {"origin/record-floors.0", "origin/record-floors.1"})
    network.node(0).disk.lose_file(path);
  network.heal();
  network.start(0);
  ASSERT_TRUE(network.run_until_serving(0));
  EXPECT_EQ(network.save(0, 3, "c").sequence, 3);
}

TEST(DiskTrouble, AnOriginLogThatSomethingElseFillsBeforeItsFirstTrimIsTrimmed) {
  TestNetwork network{3};
  network.set_retention(10s);
  network.start_all();
  network.save(0, 1, std::string(5000, 'a'));
  network.run(5s);
  store::MemoryFileSystem& disk = network.node(0).disk;
  disk.set_capacity(disk.used_bytes());
  EXPECT_TRUE(network.run_until_trimmed(0, 0, 2));
}

absl::Status get_cut(TestNetwork& network) {
  std::optional<absl::Status> answer;
  network[0].certify_cut(
      network.now + 30s, [&](const auto& cut) { answer = cut.status(); }, network.now);
  EXPECT_TRUE(network.run_until([&] { return answer.has_value(); }));
  return answer.value();
}

TEST(DiskTrouble, ThatSomethingElseFillsBeforeTheFirstCommitStopsNoCut) {
  TestNetwork network{3};
  network.start_all();
  network.run(20s);
  network.save(0, 1, "a");
  network.node(0).disk.set_capacity(network.node(0).disk.used_bytes());
  network.run(1s);
  EXPECT_EQ(get_cut(network), absl::OkStatus());
}

TEST(DiskTrouble, ThatKeepsACutFromBeingRecordedIsNamed) {
  TestNetwork network{3};
  network.start_all();
  network.run(20s);
  network.node(0).slow_executor = custody::Executor::kCommits;
  network.save(0, 1, "a");
  network.run(1s);
  EXPECT_NE(get_cut(network).message().find("disk"), absl::string_view::npos);
}

// The store would refuse any block, though a sixteenth of the log's size is still free.
TEST(DiskTrouble, AnOriginLogIsCalledFullWhenOnlyTheRoomThatIsSetAsideIsLeft) {
  TestNetwork network{3};
  network.settings.store.segment_bytes = 1 << 20;
  network.start_all();
  network.save(0, 1, "a");
  store::MemoryFileSystem& disk = network.node(0).disk;
  disk.set_capacity(disk.used_bytes() + 50'000);
  EXPECT_TRUE(network.run_until([&] { return network.state(0) == custody::State::kDiskFull; }));
  disk.set_capacity(disk.used_bytes() + 500'000);
  EXPECT_TRUE(network.run_until_serving(0));
}

// Each round reads the only block, in search of damage.
TEST(DiskTrouble, ADiskIsVisitedHalfAsOftenUnlessItIsFullOrRefusesToRead) {
  TestNetwork network{1};
  network.start_all();
  network.save(0, 1, "a");
  store::MemoryFileSystem& disk = network.node(0).disk;
  std::set<Instant> visits;
  absl::Status answer;
  disk.set_trouble([&](store::MemoryFileSystem::Attempt attempt, const std::string& path) {
    if (attempt != store::MemoryFileSystem::Attempt::kRead || !path.ends_with(".segment"))
      return absl::OkStatus();
    visits.insert(network.now);
    return answer;
  });
  const auto visits_in_a_minute = [&] {
    network.run(5s);
    visits.clear();
    network.run(60s);
    return visits.size();
  };
  EXPECT_NEAR(visits_in_a_minute(), 30, 1);
  answer = absl::UnavailableError("bad sector");
  EXPECT_NEAR(visits_in_a_minute(), 60, 1);
  answer = absl::OkStatus();
  disk.set_capacity(disk.used_bytes());
  EXPECT_NEAR(visits_in_a_minute(), 60, 1);
}

// Full of look-alikes of the beginning of a block of this height, whose lengths all reach to its end.
std::string decoys(char height) {
  std::string payload(100, '\0');
  while (payload.size() < 3000) {
    Bytes decoy;
    Writer{decoy}.fixed(static_cast<std::uint32_t>(80 + payload.size() + sizeof(ledger::Signature)));
    decoy.resize(80);
    decoy[6] = height;
    payload.insert(0, as_text(decoy));
  }
  return payload;
}

TEST(DiskTrouble, NoPayloadKeepsAHoleOfAnySizeFromBeingMended) {
  for (const char blocks : {1, 9}) {
    TestNetwork network{3};
    network.settings.custody.payload_bytes_max = 8000;
    network.start_all();
    Payloads payloads;
    for (char height = 1; height <= blocks; ++height)
      network.save(0, height, payloads.emplace_back(decoys(height)));
    ASSERT_TRUE(network.run_until_read({1, 2}, 0, payloads));
    network.kill(1);
    for (const auto& [path, size] : network.node(1).disk.files()) {
      if (path.ends_with(".segment")) network.node(1).disk.lose_file(path);
    }
    network.start(1);
    EXPECT_TRUE(network.run_until_read({1}, 0, payloads)) << int{blocks};
  }
}

TEST(DiskTrouble, AStalledReplicaStoreIsNamedAndStopsNoSaving) {
  TestNetwork network{3};
  network.start_all();
  network.node(0).slow_executor = custody::upkeep_of(store::Store::kReplicas);
  network.run(20s);
  EXPECT_TRUE(network.status(0).replicas_unwritable);
  EXPECT_EQ(network.state(0), custody::State::kServing);
  network.save(0, 1, "a");
}

// m2 asks m0 for both streams.
TEST(DiskTrouble, ReadsOfTheReplicasThatHangKeepNobodyFromTheOriginsOwnStream) {
  TestNetwork network{3};
  network.start_all();
  network.kill(2);
  const std::string large(2'000'000, 'a');
  for (const std::size_t origin : {0, 1}) network.save(origin, 1, large);
  network.run(2s);
  network.kill(1);
  network.node(0).slow_executor = custody::Executor::kReads;
  network.start(2);
  network.run(20s);
  EXPECT_EQ(network.state(0), custody::State::kServing);
  network.save(0, 2, "c");
  EXPECT_TRUE(network.run_until_read({2}, 0, {large, "c"}));
}

TEST(DiskTrouble, AStopThatCannotBeStoredIsNoWorseThanACrash) {
  TestNetwork network{3};
  network.start_all();
  network.kill(2);
  network.node(0).slow_executor = custody::Executor::kSync;
  network.run(2s);
  network.stop(0);
  network.node(0).slow_executor.reset();
  network.start(0);
  EXPECT_TRUE(network.run_until_serving(0));
}

}  // namespace
}  // namespace tallyrun::engine
