// Every member keeps the saved numbers of every stream, and each gap in them takes memory. From feature level
// 4 on, the roster bounds the gaps that all producers of one member have together.
//
// An origin that would pass the bound says in its block how many runs each producer keeps. So a stream's
// numbers still follow from its blocks alone, and only the check of a new block needs the roster.
#pragma once

#include "ledger/validity.h"

namespace tallyrun::ledger {

inline constexpr std::uint64_t kNoGapBudget = UINT64_MAX;

// Of each member, under that very roster.
std::uint64_t gap_budget(const Roster& roster);
// The first version since which that has not changed. An origin names no lower one.
std::uint64_t version_of_gap_budget(const Roster& roster);

// `numbers` are those after the block. `roster` has the version that the block names, or a later one.
BlockFlaw check_gap_budget(const BlockHeader& header, const SavedNumbers& numbers, const Roster& roster);

// The most that a stream's encoded numbers can take, after a block with batches that names at least that
// version.
std::size_t numbers_bytes_max(const Roster& roster, MemberId origin, std::uint64_t from_version);

}  // namespace tallyrun::ledger
