// A quiet world for tests that tell one story. The oracle watches them as it does any seed.
#pragma once

#include <gtest/gtest.h>

#include "sim/fault/faults.h"
#include "sim/fault/oracle/progress.h"

namespace tallyrun::sim::fault {

inline constexpr MemberId kOrigin{0};
inline constexpr MemberId kPeer{1};

struct TestWorld : World {
  explicit TestWorld(Setup chosen) : World{std::move(chosen), Dice{1}, detail()} {
    save_everywhere(3);
    settle();
  }
  ~TestWorld() { EXPECT_EQ(trace.verdict().failure, ""); }

  // SIM_TRACE=1, 2 or 3 is as many times --trace.
  static Detail detail() {
    const char* level = std::getenv("SIM_TRACE");
    return static_cast<Detail>(level != nullptr ? std::atoi(level) : 0);
  }

  // Each of the member's producers makes this many batches.
  void save(MemberId origin, std::size_t batches, Duration span = 100ms) {
    for (Producer& producer : producers) {
      if (producer.origin() == origin) producer.produce(batches, span);
    }
  }
  void save_everywhere(std::size_t batches, Duration span = 100ms) {
    for (const MemberId member : members()) save(member, batches, span);
  }
  void lose_segments(MemberId member, Disks disks, Duration downtime = 1s) {
    faults.kill(member, downtime);
    faults.harm(member, disks);
    Machine& its = machine(member);
    store::MemoryFileSystem& files = (disks == Disks::kOriginLog ? its.origin_log() : its.replicas()).files();
    for (const store::MemoryFileSystem::Listing& file : files.files()) {
      if (file.path.ends_with(".segment")) files.lose_file(file.path);
    }
  }
  void settle() {
    expect_soon("progress", [this] { return lack_of_progress(*this); });
  }

  custody::Status status(MemberId member) { return machine(member).status().custody; }
  bool has_met(const std::string& what) const { return trace.verdict().tally.contains(what); }

  Faults faults{*this};
};

}  // namespace tallyrun::sim::fault
