#include <CLI/CLI.hpp>

#include "sim/fault/commands.h"
#include "sim/flow/commands.h"

int main(int argc, char** argv) {
  CLI::App app{"Runs Tallyrun's real core over a simulated clock, network and disks.", "tallyrun-sim"};
  int exit_code = 0;
  // Each simulator adds its options or subcommands to `app`, and sets `exit_code` from its callback.
  tallyrun::sim::fault::add_options(app, exit_code);
  tallyrun::sim::flow::add_commands(app, exit_code);
  CLI11_PARSE(app, argc, argv);
  return exit_code;
}
