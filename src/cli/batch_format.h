// How the commands that read batches print them.
#pragma once

#include "base/bytes.h"
#include "cli/commands.h"
#include "tallyrun/v1/delivery.pb.h"
#include "tallyrun/v1/monitoring.pb.h"

namespace tallyrun::cli {

struct BatchFormat {
  bool json = false, raw = false, records = false;

  void add_flags(CLI::App& command);
  // What is printed of a batch: its payload, borrowed, or with `records` those. If it cannot be unpacked
  // there are none; that is reported, and sets `outcome`.
  std::vector<Slice> parts_of(const v1::NodeStatus& status, const v1::Run& run, int index,
                              absl::Status& outcome) const;
  void print(const v1::NodeStatus& status, const v1::Run& run, int index, std::size_t part,
             const Slice& bytes) const;
  std::string line(const v1::NodeStatus& status, const v1::Run& run, int index, std::size_t part,
                   const Slice& bytes) const;
};

}  // namespace tallyrun::cli
