#pragma once

#include <CLI/CLI.hpp>

namespace tallyrun::sim::fault {

// Adds --seeds and its companions.
void add_options(CLI::App& app, int& exit_code);

}  // namespace tallyrun::sim::fault
