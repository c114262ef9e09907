#include "scenario/fields.h"

#include <fmt/format.h>

#include <cmath>

namespace tallyrun::scenario {

double Fields::number(std::string_view key, Bounds bounds, std::optional<double> fallback) {
  const toml::node* node = find(key, !fallback);
  return node ? to_number(key, *node, bounds) : fallback.value_or(bounds.least);
}

std::string Fields::text(std::string_view key) {
  const toml::node* node = find(key, true);
  return node ? to_text(key, *node) : "";
}

bool Fields::flag(std::string_view key) {
  const toml::node* node = find(key, false);
  if (node && !node->is_boolean()) complain(key, "must be true or false");
  return node && node->value_or(false);
}

std::vector<double> Fields::numbers(std::string_view key, Bounds bounds) {
  return to_numbers(key, find(key, true), bounds);
}

std::vector<std::vector<double>> Fields::matrix(std::string_view key, Bounds bounds) {
  std::vector<std::vector<double>> rows;
  for (const toml::node* row : list(key, find(key, true))) rows.push_back(to_numbers(key, row, bounds));
  return rows;
}

std::vector<std::string> Fields::texts(std::string_view key) {
  std::vector<std::string> values;
  for (const toml::node* node : list(key, find(key, true))) values.push_back(to_text(key, *node));
  return values;
}

const toml::table& Fields::table(std::string_view key) {
  static const toml::table kEmpty;
  const toml::node* node = find(key, false);
  if (node && !node->is_table()) complain(key, "must be a table");
  return node && node->is_table() ? *node->as_table() : kEmpty;
}

std::vector<const toml::table*> Fields::tables(std::string_view key) {
  std::vector<const toml::table*> values;
  for (const toml::node* node : list(key, find(key, false))) {
    if (node->is_table()) {
      values.push_back(node->as_table());
    } else {
      complain(key, "must be a list of tables");
    }
  }
  return values;
}

void Fields::complain(std::string_view key, std::string_view problem) {
  const toml::node* node = table_.get(key);
  const toml::source_index line = (node ? node->source() : table_.source()).begin.line;
  verdict_.Update(absl::InvalidArgumentError(fmt::format("{}: `{}` {}", line, key, problem)));
}

void Fields::finish() {
  for (const auto& [key, value] : table_) {
    if (asked_.contains(key.str())) continue;
    complain(key.str(), fmt::format("is not a key here; these are: {}", fmt::join(asked_, ", ")));
  }
}

const toml::node* Fields::find(std::string_view key, bool required) {
  asked_.emplace(key);
  if (required && !has(key)) complain(key, "is missing");
  return table_.get(key);
}

std::vector<const toml::node*> Fields::list(std::string_view key, const toml::node* node) {
  if (node && !node->is_array()) complain(key, "must be a list");
  if (!node || !node->is_array()) return {};
  std::vector<const toml::node*> items;
  for (const toml::node& item : *node->as_array()) items.push_back(&item);
  return items;
}

double Fields::to_number(std::string_view key, const toml::node& node, Bounds bounds) {
  const double value = node.is_number() ? node.value_or(std::nan("")) : std::nan("");
  if (value >= bounds.least && value <= bounds.most && (!bounds.whole || value == std::floor(value))) {
    return value;
  }
  complain(key, fmt::format("must be a {}number from {} to {}", bounds.whole ? "whole " : "", bounds.least,
                            bounds.most));
  return bounds.least;
}

std::vector<double> Fields::to_numbers(std::string_view key, const toml::node* node, Bounds bounds) {
  std::vector<double> values;
  for (const toml::node* item : list(key, node)) values.push_back(to_number(key, *item, bounds));
  return values;
}

std::string Fields::to_text(std::string_view key, const toml::node& node) {
  if (!node.is_string()) complain(key, "must be text");
  return node.value_or(std::string{});
}

}  // namespace tallyrun::scenario
