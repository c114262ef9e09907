#include "base/toml_cost.h"

#include <fmt/core.h>

#include <algorithm>

namespace tallyrun {
namespace {

constexpr std::size_t kBytesOfAPart = 12, kDotsMax = 130;

struct Marks {
  std::size_t parts = 0, dots_of_a_key = 0;
};

Marks marks_of(std::string_view line) {
  // Without these, each quote opens or closes a string. In any other line, all counts.
  const bool is_plain = line.find_first_of("'\\") == line.npos && line.find(R"(""")") == line.npos;
  Marks marks;
  std::size_t dots = 0;
  bool in_string = false;
  for (const char letter : line) {
    if (is_plain && letter == '"') in_string = !in_string;
    if (in_string || std::string_view{"=,.[{"}.find(letter) == line.npos) continue;
    ++marks.parts;
    if (is_plain && letter == ',') dots = 0;
    if (letter == '.') marks.dots_of_a_key = std::max(marks.dots_of_a_key, ++dots);
  }
  return marks;
}

std::string_view take_line(std::string_view& text) {
  const std::string_view line = text.substr(0, text.find('\n'));
  text.remove_prefix(std::min(line.size() + 1, text.size()));
  return line;
}

}  // namespace

std::size_t count_toml_parts(std::string_view text) {
  std::size_t parts = 0;
  while (!text.empty()) parts += marks_of(take_line(text)).parts;
  return parts;
}

absl::Status check_toml_cost(std::string_view text, std::string_view file_name) {
  const std::size_t parts_max = kTomlPartsFree + text.size() / kBytesOfAPart;
  for (std::size_t line = 1, parts = 0; !text.empty(); ++line) {
    const Marks marks = marks_of(take_line(text));
    if (marks.dots_of_a_key > kDotsMax) {
      return absl::InvalidArgumentError(
          fmt::format("{}:{}: a line may have at most {} dots", file_name, line, kDotsMax));
    }
    if ((parts += marks.parts) > parts_max)
      return absl::InvalidArgumentError(fmt::format("{}:{}: too many values for its size", file_name, line));
  }
  return absl::OkStatus();
}

}  // namespace tallyrun
