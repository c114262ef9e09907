// What the parts hand out: frames for peers, actions for the caller, and counts for monitoring.
// What they hand out beyond the necessary, they first take from the retry budget.
#pragma once

#include <map>

#include "multicast/interface/events.h"
#include "multicast/interface/status.h"
#include "multicast/state/retry_budget.h"
#include "multicast/wire/train_builder.h"

namespace tallyrun::multicast {

struct Outbox {
  // Control frames leave at the next poll, ahead of all data, and in datagrams that every path carries.
  void send(MemberId to, const Frame& frame) {
    control.try_emplace(to, datagram_bytes).first->second.add(frame);
  }
  // A request or its answer, for a member to which there is no direct path. It may be dropped.
  void send_by_forwarder(MemberId to, const Frame& frame) {
    Writer out{forwarded_repairs.emplace_back(to, Bytes{}).second};
    write_frame(out, frame);
  }

  const std::size_t datagram_bytes;
  std::map<MemberId, TrainBuilder> control;
  std::vector<std::pair<MemberId, Bytes>> forwarded_repairs;
  std::vector<Train> mtu_probes;
  Actions actions;
  Counters counters;
  RetryBudget retries;
};

}  // namespace tallyrun::multicast
