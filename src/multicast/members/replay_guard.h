// Tells a fresh forwarded heartbeat from a replayed one. Each heartbeat echoes the run and serial of the last
// that came the other way, so one that was written long ago cannot name a recent one of ours.
#pragma once

#include "multicast/state/context.h"

namespace tallyrun::multicast {

class ReplayGuard {
 public:
  explicit ReplayGuard(const Context& context) : context_{context} {}

  void on_group() { pairs_.resize(context_.peers.size()); }
  // Fills in the echo, and notes that this heartbeat may be echoed.
  void on_sending(MemberId to, Heartbeat& heartbeat, Instant now);
  bool is_recent(MemberId author, const Heartbeat& heartbeat) const;

  void on_counted(MemberId author, const Heartbeat& heartbeat);
  // Its author may have restarted or been cut off, and then needs to be echoed before it can echo us.
  void on_doubted(MemberId author, const Heartbeat& heartbeat);

 private:
  struct Pair {
    // Of our own heartbeats: oldest <= next_oldest <= last, round the circle.
    std::uint32_t oldest = 0, next_oldest = 0, last = 0;
    Instant aged_at = kLongAgo;
    std::uint32_t counted = 0;
    std::optional<std::uint32_t> doubted;
    bool echoed_doubt = false;
  };

  const Context& context_;
  std::vector<Pair> pairs_;
};

}  // namespace tallyrun::multicast
