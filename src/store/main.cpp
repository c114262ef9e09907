// Times the stores alone on a real disk: tallyrun-store-bench DIRECTORY [options].
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <deque>
#include <filesystem>
#include <numeric>
#include <thread>

#include "base/time.h"
#include "store/aging_bench.h"
#include "store/reading_bench.h"

namespace tallyrun::store {
namespace {

using Clock = std::chrono::steady_clock;

struct Workload {
  std::string directory;
  std::size_t nodes = 1;
  std::size_t replicas = 0;
  std::size_t batch_bytes = 256 << 10;
  std::size_t block_batches = 8;
  std::size_t sync_blocks = 1;
  std::size_t kept_blocks = 256;
  double syncs_per_second = 1e9;
  double seconds = 3;
  std::size_t aged_segments = 0;
  bool reads = false;
};

struct Outcome {
  std::uint64_t bytes = 0;
  std::vector<Duration> saves;  // appending and syncing, without sealing
  Duration reopening{};
  std::uint64_t stored_bytes = 0;
};

Outcome run_node(const Workload& workload, const std::string& directory) {
  const Settings settings{{}, directory + "/origin", directory + "/replicas"};
  const Store store = workload.replicas > 0 ? Store::kReplicas : Store::kOrigin;
  std::unique_ptr<Archive> archive = Archive::open(posix_file_system(), settings).value();
  const ledger::SigningKey key = ledger::SigningKey::generate();
  const std::vector<ledger::HashedBatch> batches(workload.block_batches,
                                                 {{.payload = Slice::adopt(Bytes(workload.batch_bytes, 1))}});

  Outcome outcome;
  std::deque<std::pair<MemberId, ledger::Tip>> kept;
  const Instant start = Clock::now();
  for (std::size_t blocks = 0; to_seconds(Clock::now() - start) < workload.seconds;) {
    std::this_thread::sleep_until(start + from_seconds(outcome.saves.size() / workload.syncs_per_second));
    Duration saving{};
    do {
      const MemberId origin = member_at(workload.replicas > 0 ? 1 + blocks % workload.replicas : 0);
      kept.emplace_back(origin, archive->extent(origin).end);
      const ledger::HashedBlock block =
          ledger::seal_block({.origin = origin}, kept.back().second, batches, key);
      const Instant sealed = Clock::now();
      TALLYRUN_CHECK(archive->append(block).ok());
      saving += Clock::now() - sealed;
      outcome.bytes += block.bytes.size();
    } while (++blocks % workload.sync_blocks != 0);
    const Instant appended = Clock::now();
    for (; kept.size() > workload.kept_blocks; kept.pop_front())
      archive->trim(kept.front().first, kept.front().second);
    TALLYRUN_CHECK(archive->sync(store).ok());
    outcome.saves.push_back(saving + (Clock::now() - appended));
  }

  outcome.stored_bytes = archive->usage(store).used_bytes;
  if (workload.reads) ReadingBench{*archive, directory}.report();
  archive.reset();
  const Instant stopped = Clock::now();
  TALLYRUN_CHECK(Archive::open(posix_file_system(), settings).value()->damage().empty());
  outcome.reopening = Clock::now() - stopped;
  return outcome;
}

void report(const std::vector<Outcome>& outcomes) {
  std::vector<Duration> saves;
  for (const Outcome& outcome : outcomes)
    saves.insert(saves.end(), outcome.saves.begin(), outcome.saves.end());
  std::sort(saves.begin(), saves.end());
  const Outcome& first = outcomes.front();
  const Duration busy = std::accumulate(first.saves.begin(), first.saves.end(), Duration{});
  fmt::print(
      "{:.0f} MB/s while saving; {} syncs, median {:.2f} ms, p99 {:.2f} ms; reopened {:.0f} MB in {:.0f} "
      "ms\n",
      first.bytes / to_seconds(busy) / 1e6, saves.size(), ratio(saves[saves.size() / 2], 1ms),
      ratio(saves[saves.size() * 99 / 100], 1ms), first.stored_bytes / 1e6, ratio(first.reopening, 1ms));
}

}  // namespace
}  // namespace tallyrun::store

int main(int argc, char** argv) {
  using namespace tallyrun::store;
  Workload workload;
  CLI::App program{"Times the stores alone, in a temporary folder.", "tallyrun-store-bench"};
  program.option_defaults()->always_capture_default();
  program.add_option("directory", workload.directory, "A folder on the disk to time")->required();
  program.add_option("--nodes", workload.nodes, "Archives that share the disk")->check(CLI::Range(1, 1000));
  program.add_option("--replicas", workload.replicas, "Streams in the replica store; 0 times the origin log");
  program.add_option("--batch-bytes", workload.batch_bytes, "Bytes in a batch");
  program.add_option("--block-batches", workload.block_batches, "Batches in a block");
  program.add_option("--sync-blocks", workload.sync_blocks, "Blocks between syncs")
      ->check(CLI::PositiveNumber);
  program.add_option("--kept-blocks", workload.kept_blocks, "Older blocks are trimmed");
  program.add_option("--syncs-per-second", workload.syncs_per_second, "Each node's pace");
  program.add_option("--seconds", workload.seconds, "How long to run")->check(CLI::PositiveNumber);
  program.add_flag("--read", workload.reads, "Then times reading it, with nothing in the page cache");
  program.add_option(
      "--aged-segments", workload.aged_segments,
      "Times each step of a replica store of this many segments instead, and leaves it in the folder");
  CLI11_PARSE(program, argc, argv);
  if (workload.aged_segments > 0) {
    AgingBench bench{workload.directory + "/tallyrun-aged-store",
                     std::max<std::size_t>(workload.replicas, 1)};
    bench.fill(workload.aged_segments);
    bench.report();
    return 0;
  }

  std::string root = workload.directory + "/tallyrun-store-bench-XXXXXX";
  if (!::mkdtemp(root.data())) return std::perror(workload.directory.c_str()), 1;
  std::vector<Outcome> outcomes(workload.nodes);
  std::vector<std::jthread> nodes;
  for (std::size_t node = 0; node < workload.nodes; ++node) {
    nodes.emplace_back([&, node] { outcomes[node] = run_node(workload, fmt::format("{}/{}", root, node)); });
  }
  nodes.clear();
  std::filesystem::remove_all(root);
  report(outcomes);
}
