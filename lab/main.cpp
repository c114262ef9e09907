#include <malloc.h>

#include "lab/commands.h"

int main(int argc, char** argv) {
  // Buffers of megabytes come and go. Giving each back to the kernel would make the clients late.
  ::mallopt(M_MMAP_THRESHOLD, 32 << 20);
  ::mallopt(M_TRIM_THRESHOLD, 512 << 20);

  CLI::App program{
      "Plays a scenario on real nodes over an emulated wide-area network, and checks every promise.",
      "tallyrun-lab"};
  program.footer(
      "Exit code: 0 no violation, 1 a violation, 2 the lab could not do its work. See docs/lab.md.");
  program.require_subcommand(1);
  tallyrun::lab::ExitCode code{};
  tallyrun::lab::add_commands(program, code);
  try {
    program.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return program.exit(error) == 0 ? 0 : tallyrun::lab::kCouldNotRun;
  }
  return code;
}
