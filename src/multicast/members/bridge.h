// Finds the members that must become hubs to hold a partly cut network together.
//
// Two members that are no hubs never talk directly. After some cuts, only such paths are left between the two
// sides. The sign of that is two neighbours of which one talks with a majority and the other, which is called
// stranded, does not. Then both become hubs. After a clean cut in two, neighbours agree, and nothing changes.
#pragma once

#include "multicast/state/context.h"

namespace tallyrun::multicast {

class Bridge {
 public:
  void update(const Context& context, Instant now) {
    const auto talks = [&](const Peer& peer) { return peer.hears_us && context.is_live(peer, now); };
    const auto talking = std::count_if(context.peers.begin(), context.peers.end(), talks);
    stranded_ = 2 * (talking + 1) <= std::ssize(context.group.members) || is_lone_hub(context, now);

    const auto disagrees = [&](MemberId id) { return context.peer(id).report.stranded != stranded_; };
    if (std::none_of(context.neighbours.begin(), context.neighbours.end(), disagrees)) {
      disagreed_since_ = kNever;
    } else if (disagreed_since_ == kNever) {
      disagreed_since_ = now;
    } else {
      needed_ |= now - disagreed_since_ > context.timing.settling();
    }
  }

  bool stranded() const { return stranded_; }
  // Until the node stops: nothing would tell that the cut has healed.
  bool needed() const { return needed_; }

 private:
  // It has heard of other hubs, but has a path to none. So nobody carries its control messages to members
  // that are no hubs.
  static bool is_lone_hub(const Context& context, Instant now) {
    const auto is_hub = [&](const Peer& peer) { return peer.report.is_hub() && context.is_live(peer, now); };
    const auto leads_to_hub = [&](MemberId id) { return is_hub(context.peer(id)); };
    return context.report.is_hub() && std::any_of(context.peers.begin(), context.peers.end(), is_hub) &&
           std::none_of(context.neighbours.begin(), context.neighbours.end(), leads_to_hub);
  }

  bool stranded_ = false, needed_ = false;
  Instant disagreed_since_ = kNever;
};

}  // namespace tallyrun::multicast
