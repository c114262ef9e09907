#pragma once

#include <string>

#include "base/bytes.h"

namespace tallyrun::sim::fault {

// For traces.
std::string frames_as_text(ByteView datagram);

}  // namespace tallyrun::sim::fault
