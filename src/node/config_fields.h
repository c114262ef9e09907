// Every key of the configuration file, once: how it is read, how it is written, and what it should look like.
#pragma once

#include <toml++/toml.h>

#include <functional>
#include <span>

#include "node/config.h"

namespace tallyrun::node {

struct ConfigField {
  std::string_view table;
  std::string_view key;
  // Completes "KEY must be ...".
  std::string_view expected;
  // False if the value is unfit. Relative paths start at `directory`.
  std::function<bool(const toml::node& value, const std::filesystem::path& directory, Config&)> read;
  // As TOML; empty for the default.
  std::function<std::string(const Config&)> write;
};

// In the file's order.
std::span<const ConfigField> config_fields();

}  // namespace tallyrun::node
