#pragma once

#include <fmt/format.h>
#include <toml++/toml.h>

#include <vector>

#include "absl/status/status.h"
#include "ledger/hex.h"

namespace tallyrun::ledger {

// Takes typed values from one table of a roster file. Like Reader, it keeps the first error and gives
// harmless values afterwards.
class TomlFields {
 public:
  // Complains of any key that is not `known`.
  TomlFields(const toml::table& table, std::initializer_list<std::string_view> known, absl::Status& status);

  bool has(std::string_view key) const { return table_.contains(key); }
  std::uint64_t integer(std::string_view key, std::int64_t most);
  double number(std::string_view key);
  bool flag(std::string_view key);
  std::string text(std::string_view key);
  Bytes bytes(std::string_view key);  // in hexadecimal digits
  // These three may be left out.
  const toml::table* table(std::string_view key);
  std::vector<const toml::table*> tables(std::string_view key);
  std::vector<const toml::node*> list(std::string_view key);

  template <typename Array>
  Array hex(std::string_view key) {
    return hex<Array>(key, table_.get(key));
  }
  template <typename Array>
  Array hex(std::string_view key, const toml::node* node) {
    const std::optional<Array> value =
        node ? from_hex<Array>(node->value_or(std::string_view{})) : std::nullopt;
    if (!value) expected(key, fmt::format("{} hexadecimal digits in quotes", 2 * sizeof(Array)));
    return value.value_or(Array{});
  }

 private:
  void expected(std::string_view key, std::string_view what);

  const toml::table& table_;
  absl::Status& status_;
};

// "FILE:LINE: text"
absl::Status error_at(const toml::source_region& place, std::string_view text);

}  // namespace tallyrun::ledger
