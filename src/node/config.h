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

// The program and the few largest batches that must be in it at once leave a quarter of this to the queues.
inline constexpr std::size_t kMemoryBytesMin = 256'000'000;

using Names = std::set<std::string, std::less<>>;

struct Config {
  std::filesystem::path key;
  std::filesystem::path roster;

  std::string listen;  // empty: every address, on the roster's port
  Rate uplink;         // zero: not declared
  Rate downlink;
  std::optional<std::size_t> mtu;  // the largest that is tried; unset, that of the interfaces
  bool relaying = true;
  // A cap keeps this member's stream below what the plan would allow; that gain was not measured. It is off,
  // since the plan already shares the links fairly (journal/shallow-trees.md; the cap has no entry of its
  // own). Set it where traffic is metered, or where the members have agreed on a rate.
  Rate stream_rate_max = kUnlimited;

  std::string api_listen = "127.0.0.1:7401";
  // TLS lets clients on other hosts in, and roles then confine each to its own calls. Both are off, since
  // they need the member's own certificates, and without them only local clients are allowed. Turn them on
  // for a client that is remote, or not trusted with every call. Their price in speed was not measured. See
  // journal/security-read.md.
  std::filesystem::path tls_certificate, tls_key, tls_client_ca;
  Names submitters, readers, operators;
  // Metrics, health and the status page. Off while empty, since whoever reaches the port may read them. Set
  // it for a scraper or a probe, on a network that only those reach. There is no measured gain or price. See
  // journal/security-read.md.
  std::string http_listen;

  std::filesystem::path origin_log;
  std::filesystem::path replicas;

  // Off by default. custody/interface/settings.h says what it gains, and when to turn it on.
  Duration consumer_lag{};
  Names exempt_consumers;

  // Unset, they follow the declared links.
  std::optional<std::size_t> memory_bytes;
  std::optional<std::size_t> threads;

  LogLevel log_level = LogLevel::kInfo;

  // How commands call the node, which itself ignores these.
  std::string client_node;  // empty: api_listen
  std::vector<std::string> client_other_nodes;
  std::string client_key;  // a producer's: a file, or a PKCS#11 URI
  std::filesystem::path client_tls_ca, client_tls_certificate, client_tls_key;

  bool operator==(const Config&) const = default;
};

absl::StatusOr<Config> load_config(const std::filesystem::path& file);
// Also takes a file that has only [client].
absl::StatusOr<Config> load_client_config(const std::filesystem::path& file);
// `file` is for error messages and relative paths only.
absl::StatusOr<Config> parse_config(std::string_view text, const std::filesystem::path& file);
std::string to_toml(const Config& config);
// The keys, as "table.key", that differ and that a running node cannot change.
std::vector<std::string> changes_for_a_restart(const Config& running, const Config& wanted);

}  // namespace tallyrun::node
