#include "node/units.h"

#include <fmt/core.h>

#include <charconv>
#include <cmath>
#include <span>

namespace tallyrun::node {
namespace {

struct Unit {
  std::string_view name;
  double worth;
};

// In each list, the units that read best come first.
constexpr Unit kSizes[] = {{"TB", 1e12},    {"TiB", 0x1p40}, {"GB", 1e9},     {"GiB", 0x1p30}, {"MB", 1e6},
                           {"MiB", 0x1p20}, {"kB", 1e3},     {"KiB", 0x1p10}, {"B", 1}};
constexpr Unit kBitRates[] = {{"Gbit/s", 125e6}, {"Mbit/s", 125e3}, {"kbit/s", 125}, {"bit/s", 0.125}};
constexpr Unit kTimes[] = {{"d", 86400e9}, {"h", 3600e9}, {"min", 60e9}, {"s", 1e9}, {"ms", 1e6}};

std::optional<double> parse(std::string_view text, std::span<const Unit> units, double most) {
  double number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (error != std::errc{}) return std::nullopt;
  text.remove_prefix(end - text.data());
  if (text.starts_with(' ')) text.remove_prefix(1);
  for (const Unit& unit : units) {
    if (text == unit.name && number >= 0 && number * unit.worth <= most) return number * unit.worth;
  }
  return std::nullopt;
}

std::string format(double value, std::span<const Unit> units) {
  const auto unit = std::find_if(units.begin(), units.end() - 1,
                                 [&](const Unit& each) { return std::fmod(value, each.worth) == 0; });
  return fmt::format("{} {}", value / unit->worth, unit->name);
}

}  // namespace

std::optional<std::size_t> parse_size(std::string_view text) {
  const std::optional<double> bytes = parse(text, kSizes, 0x1p52);
  return bytes ? std::optional<std::size_t>{std::llround(*bytes)} : std::nullopt;
}

std::optional<Rate> parse_rate(std::string_view text) {
  std::optional<double> rate = parse(text, kBitRates, kUnlimited.bytes_per_second);
  if (!rate && text.ends_with("/s"))
    rate = parse(text.substr(0, text.size() - 2), kSizes, kUnlimited.bytes_per_second);
  return rate ? std::optional{Rate{*rate}} : std::nullopt;
}

std::optional<Duration> parse_duration(std::string_view text) {
  const std::optional<double> nanoseconds = parse(text, kTimes, 100 * 365 * 86400e9);
  return nanoseconds ? std::optional{Duration{std::llround(*nanoseconds)}} : std::nullopt;
}

std::string format_size(std::size_t bytes) { return format(static_cast<double>(bytes), kSizes); }
std::string format_rate(Rate rate) { return format(rate.bytes_per_second, kBitRates); }
std::string format_duration(Duration span) { return format(static_cast<double>(span.count()), kTimes); }

}  // namespace tallyrun::node
