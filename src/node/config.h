// A node's configuration file; docs/configuration.md describes it.
#pragma once

#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "base/rate.h"

namespace tallyrun::node {

enum class LogLevel { kDebug, kInfo, kWarning, kError };
std::string_view name_of(LogLevel level);

// The program and the few largest batches that must be in it at once leave a third of this to the queues.
inline constexpr std::size_t kMemoryBytesMin = 192'000'000;

using Names = std::set<std::string, std::less<>>;

struct Config {
  std::filesystem::path key;
  std::filesystem::path roster;

  std::string listen;  // empty: every address, on the roster's port
  Rate uplink;         // zero: not declared
  Rate downlink;
  std::optional<std::size_t> mtu;  // the largest that is tried; unset, that of the interfaces
  bool relaying = true;
  Rate stream_rate_max = kUnlimited;

  std::string api_listen = "127.0.0.1:7401";
  std::filesystem::path tls_certificate, tls_key, tls_client_ca;
  Names submitters, readers, operators;
  std::string http_listen;  // empty: off

  std::filesystem::path origin_log;
  std::filesystem::path replicas;
  bool restart_needs_everyone = false;

  // Unset, they follow the declared links.
  std::optional<std::size_t> memory_bytes;
  std::optional<std::size_t> threads;

  LogLevel log_level = LogLevel::kInfo;

  bool operator==(const Config&) const = default;
};

absl::StatusOr<Config> load_config(const std::filesystem::path& file);
// `file` is for error messages and relative paths only.
absl::StatusOr<Config> parse_config(std::string_view text, const std::filesystem::path& file);
std::string to_toml(const Config& config);
// The keys, as "table.key", that differ and that a running node cannot change.
std::vector<std::string> changes_for_a_restart(const Config& running, const Config& wanted);

}  // namespace tallyrun::node
