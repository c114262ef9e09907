#include "node/config_fields.h"

#include <fmt/core.h>

#include <sstream>

#include "api/consumer_name.h"
#include "ledger/key_file.h"
#include "net/address.h"
#include "node/units.h"

namespace tallyrun::node {
namespace {

using Path = std::filesystem::path;

constexpr std::string_view kLevelNames[] = {"debug", "info", "warning", "error"};

std::string quoted(const std::string& text) {
  std::ostringstream out;
  out << toml::toml_formatter{toml::value{text}, toml::format_flags::allow_unicode_strings};
  return out.str();
}

// A kind of value has `parse`, which gives nothing for an unfit one, and `format`.

struct PathKind {
  static std::optional<Path> parse(const toml::node& value, const Path& directory) {
    const std::string text = value.value_or(std::string{});
    return text.empty() ? std::nullopt : std::optional{directory / text};
  }
  static std::string format(const Path& path) { return quoted(path); }
};

struct KeyKind {
  static std::optional<std::string> parse(const toml::node& value, const Path& directory) {
    const std::string text = value.value_or(std::string{});
    return ledger::is_token_uri(text) ? text : std::optional<std::string>{PathKind::parse(value, directory)};
  }
  static std::string format(const std::string& name) { return quoted(name); }
};

std::string list_of(const auto& words) {
  std::string text;
  for (const std::string& word : words) text += (text.empty() ? "" : ", ") + quoted(word);
  return "[" + text + "]";
}

template <bool kUnixAllowed>
struct AddressKind {
  static std::optional<std::string> parse(const toml::node& value, const Path& directory) {
    const std::string text = value.value_or(std::string{});
    if (kUnixAllowed && text.starts_with("unix:")) return "unix:" + (directory / text.substr(5)).string();
    return net::parse_address(text).ok() ? std::optional{text} : std::nullopt;
  }
  static std::string format(const std::string& address) { return quoted(address); }
};

struct AddressesKind {
  static std::optional<std::vector<std::string>> parse(const toml::node& value, const Path& directory) {
    if (!value.is_array()) return std::nullopt;
    std::vector<std::string> addresses;
    for (const toml::node& each : *value.as_array())
      addresses.push_back(AddressKind<true>::parse(each, directory).value_or(""));
    return std::ranges::count(addresses, "") > 0 ? std::nullopt : std::optional{addresses};
  }
  static std::string format(const std::vector<std::string>& addresses) { return list_of(addresses); }
};

template <std::int64_t kLeast, std::int64_t kMost>
struct CountKind {
  static std::optional<std::size_t> parse(const toml::node& value, const Path&) {
    const std::int64_t count = value.value_exact<std::int64_t>().value_or(-1);
    return count >= kLeast && count <= kMost ? std::optional<std::size_t>{count} : std::nullopt;
  }
  static std::string format(std::optional<std::size_t> count) { return std::to_string(*count); }
};

struct NamesKind {
  static std::optional<Names> parse(const toml::node& value, const Path&) {
    if (!value.is_array()) return std::nullopt;
    Names names;
    for (const toml::node& name : *value.as_array()) names.insert(name.value_or(std::string{}));
    return names.contains("") ? std::nullopt : std::optional{names};
  }
  static std::string format(const Names& names) { return list_of(names); }
};

struct ConsumersKind : NamesKind {
  static std::optional<Names> parse(const toml::node& value, const Path& directory) {
    const auto is_fit = [](const std::string& name) {
      return name == "*" || api::check_consumer_name(name).ok();
    };
    std::optional<Names> names = NamesKind::parse(value, directory);
    return names && std::ranges::all_of(*names, is_fit) ? names : std::nullopt;
  }
};

struct FlagKind {
  static std::optional<bool> parse(const toml::node& value, const Path&) { return value.value_exact<bool>(); }
  static std::string format(bool flag) { return flag ? "true" : "false"; }
};

struct RateKind {
  static std::optional<Rate> parse(const toml::node& value, const Path&) {
    const std::optional<Rate> rate = parse_rate(value.value_or(std::string_view{}));
    return rate > Rate{} ? rate : std::nullopt;
  }
  static std::string format(Rate rate) { return quoted(format_rate(rate)); }
};

struct TimeKind {
  static std::optional<Duration> parse(const toml::node& value, const Path&) {
    const std::optional<Duration> time = parse_duration(value.value_or(std::string_view{}));
    return time > Duration{} ? time : std::nullopt;
  }
  static std::string format(Duration time) { return quoted(format_duration(time)); }
};

struct MemoryKind {
  static std::optional<std::size_t> parse(const toml::node& value, const Path&) {
    const std::optional<std::size_t> bytes = parse_size(value.value_or(std::string_view{}));
    return bytes >= kMemoryBytesMin ? bytes : std::nullopt;
  }
  static std::string format(std::optional<std::size_t> bytes) { return quoted(format_size(*bytes)); }
};

struct LevelKind {
  static std::optional<LogLevel> parse(const toml::node& value, const Path&) {
    const auto* name =
        std::find(std::begin(kLevelNames), std::end(kLevelNames), value.value_or(std::string_view{}));
    return name == std::end(kLevelNames) ? std::nullopt
                                         : std::optional{static_cast<LogLevel>(name - kLevelNames)};
  }
  static std::string format(LogLevel level) { return quoted(std::string{name_of(level)}); }
};

template <typename Kind, typename Value>
ConfigField field(std::string_view table, std::string_view key, Value Config::*member,
                  std::string_view expected) {
  return {table, key, expected,
          [member](const toml::node& value, const Path& directory, Config& config) {
            const auto parsed = Kind::parse(value, directory);
            if (parsed) config.*member = *parsed;
            return parsed.has_value();
          },
          [member](const Config& config) {
            return config.*member == Config{}.*member ? std::string{} : Kind::format(config.*member);
          }};
}

}  // namespace

std::string_view name_of(LogLevel level) { return kLevelNames[static_cast<std::size_t>(level)]; }

std::span<const ConfigField> config_fields() {
  constexpr std::string_view kFile = "a file's path in quotes";
  constexpr std::string_view kDirectory = "a directory's path in quotes";
  constexpr std::string_view kAddress = R"(an address, such as "127.0.0.1:7400" or "[::]:7400")";
  constexpr std::string_view kRate = R"(a rate above zero with its unit, such as "10 Gbit/s" or "20 MB/s")";
  constexpr std::string_view kNames = R"(a list of certificates' common names, such as ["ledger"])";
  static const ConfigField kFields[] = {
      field<PathKind>("member", "key", &Config::key, kFile),
      field<PathKind>("member", "roster", &Config::roster, kFile),
      field<AddressKind<false>>("network", "listen", &Config::listen, kAddress),
      field<RateKind>("network", "uplink", &Config::uplink, kRate),
      field<RateKind>("network", "downlink", &Config::downlink, kRate),
      field<CountKind<1280, 65535>>("network", "mtu", &Config::mtu, "a whole number from 1280 to 65535"),
      field<FlagKind>("network", "relaying", &Config::relaying, "true or false"),
      field<RateKind>("network", "stream_rate_max", &Config::stream_rate_max, kRate),
      field<AddressKind<true>>("api", "listen", &Config::api_listen, kAddress),
      field<PathKind>("api", "tls_certificate", &Config::tls_certificate, kFile),
      field<PathKind>("api", "tls_key", &Config::tls_key, kFile),
      field<PathKind>("api", "tls_client_ca", &Config::tls_client_ca, kFile),
      field<NamesKind>("api", "submitters", &Config::submitters, kNames),
      field<NamesKind>("api", "readers", &Config::readers, kNames),
      field<NamesKind>("api", "operators", &Config::operators, kNames),
      field<AddressKind<false>>("http", "listen", &Config::http_listen, kAddress),
      field<PathKind>("storage", "origin_log", &Config::origin_log, kDirectory),
      field<PathKind>("storage", "replicas", &Config::replicas, kDirectory),
      field<TimeKind>("consumers", "longest_lag", &Config::consumer_lag,
                      R"(a time above zero with its unit, such as "24 h")"),
      field<ConsumersKind>("consumers", "exempt", &Config::exempt_consumers,
                           R"(a list of consumers' names, such as ["ledger", "audit"], or ["*"] for all)"),
      field<MemoryKind>("resources", "memory", &Config::memory_bytes,
                        R"(a size with its unit, from "256 MB" up)"),
      field<CountKind<0, 256>>("resources", "threads", &Config::threads, "a whole number from 0 to 256"),
      // Release 0.1 had this. It means nothing any more, but a file that has it must still be read.
      {"storage", "restart_needs_everyone", "true or false",
       [](const toml::node& value, const Path&, Config&) { return value.is_boolean(); },
       [](const Config&) { return std::string{}; }},
      field<LevelKind>("log", "level", &Config::log_level, R"("debug", "info", "warning" or "error")"),
      field<AddressKind<true>>("client", "node", &Config::client_node, kAddress),
      field<AddressesKind>("client", "other_nodes", &Config::client_other_nodes,
                           R"(a list of addresses, such as ["standby.east.example:7401"])"),
      field<KeyKind>("client", "key", &Config::client_key, "a file's path or a PKCS#11 URI, in quotes"),
      field<PathKind>("client", "tls_ca", &Config::client_tls_ca, kFile),
      field<PathKind>("client", "tls_certificate", &Config::client_tls_certificate, kFile),
      field<PathKind>("client", "tls_key", &Config::client_tls_key, kFile),
  };
  return kFields;
}

}  // namespace tallyrun::node
