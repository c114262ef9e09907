#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <string>

namespace tallyrun::net {

// Running totals of what the transport did and dropped. Any thread may read them.
struct Counters {
  using Count = std::atomic<std::uint64_t>;
  Count handshakes_completed, dials_failed, handshakes_refused;
  Count datagrams_unreadable, datagrams_replayed, messages_unread;
  Count trains_without_keys, trains_unsegmented, messages_unsent;
  Count path_messages_sent, paths_changed;
};

// Tells the operator of trouble. Strangers can cause it, so the receiver must limit how often it speaks.
// It is called from any thread.
using Complain = std::function<void(std::string_view event, const std::string& detail)>;

}  // namespace tallyrun::net
