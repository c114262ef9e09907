// Running totals of this program's calls. Only one thread may make them.
#pragma once

#include <cstddef>

namespace tallyrun::costs {

std::size_t allocations();
std::size_t signature_checks();

}  // namespace tallyrun::costs
