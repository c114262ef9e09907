// Refuses TOML that would cost its parser far more than its size. A value or a table takes some 300 bytes,
// however short its text, and each dot of a key takes a frame of the stack.
#pragma once

#include <string_view>

#include "absl/status/status.h"

namespace tallyrun {

// Values and tables. Any text may have this many, and a long one as many more as a true roster could.
inline constexpr std::size_t kTomlPartsFree = 80'000;

// At least as many as the text has.
std::size_t count_toml_parts(std::string_view text);

absl::Status check_toml_cost(std::string_view text, std::string_view file_name);

}  // namespace tallyrun
