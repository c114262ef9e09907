#pragma once

#include <cstdint>
#include <string>

namespace tallyrun::sim::flow {

// The scenario file of a network of 4 to 80 sites. All follows from the seed: its map, links, skew, batch
// sizes, buffers and bursts, wrong or missing declarations, loss, jitter, tunnels with a smaller MTU, paths
// that change, and a slow disk. Its name tells what kind it is.
// A `wide` draw has up to 300 sites, and perhaps an outage.
std::string draw_scenario(std::uint64_t seed, bool wide = false);

}  // namespace tallyrun::sim::flow
