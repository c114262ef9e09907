#pragma once

#include <map>
#include <string>

#include "base/ids.h"
#include "base/time.h"

namespace tallyrun::net {

struct PathStatus {
  std::string address;  // where datagrams go; empty if none has been validated
  bool from_spare_port = false;
  Duration unanswered_for{};  // zero unless every route has been tried in vain
};
using PathStatuses = std::map<MemberId, PathStatus>;  // of the peers that keys were exchanged with

}  // namespace tallyrun::net
