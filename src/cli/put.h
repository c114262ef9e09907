// Like fmt::print, which throws when a write fails. Here that only sets the stream's error, so a command can
// finish what it must. main reports an error of standard output.
#pragma once

#include <fmt/core.h>

#include <cstdio>
#include <string>

namespace tallyrun::cli {

template <typename... Arguments>
void put(std::FILE* stream, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  const std::string text = fmt::format(format, std::forward<Arguments>(arguments)...);
  std::fwrite(text.data(), 1, text.size(), stream);
}

template <typename... Arguments>
void put(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  put(stdout, format, std::forward<Arguments>(arguments)...);
}

}  // namespace tallyrun::cli
