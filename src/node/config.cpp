#include "node/config.h"

#include <fmt/format.h>

#include "base/toml_cost.h"
#include "base/try.h"
#include "ledger/toml_fields.h"
#include "net/address.h"
#include "node/config_fields.h"
#include "node/text_file.h"

namespace tallyrun::node {
namespace {

using ledger::error_at;

// The tables if `table` is empty, and otherwise its keys.
std::vector<std::string_view> names_in(std::string_view table) {
  std::vector<std::string_view> names;
  for (const ConfigField& field : config_fields()) {
    if (table.empty() && (names.empty() || names.back() != field.table)) names.push_back(field.table);
    if (table == field.table) names.push_back(field.key);
  }
  return names;
}

const ConfigField* find_field(std::string_view table, std::string_view key) {
  const std::span<const ConfigField> fields = config_fields();
  const auto field = std::find_if(fields.begin(), fields.end(), [&](const ConfigField& each) {
    return each.table == table && each.key == key;
  });
  return field == fields.end() ? nullptr : &*field;
}

absl::Status read_table(std::string_view name, const toml::node& node, const std::filesystem::path& directory,
                        Config& config) {
  if (!node.is_table() || name.empty() || names_in(name).empty()) {
    return error_at(node.source(), fmt::format(R"("{}" is no table of a configuration; the tables are [{}])",
                                               name, fmt::join(names_in({}), "], [")));
  }
  for (const auto& [key, value] : *node.as_table()) {
    const ConfigField* const field = find_field(name, key.str());
    if (field == nullptr) {
      return error_at(value.source(), fmt::format(R"(unknown key "{}"; the keys of [{}] are {})", key.str(),
                                                  name, fmt::join(names_in(name), ", ")));
    }
    if (!field->read(value, directory, config)) {
      return error_at(value.source(), fmt::format("{}.{} must be {}", name, field->key, field->expected));
    }
  }
  return absl::OkStatus();
}

absl::Status require(const toml::table& file, std::string_view table, std::string_view key) {
  if (file[table][key]) return absl::OkStatus();
  return error_at(file.contains(table) ? file.get(table)->source() : file.source(),
                  fmt::format(R"("{}" is missing; add it under [{}], as {})", key, table,
                              find_field(table, key)->expected));
}

absl::Status check_whole(const toml::table& file, const Config& config) {
  for (const char* key : {"key", "roster"}) TALLYRUN_TRY(require(file, "member", key));
  for (const char* key : {"origin_log", "replicas"}) TALLYRUN_TRY(require(file, "storage", key));
  if ((config.origin_log / "").lexically_normal() == (config.replicas / "").lexically_normal()) {
    return error_at(file["storage"]["replicas"].node()->source(),
                    "storage.replicas is also the origin log's directory; give each its own");
  }
  const bool has_roles = !config.submitters.empty() || !config.readers.empty() || !config.operators.empty();
  if (has_roles || !config.tls_certificate.empty() || !config.tls_key.empty() ||
      !config.tls_client_ca.empty()) {
    for (const char* key : {"tls_certificate", "tls_key", "tls_client_ca"})
      TALLYRUN_TRY(require(file, "api", key));
  } else if (!net::is_local(config.api_listen)) {
    return error_at(file["api"]["listen"].node()->source(),
                    "api.listen is open to other hosts; use 127.0.0.1, "
                    "or set tls_certificate, tls_key and tls_client_ca");
  }
  return absl::OkStatus();
}

absl::StatusOr<Config> parse(std::string_view text, const std::filesystem::path& file, bool is_for_node) {
  TALLYRUN_TRY(check_toml_cost(text, file.string()));
  toml::table tables;
  try {
    tables = toml::parse(text, file.string());
  } catch (const toml::parse_error& error) {
    return error_at(error.source(), fmt::format("{}; correct the TOML syntax", error.description()));
  }
  Config config;
  for (const auto& [name, table] : tables)
    TALLYRUN_TRY(read_table(name.str(), table, file.parent_path(), config));
  if (tables.size() != 1 || !tables.contains("client")) {
    TALLYRUN_TRY(check_whole(tables, config));
  } else if (is_for_node) {
    return error_at(tables.source(), "this is a client's configuration; name the node's");
  }
  return config;
}

}  // namespace

absl::StatusOr<Config> load_config(const std::filesystem::path& file) {
  const absl::StatusOr<std::string> text = read_text_file(file);
  return text.ok() ? parse_config(*text, file) : text.status();
}

absl::StatusOr<Config> load_client_config(const std::filesystem::path& file) {
  const absl::StatusOr<std::string> text = read_text_file(file);
  return text.ok() ? parse(*text, file, /*is_for_node=*/false) : text.status();
}

absl::StatusOr<Config> parse_config(std::string_view text, const std::filesystem::path& file) {
  return parse(text, file, /*is_for_node=*/true);
}

std::vector<std::string> changes_for_a_restart(const Config& running, const Config& wanted) {
  std::vector<std::string> keys;
  for (const ConfigField& field : config_fields()) {
    const bool is_reloaded = field.table == "member" || (field.table == "api" && field.key != "listen");
    if (!is_reloaded && field.table != "client" && field.write(running) != field.write(wanted))
      keys.push_back(fmt::format("{}.{}", field.table, field.key));
  }
  return keys;
}

std::string to_toml(const Config& config) {
  std::string text;
  std::string_view table;
  for (const ConfigField& field : config_fields()) {
    const std::string value = field.write(config);
    if (value.empty()) continue;
    if (std::exchange(table, field.table) != field.table)
      text += fmt::format("{}[{}]\n", text.empty() ? "" : "\n", table);
    text += fmt::format("{} = {}\n", field.key, value);
  }
  return text;
}

}  // namespace tallyrun::node
