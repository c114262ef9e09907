#include "base/version.h"

#define this_version present_version
#include "base/version.cpp"  // NOLINT(bugprone-suspicious-include)
#undef this_version

tallyrun::Version tallyrun::this_version() {
  Version version = present_version();
  ++version.release.minor;
  ++version.wire;
  return version;
}
