// Times each step of a replica store that retains many segments, for tallyrun-store-bench. The segments are
// tiny, and hold about one block of each stream.
#pragma once

#include <fmt/format.h>
#include <malloc.h>

#include "base/random.h"
#include "store/archive.h"

namespace tallyrun::store {

class AgingBench {
 public:
  AgingBench(const std::string& directory, std::size_t streams)
      : settings_{{}, directory + "/origin", directory + "/replicas", streams * kRecordBytes / 64, 0},
        streams_{streams} {}

  // A store that has that many already is left as it is, so that it can be timed again and again.
  void fill(std::size_t segments) {
    open();
    while (archive_->usage(Store::kReplicas).segments < segments) {
      for (std::size_t block = 0; block < 32 * streams_; ++block) append(next_block());
      sync();
      tidy();
    }
  }

  void report() {
    archive_.reset();
    const std::size_t heap_before = heap_bytes();
    const double start = microseconds([&] { open(); });
    fmt::print("{} segments: start {:.0f} ms, {:.1f} MB of memory; ",
               archive_->usage(Store::kReplicas).segments, start / 1000,
               static_cast<double>(heap_bytes() - heap_before) / 1e6);
    std::vector<double> appends, syncs, reads, statuses;
    for (int round = 0; round < 200; ++round) {
      const ledger::HashedBlock block = next_block();
      appends.push_back(microseconds([&] { append(block); }));
      syncs.push_back(microseconds([&] { sync(); }));
      reads.push_back(microseconds([&] { read_any_block(block.header.origin); }));
      statuses.push_back(microseconds([&] { archive_->usage(Store::kReplicas); }));
    }
    fmt::print("medians in us: append {:.1f}, sync {:.1f}, read {:.1f}, status {:.1f}\n", median(appends),
               median(syncs), median(reads), median(statuses));
  }

 private:
  static constexpr std::size_t kRecordBytes = 192;

  static double microseconds(absl::FunctionRef<void()> step) {
    const Instant start = std::chrono::steady_clock::now();
    step();
    return ratio(std::chrono::steady_clock::now() - start, 1us);
  }
  static double median(std::vector<double> values) {
    std::ranges::sort(values);
    return values[values.size() / 2];
  }
  static std::size_t heap_bytes() { return ::mallinfo2().uordblks + ::mallinfo2().hblkhd; }

  void open() {
    archive_ = Archive::open(posix_file_system(), settings_).value();
    TALLYRUN_CHECK(archive_->damage().empty());
  }
  ledger::HashedBlock next_block() {
    const MemberId origin = member_at(1 + blocks_++ % streams_);
    return ledger::seal_block({.origin = origin}, archive_->extent(origin).end, {}, key_);
  }
  void append(const ledger::HashedBlock& block) { TALLYRUN_CHECK(archive_->append(block).ok()); }
  void sync() { TALLYRUN_CHECK(archive_->sync(Store::kReplicas).ok()); }
  void tidy() {
    while (archive_->tidy(Store::kReplicas).value()) continue;
  }
  void read_any_block(MemberId origin) {
    const std::uint64_t height = 1 + random_.below(archive_->extent(origin).end.height);
    TALLYRUN_CHECK(archive_->read_block(origin, height).value().header.height == height);
  }

  const Settings settings_;
  const std::size_t streams_;
  const ledger::SigningKey key_ = ledger::SigningKey::generate();
  Random random_{1};
  std::unique_ptr<Archive> archive_;
  std::size_t blocks_ = 0;
};

}  // namespace tallyrun::store
