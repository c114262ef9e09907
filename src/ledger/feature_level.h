// A roster's feature level says what its network may use that an earlier release could not safely ignore.
// The governors raise it once every member has upgraded. Until then any node can be rolled back.
#pragma once

#include <absl/status/status.h>

namespace tallyrun::ledger {

using FeatureLevel = std::uint32_t;

// What each level adds. Level 0 is roster format 4.
inline constexpr FeatureLevel kLevelOfTaggedRosters = 1;  // quorum share, keepers, addresses, suspension
inline constexpr FeatureLevel kLevelOfTrimNotes =
    2;  // an archive must show why it lacks a stream's beginning
inline constexpr FeatureLevel kLevelOfLongestLag = 3;
inline constexpr FeatureLevel kLevelOfOrder = 4;  // entries in blocks, and the log of cuts
inline constexpr FeatureLevel kLevelOfGapBudget = 4;
inline constexpr FeatureLevel kLevelOfMarkedCuts = 5;  // a cut's digest covers its blocks

// The highest that this program has, and that of a new network.
inline constexpr FeatureLevel kFeatureLevel = kLevelOfMarkedCuts;

// UNIMPLEMENTED if this program lacks it.
absl::Status check_feature_level(std::uint64_t level);

}  // namespace tallyrun::ledger
