#pragma once

#include "quorum/leeway.h"

namespace tallyrun::quorum {

// What a node knows of its own copy of a stream.
enum class Standing : std::uint8_t {
  kBehind,    // it may have forgotten blocks that it has voted for
  kUnproven,  // it has not, if this disk is the last that it ran on
  kIntact,    // it has not
  kCurrent,   // it has not, and holds what the voters have named since its start
};

// What must outlive a start. That of a node which has never run is blank.
struct HardState {
  std::uint64_t version = 0;                  // rises with each change
  ledger::Digest configuration{}, settled{};  // it never again answers under one before the first
  Prepare own;
  std::vector<Prepare> promised;
  std::vector<Standing> standings;  // by origin
  Leeway::Tails leeway;

  bool operator==(const HardState&) const = default;
};

}  // namespace tallyrun::quorum
