#include "sim/flow/table.h"

#include <fmt/format.h>

#include <cmath>

namespace tallyrun::sim::flow {
namespace {

std::string as_text(const Figures& value) {
  if (value.is_null()) return "-";
  if (value.is_string()) return value.get<std::string>();
  if (value.is_number_float()) {
    const double size = std::abs(value.get<double>());
    const int decimals = size == 0 || size >= 100 ? 0 : size >= 10 ? 2 : 3;
    return fmt::format("{:.{}f}", value.get<double>(), decimals);
  }
  if (!value.is_object()) return value.dump();
  std::vector<std::string> parts;
  for (const auto& item : value.items()) {
    if (item.value() != 0) parts.push_back(item.key() + " " + as_text(item.value()));
  }
  return fmt::format("{}", fmt::join(parts, ", "));
}

}  // namespace

std::string as_list(const Figures& figures) {
  std::string text;
  for (const auto& item : figures.items())
    text += fmt::format("{:<20} {}\n", item.key(), as_text(item.value()));
  return text;
}

std::string as_table(const std::vector<Figures>& rows) {
  if (rows.empty()) return "";
  std::vector<std::string> lines(rows.size() + 1);
  for (const auto& column : rows.front().items()) {
    std::vector<std::string> cells{column.key()};
    for (const Figures& row : rows) cells.push_back(as_text(row.value(column.key(), Figures{})));
    const std::size_t width = std::ranges::max(cells, {}, &std::string::size).size();
    for (std::size_t line = 0; line < lines.size(); ++line)
      lines[line] += fmt::format(" {:>{}}", cells[line], width);
  }
  return fmt::format("{}\n", fmt::join(lines, "\n"));
}

}  // namespace tallyrun::sim::flow
