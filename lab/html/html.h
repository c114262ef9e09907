#pragma once

#include <string>

#include "lab/judge/report.h"

namespace tallyrun::lab {

// One page that needs no script, no font and no network.
std::string to_html(const Report& report);

}  // namespace tallyrun::lab
