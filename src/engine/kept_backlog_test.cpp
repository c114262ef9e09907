// The last member misses batches of m0, and has room for under half of them.
#include "engine/test_network.h"

namespace tallyrun::engine {
namespace {

TEST(AKeptBacklog, IsReadThoughItIsLargerThanTheDisk) {
  constexpr std::size_t kAbsent = 12;
  constexpr ledger::Sequence kBatches = 50;
  TestNetwork network{kAbsent + 1};
  network.set_retention(1s);
  network.start_all();
  ASSERT_EQ(network.commit(kAbsent, "ledger", {}), absl::OkStatus());
  network.kill(kAbsent);
  for (std::uint64_t number = 1; number <= kBatches; ++number) {
    network.save(0, number, std::string(100'000, 'a'));
    network.run(4s);
  }
  network.run(10s);
  // Or they would still have the last blocks in mind.
  for (std::size_t member = 0; member < kAbsent; ++member) network.stop(member);
  store::MemoryFileSystem& disk = network.node(kAbsent).disk;
  disk.set_capacity(disk.used_bytes() + 2'400'000);
  for (std::size_t member = 0; member <= kAbsent; ++member) network.start(member);

  const auto ledger =
      network[kAbsent].delivery().subscribe({.origins = {member_at(0)}, .committed = true}, [] {});
  for (ledger::Sequence next = 1; next <= kBatches;) {
    std::vector<custody::Run> runs;
    ASSERT_TRUE(network.run_until([&] {
      if (runs.empty()) runs = ledger->read(SIZE_MAX).value().runs;
      return !runs.empty();
    })) << "at batch "
        << next;
    ASSERT_EQ(runs.front().first_sequence, next);
    next = runs.back().first_sequence + runs.back().batches.size();
    ASSERT_EQ(network.commit(kAbsent, "ledger", {{{member_at(0), {next}}}}), absl::OkStatus());
  }
}

}  // namespace
}  // namespace tallyrun::engine
