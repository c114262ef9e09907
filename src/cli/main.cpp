#include <fmt/core.h>

#include "cli/commands.h"

// jemalloc's settings. What is freed stays resident for a while, so any of it must serve any thread and size.
const char* malloc_conf = "narenas:1,oversize_threshold:0,lg_extent_max_active_fit:64,dirty_decay_ms:300";

namespace tallyrun::cli {
namespace {

void add_all(Commands& commands) {
  // Running a network.
  add_up(commands);
  add_init(commands);
  add_node(commands);
  add_doctor(commands);
  add_keygen(commands);
  add_member(commands);
  add_roster(commands);

  // Using one.
  add_submit(commands);
  add_tail(commands);
  add_status(commands);
  add_consumer(commands);
  add_waive(commands);

  // Planning.
  add_plan(commands);

  // Auditing.
  add_verify(commands);
}

}  // namespace
}  // namespace tallyrun::cli

int main(int argc, char** argv) {
  CLI::App program{"Tallyrun: every member's signed batches, delivered to every other member.", "tallyrun"};
  program.set_version_flag("--version", "tallyrun " TALLYRUN_VERSION);
  tallyrun::cli::Commands commands{program};
  tallyrun::cli::add_all(commands);
  CLI11_PARSE(program, argc, argv);

  const absl::Status outcome = commands.run_chosen();
  std::fflush(stdout);  // so that the error comes last
  if (!outcome.ok()) fmt::print(stderr, "tallyrun: {}\n", std::string{outcome.message()});
  return outcome.ok() ? 0 : 1;
}
