#include "ledger/toml_fields.h"

#include <algorithm>

namespace tallyrun::ledger {

absl::Status error_at(const toml::source_region& place, std::string_view text) {
  const std::string file = place.path ? *place.path : "roster";
  return absl::InvalidArgumentError(fmt::format("{}:{}: {}", file, std::max(place.begin.line, 1U), text));
}

TomlFields::TomlFields(const toml::table& table, std::initializer_list<std::string_view> known,
                       absl::Status& status)
    : table_{table}, status_{status} {
  for (const auto& [key, value] : table) {
    if (std::find(known.begin(), known.end(), key.str()) != known.end()) continue;
    status_.Update(error_at(value.source(), fmt::format("unknown key \"{}\"; the keys here are {}", key.str(),
                                                        fmt::join(known, ", "))));
  }
}

std::uint64_t TomlFields::integer(std::string_view key, std::int64_t most) {
  const std::int64_t value = table_[key].value_exact<std::int64_t>().value_or(-1);
  if (value >= 0 && value <= most) return value;
  expected(key, fmt::format("a whole number from 0 to {}", most));
  return 0;
}

double TomlFields::number(std::string_view key) {
  if (!table_[key].is_number()) expected(key, "a number");
  return table_[key].value_or(0.0);
}

bool TomlFields::flag(std::string_view key) {
  if (!table_[key].is_boolean()) expected(key, "true or false");
  return table_[key].value_or(false);
}

std::string TomlFields::text(std::string_view key) {
  if (!table_[key].is_string()) expected(key, "text in quotes");
  return table_[key].value_or(std::string{});
}

Bytes TomlFields::bytes(std::string_view key) {
  const std::string digits = text(key);
  Bytes value(digits.size() / 2);
  if (!from_hex(digits, value)) expected(key, "pairs of hexadecimal digits in quotes");
  return value;
}

const toml::table* TomlFields::table(std::string_view key) {
  if (has(key) && !table_[key].is_table()) expected(key, "a table, under a heading in brackets");
  return table_[key].as_table();
}

std::vector<const toml::node*> TomlFields::list(std::string_view key) {
  std::vector<const toml::node*> nodes;
  if (const toml::array* array = table_[key].as_array()) {
    for (const toml::node& node : *array) nodes.push_back(&node);
  } else if (has(key)) {
    expected(key, "a list");
  }
  return nodes;
}

std::vector<const toml::table*> TomlFields::tables(std::string_view key) {
  std::vector<const toml::table*> tables;
  for (const toml::node* node : list(key)) {
    if (node->is_table()) {
      tables.push_back(node->as_table());
    } else {
      expected(key, "tables, each under a heading in double brackets");
    }
  }
  return tables;
}

void TomlFields::expected(std::string_view key, std::string_view what) {
  const toml::node* node = table_.get(key);
  status_.Update(node
                     ? error_at(node->source(), fmt::format("\"{}\" must be {}", key, what))
                     : error_at(table_.source(), fmt::format("\"{}\" is missing; add it, as {}", key, what)));
}

}  // namespace tallyrun::ledger
