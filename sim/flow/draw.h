#pragma once

#include <cstdint>
#include <string>

namespace tallyrun::sim::flow {

// The scenario file of a healthy network of 4 to 80 sites: its map, links, skew, batch sizes, buffers,
// bursts and wrong declarations all follow from the seed. Its name tells what kind it is.
std::string draw_scenario(std::uint64_t seed);

}  // namespace tallyrun::sim::flow
