#pragma once

#include <string>

#include "tallyrun/v1/monitoring.pb.h"

namespace tallyrun::api {

// In Prometheus's text format.
std::string to_metrics(const v1::NodeStatus& status);

}  // namespace tallyrun::api
