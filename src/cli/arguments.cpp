#include "cli/arguments.h"

#include <cmath>

#include "absl/strings/numbers.h"

namespace tallyrun::cli {
namespace {

// No argument can hold this. At either end of one, it keeps the parser from seeing its own syntax there.
constexpr char kShield = '\0';
// In place of "--", which the parser may take for the end of a command. It only ends an option's values.
constexpr const char* kEndOfOptions = "--end-of-options";

std::string shield(std::string word) {
  if (word.ends_with(']') || word == "++" || word.ends_with(kEndOfOptions)) word += kShield;
  return word;
}

// The parser takes "-hold" for that too, and help is a success.
bool asks_for_help(std::string_view word) { return word == "-h" || word == "--help"; }

// These return what is wrong with a word, as CLI11's validators do.

std::string unshield(std::string& word) {
  if (word == kEndOfOptions) word = "--";  // as an option's value
  std::erase(word, kShield);
  return word.empty() ? "must not be empty" : "";
}

std::string make_decimal(std::string& word) {
  std::uint64_t number = 0;
  if (!absl::SimpleAtoi(word, &number)) return word + " is not a whole number from 0 up";
  word = std::to_string(number);
  return "";
}

std::string check_finite(const std::string& word) {
  double number = 0;
  return absl::SimpleAtod(word, &number) && std::isfinite(number) ? "" : word + " is not a number";
}

// A transform goes before all that an option has already.
void guard(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    if (option->get_items_expected_max() == 0) continue;  // a flag
    if (option->get_type_name().starts_with("UINT")) option->transform({make_decimal, ""});
    if (option->get_type_name().starts_with("FLOAT")) option->transform({check_finite, ""});
    option->transform({unshield, ""});
  }
  command.add_flag(kEndOfOptions)->group("");
  // After one command, the name of another is a word like any other.
  command.require_subcommand(command.get_require_subcommand_min(), 1);
  for (CLI::App* subcommand : command.get_subcommands({})) guard(*subcommand);
}

}  // namespace

void parse_verbatim(CLI::App& program, std::span<char*> arguments) {
  guard(program);
  std::vector<std::string> last_first;
  bool have_options_ended = false;
  for (const std::string word : arguments) {
    if (have_options_ended) {
      last_first.push_back(kShield + word + kShield);
    } else {
      have_options_ended = word == "--";
      last_first.push_back(have_options_ended ? kEndOfOptions : shield(word));
    }
  }
  std::ranges::reverse(last_first);
  try {
    program.parse(last_first);
  } catch (const CLI::CallForHelp&) {
    if (std::ranges::any_of(arguments, asks_for_help)) throw;
    throw CLI::ExtrasError{"a text that begins with a dash needs -- before it", CLI::ExitCodes::ExtrasError};
  } catch (const CLI::ExtrasError&) {
    // A shield would cut the message short.
    std::vector<std::string> extras = program.remaining(/*recurse=*/true);
    for (std::string& word : extras) unshield(word);
    throw CLI::ExtrasError{extras};
  }
}

}  // namespace tallyrun::cli
