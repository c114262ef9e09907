// What `tallyrun-lab` can be asked to do.
#pragma once

#include <CLI/CLI.hpp>

namespace tallyrun::lab {

enum ExitCode { kPassed = 0, kViolated = 1, kCouldNotRun = 2 };

// The chosen command runs while `program` parses, and leaves its exit code in `code`.
void add_commands(CLI::App& program, ExitCode& code);

}  // namespace tallyrun::lab
