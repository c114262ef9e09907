// The right to hold something against a member, and to write nothing else about it.
#pragma once

#include "multicast/state/context.h"
#include "multicast/wire/quota.h"

namespace tallyrun::multicast {

class Conduct {
 public:
  Conduct(const Context& context, std::vector<Peer>& peers) : context_{context}, peers_{peers} {}

  Misconduct& of(MemberId member) { return peers_[index_of(member)].misconduct; }

  // Whether to echo a probe or forward a message for this member. It gets enough for a few messages to every
  // member in each heartbeat, and beyond that all members share a tenth of our uplink.
  bool allows_control(MemberId member, std::size_t bytes, Instant now) {
    constexpr double kUplinkDivisor = 10, kBytesEach = 400;
    const Timing& timing = context_.timing;
    const Rate least =
        Rate::of(kBytesEach * static_cast<double>(context_.group.members.size()), timing.heartbeat);
    const bool allowed = quota_.spend(member, static_cast<double>(bytes), least,
                                      context_.report.uplink / kUplinkDivisor, timing.liveness(), now);
    if (!allowed) of(member).on_excess_request(now);
    return allowed;
  }

 private:
  const Context& context_;
  std::vector<Peer>& peers_;
  SharedQuota quota_;
};

}  // namespace tallyrun::multicast
