#include "custody/keeping/orphan_files.h"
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

TEST(ACut, DoesNotGoBackWithABackupThatHasEveryBlockButNotTheLastCommit) {
  TestNetwork network{4};
  network.start_all();
  const auto sequence_after_cut = [&]() -> std::optional<ledger::Sequence> {
    std::optional<absl::StatusOr<ledger::Sequence>> answer;
    const auto on_cut = [&](const auto& cut) {
      answer = cut.ok() ? absl::StatusOr<ledger::Sequence>{(*cut)->tips()[MemberId{1}].next_sequence}
                        : cut.status();
    };
    network[0].certify_cut(network.now + 2s, on_cut, network.now);
    EXPECT_TRUE(network.run_until([&] { return answer.has_value(); }));
    return answer && answer->ok() ? std::optional{**answer} : std::nullopt;
  };
  network.save(1, 1, "a");
  ASSERT_TRUE(network.run_until_committed({0}, 1, {"a"}));
  network.run(5s);
  store::MemoryFileSystem& disk = network.node(0).disk;
  std::map<std::string, Slice> backup;
  for (const auto& [path, size] : disk.files()) {
    if (path.starts_with("replicas/record-commits")) backup[path] = custody::read_parcel(disk, path).value();
  }
  ASSERT_FALSE(backup.empty());
  network.save(1, 2, "b");
  ASSERT_TRUE(network.run_until_committed({0}, 1, {"a", "b"}));
  ASSERT_EQ(sequence_after_cut(), 3);

  network.kill(0);
  for (const auto& [path, bytes] : backup)
    ASSERT_TRUE(disk.open(path, store::Access::kWrite).value()->write(0, bytes.view()).ok());
  network.start(0);
  std::optional<ledger::Sequence> next;
  for (int tries = 0; tries < 1000 && !(next = sequence_after_cut()); ++tries) network.run(10ms);
  EXPECT_EQ(next, 3);
}

}  // namespace
}  // namespace tallyrun::engine
