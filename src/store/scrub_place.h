// How far the scrub has come. It is kept in a small file, so that a node which often restarts still reads
// all. That is never synced: without it, the scrub only begins anew.
#pragma once

#include "store/directory.h"

namespace tallyrun::store {

struct ScrubPlace {
  MemberId origin{};
  // Of that stream, once its turn has begun. What it gains meanwhile waits for the next.
  std::optional<Range> left;

  static ScrubPlace load(const Directory& directory);
  void store(const Directory& directory) const;
  bool operator==(const ScrubPlace&) const = default;
};

}  // namespace tallyrun::store
