// Typed access to one TOML table. Only the first complaint is kept and reads go on with harmless values,
// so a parser needs to check only once, at its end.
#pragma once

#include <absl/status/status.h>
#include <toml++/toml.h>

#include <optional>
#include <set>
#include <string>
#include <vector>

namespace tallyrun::scenario {

struct Bounds {
  double least = 0;
  double most = 1e9;
  bool whole = false;
};

class Fields {
 public:
  Fields(const toml::table& table, absl::Status& verdict) : table_{table}, verdict_{verdict} {}
  Fields(const Fields&) = delete;
  Fields& operator=(const Fields&) = delete;

  bool has(std::string_view key) const { return table_.contains(key); }

  // Without a fallback, the key is required.
  double number(std::string_view key, Bounds bounds, std::optional<double> fallback = {});
  std::string text(std::string_view key);
  bool flag(std::string_view key);
  std::vector<double> numbers(std::string_view key, Bounds bounds);
  std::vector<std::vector<double>> matrix(std::string_view key, Bounds bounds);
  std::vector<std::string> texts(std::string_view key);
  // Empty if absent.
  const toml::table& table(std::string_view key);
  std::vector<const toml::table*> tables(std::string_view key);

  void complain(std::string_view key, std::string_view problem);
  // Complains of any key that nobody asked for.
  void finish();

 private:
  const toml::node* find(std::string_view key, bool required);
  std::vector<const toml::node*> list(std::string_view key, const toml::node* node);
  double to_number(std::string_view key, const toml::node& node, Bounds bounds);
  std::vector<double> to_numbers(std::string_view key, const toml::node* node, Bounds bounds);
  std::string to_text(std::string_view key, const toml::node& node);

  const toml::table& table_;
  absl::Status& verdict_;
  std::set<std::string, std::less<>> asked_;
};

}  // namespace tallyrun::scenario
