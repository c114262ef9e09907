// What a client may call a consumer. The configuration names consumers too.
#pragma once

#include <algorithm>
#include <string_view>

#include "absl/status/status.h"
#include "absl/strings/ascii.h"

namespace tallyrun::api {

inline absl::Status check_consumer_name(std::string_view name) {
  const auto allowed = [](char letter) {
    return absl::ascii_isalnum(letter) || letter == '.' || letter == '_' || letter == '-';
  };
  if (!name.empty() && name.size() <= 64 && std::all_of(name.begin(), name.end(), allowed)) return {};
  return absl::InvalidArgumentError("a consumer's name is 1 to 64 letters, digits, '.', '_' or '-'");
}

}  // namespace tallyrun::api
