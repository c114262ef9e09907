// Quantities and members, as people read them.
#pragma once

#include <string>
#include <vector>

#include "tallyrun/v1/monitoring.pb.h"

namespace tallyrun::api {

std::string bytes_text(double bytes);            // "1.25 MB"
std::string rate_text(double bytes_per_second);  // "1.25 MB/s"
std::string link_text(double bytes_per_second);  // "10 Mbit/s"
std::string time_text(double seconds);           // "280 ms", "3.5 h"

std::string member_name(const v1::NodeStatus& status, std::uint32_t id);
// "a", "a and b", "a, b, c and 7 more".
std::string list_text(const std::vector<std::string>& names);

}  // namespace tallyrun::api
