// An argument means what it says.
//
// Left to itself, CLI11 cuts "[a,b]" into two arguments, drops "++" and the names of other commands, reads
// "010" as eight and "-1" as the largest number, and takes "" for zero or for an option that was not given.
#pragma once

#include <CLI/CLI.hpp>
#include <span>

namespace tallyrun::cli {

// Once all commands and options are added. Throws what `CLI::App::parse` throws.
void parse_verbatim(CLI::App& program, std::span<char*> arguments);

}  // namespace tallyrun::cli
