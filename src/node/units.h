// Quantities as people write them: "10 Gbit/s", "256 MiB", "24 h".
#pragma once

#include <optional>
#include <string>

#include "base/rate.h"

namespace tallyrun::node {

std::optional<std::size_t> parse_size(std::string_view text);
std::optional<Rate> parse_rate(std::string_view text);
std::optional<Duration> parse_duration(std::string_view text);

// These parse back to the same value.
std::string format_size(std::size_t bytes);
std::string format_rate(Rate rate);
std::string format_duration(Duration span);

}  // namespace tallyrun::node
