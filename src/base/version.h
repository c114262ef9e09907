#pragma once

#include <cstdint>
#include <string>

namespace tallyrun {

// The wire formats that this program speaks. A release keeps that of the one before, so that members can
// upgrade one at a time. What an older peer can safely skip needs no new number: see docs/upgrades.md.
using WireVersion = std::uint16_t;
inline constexpr WireVersion kWireVersionMin = 11, kWireVersion = 11;

struct Release {
  std::uint16_t major = 0, minor = 0, patch = 0;

  bool operator==(const Release&) const = default;
};

std::string to_string(Release release);

// What a node tells its peers of its program. It is all numbers, so no peer's text reaches a log or a page.
struct Version {
  Release release;
  WireVersion wire = kWireVersion;  // the highest
  std::uint16_t feature_level = 0;  // the highest

  bool operator==(const Version&) const = default;
};

// Without the feature level, which the roster's code knows.
Version this_version();

}  // namespace tallyrun
