// One method, and what its calls may make the node hold.
#pragma once

#include "api/serving/budget.h"
#include "api/serving/roles.h"

namespace tallyrun::api {

// Reading for subscribers may wait for a disk, so a large node keeps it apart from receipts.
enum class ThreadGroup { kCalls, kDelivery };

struct Route {
  std::string service;
  std::string method;
  Role role = Role::kOperator;
  ThreadGroup threads = ThreadGroup::kCalls;
  // For one client. All together may have a quarter more, so that no one of them can lock the others out.
  std::size_t calls_max = 64;
  // A message of many empty parts takes thirty times its size once it is unpacked.
  std::size_t request_bytes_max = 4 << 10;
  // Requests that are larger than their call's window, from their first byte until they are handled.
  Budget arrivals{1 << 20};
  // Responses, until the socket has taken them.
  Budget outbox{4 << 20};
};

}  // namespace tallyrun::api
