// Times the reading of a store that no page cache holds, as a replay and a member that catches up do it.
#pragma once

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/resource.h>
#include <unistd.h>

#include <deque>
#include <filesystem>

#include "base/time.h"
#include "store/archive.h"

namespace tallyrun::store {

class ReadingBench {
 public:
  ReadingBench(Archive& archive, std::string directory)
      : archive_{archive}, directory_{std::move(directory)} {}

  void report() {
    time("a replay", [&](MemberId origin, Offset from) {
      return archive_.read_blocks(origin, from, 1 << 20).value().back().range().end - from;
    });
    for (const std::size_t bytes : {1 << 20, 64 << 10}) {
      time(fmt::format("requests of {} KiB", bytes >> 10), [&](MemberId origin, Offset from) {
        return archive_.read_bytes(origin, {from, from + bytes}).value().size();
      });
    }
  }

 private:
  static double bytes_from_disk() {
    rusage usage{};
    ::getrusage(RUSAGE_SELF, &usage);
    return 512 * static_cast<double>(usage.ru_inblock);
  }

  void evict() const {
    for (const auto& entry : std::filesystem::recursive_directory_iterator{directory_}) {
      const int descriptor = ::open(entry.path().c_str(), O_RDONLY | O_CLOEXEC);
      ::posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED);
      ::close(descriptor);
    }
  }

  // Reads every fourth stream, in turns. `read` says how far it came.
  void time(const std::string& name, absl::FunctionRef<std::uint64_t(MemberId, Offset)> read) const {
    std::deque<std::pair<MemberId, Offset>> turns;
    for (std::size_t count = 0; const MemberId origin : archive_.origins()) {
      if (count++ % 4 == 0) turns.emplace_back(origin, archive_.extent(origin).begin.offset);
    }
    evict();
    const Instant began = Instant::clock::now();
    const std::clock_t cpu_before = std::clock();
    const double disk_before = bytes_from_disk();
    double bytes = 0;
    for (; !turns.empty(); turns.pop_front()) {
      const auto [origin, from] = turns.front();
      if (from == archive_.extent(origin).end.offset) continue;
      const std::uint64_t count = read(origin, from);
      bytes += static_cast<double>(count);
      turns.emplace_back(origin, from + count);
    }
    fmt::print("{}: {:.0f} MB/s, {:.2f} core-seconds a GB; the disk read {:.2f} times as much\n", name,
               bytes / 1e6 / to_seconds(Instant::clock::now() - began),
               static_cast<double>(std::clock() - cpu_before) / CLOCKS_PER_SEC / bytes * 1e9,
               (bytes_from_disk() - disk_before) / bytes);
  }

  Archive& archive_;
  const std::string directory_;
};

}  // namespace tallyrun::store
