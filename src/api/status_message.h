#pragma once

#include "engine/engine.h"
#include "net/counters.h"
#include "net/path_status.h"
#include "tallyrun/v1/monitoring.pb.h"

namespace tallyrun::api {

// The one form of the status: the command, the metrics and the page are all made from it.
v1::NodeStatus to_message(const engine::Status& status, const ledger::Roster& roster, MemberId self,
                          bool brief);
void add_counters(v1::NodeStatus& message, const net::Counters& counters);
void add_paths(v1::NodeStatus& message, const net::PathStatuses& paths);

}  // namespace tallyrun::api
