// How the commands that read batches print them.
#pragma once

#include "absl/functional/function_ref.h"
#include "base/bytes.h"
#include "cli/commands.h"
#include "tallyrun/v1/delivery.pb.h"
#include "tallyrun/v1/monitoring.pb.h"

namespace tallyrun::cli {

struct BatchFormat {
  bool json = false, raw = false, records = false;

  void add_flags(CLI::App& command);
  // Gives `print` the line of a batch, or with `records` those of its records, until that fails. One that
  // cannot be unpacked is reported and sets `outcome`. In JSON it has a line too, which `is_data` is false
  // for.
  using Print = absl::FunctionRef<absl::Status(const std::string& line, bool is_data)>;
  absl::Status for_each_line(const v1::NodeStatus& status, const v1::Run& run, int index,
                             absl::Status& outcome, Print print) const;

 private:
  std::string line(const v1::NodeStatus& status, const v1::Run& run, int index, std::size_t part,
                   const Slice& bytes) const;
};

}  // namespace tallyrun::cli
