#pragma once

#include "store/excerpt.h"
#include "store/manifest.h"

namespace tallyrun::store {

// What can take the place of `old`, which is one index file: the files below it, and their runs. If it is
// spoiled, those files themselves are read. A segment whose table is wanting too is searched.
// Fails only for what may pass.
absl::StatusOr<Excerpt> read_below(const Directory& directory, const Excerpt& old, std::span<const Cut> cuts);

}  // namespace tallyrun::store
