#include "base/version.h"

#include <fmt/core.h>

namespace tallyrun {

Version this_version() { return {{TALLYRUN_RELEASE}}; }

std::string to_string(Release release) {
  return fmt::format("{}.{}.{}", release.major, release.minor, release.patch);
}

}  // namespace tallyrun
