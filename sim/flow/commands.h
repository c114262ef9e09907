#pragma once

#include <CLI/CLI.hpp>

namespace tallyrun::sim::flow {

// Adds `scenario` and `random`. They set `exit_code` on a violation or on bad input.
void add_commands(CLI::App& app, int& exit_code);

}  // namespace tallyrun::sim::flow
