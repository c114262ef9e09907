// What one real member of a large and fast network needs. Its peers are stand-ins, on loopback.
//
//   stand-ins -- every stream --> +------+ -- all of it --> subscriber
//             -- first hops ----> | node | <-- its own ---- producer
//             <---- fan-out ----- +------+ -- stores: in memory, or on a disk
//             <- an old batch ---
#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>

#include "absl/status/statusor.h"
#include "scenario/scenario.h"

namespace tallyrun::lab::member {

struct Options {
  std::filesystem::path directory = "/var/tmp", log = "/dev/null";
  bool on_disk = false, tentative = false, library = false, until_sampled = false;
  std::size_t members = 60, subscriptions = 1;
  double link_mbit = 10'000, in_mb_s = 690, own_mb_s = 12, out_mbit = 10'000, catching_up_mb_s = 0;
  std::size_t block_batches = 1, coalesced_max = scenario::kCoalescedMax;
  scenario::SizeRange batch_bytes{64 << 10, 1 << 20};
  double warmup_s = 15, measure_s = 30, retention_s = 1;
  std::uint64_t seed = 1;
};

// Call it before any thread is started. docs/lab.md explains the report's keys.
absl::StatusOr<nlohmann::ordered_json> run_trial(const std::filesystem::path& program,
                                                 const Options& options);
std::string verdict(const nlohmann::ordered_json& report);

}  // namespace tallyrun::lab::member
