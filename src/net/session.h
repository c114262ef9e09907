#pragma once

#include "base/incumbent.h"
#include "base/replay_window.h"
#include "base/time.h"
#include "net/address.h"
#include "net/seal.h"

namespace tallyrun::net {

// The key number of a diagnostic session. Its datagrams are echoed, and never reach the protocol.
inline constexpr std::uint8_t kProbeKeyNumber = 255;

// The two highest bits of a seal's counter. Path messages are counted apart, since most challenges are meant
// to be lost, and a gap among the other datagrams is taken for congestion.
inline constexpr std::uint32_t kPathMessage = 1U << 31;
inline constexpr std::uint32_t kAcknowledges = 1U << 30;  // the addressee's data came in the last second
inline constexpr std::uint32_t kCountMax = kAcknowledges - 1;

// What one key exchange with a peer yielded.
struct Session {
  MemberId peer{};
  std::uint8_t key_number = 0;
  DatagramKey sealing_key;
  DatagramKey opening_key;
  Endpoint endpoint;        // the far end of the TCP connection, with the port on which the peer listens
  asio::ip::address local;  // and its near end
  HostId host{};            // from the peer's greeting on. Only the thread of the key exchanges touches it

  // Only the thread that runs the protocol touches these. Each thread has its own cache lines.
  alignas(64) std::uint64_t datagrams_sealed = 0;
  std::uint32_t path_messages_sealed = 0;

  // Only the peer's Opener touches these.
  alignas(64) ReplayWindow<1 << 17> window;  // 150 ms of reordering at 10 Gbit/s, in 16 KiB
  ReplayWindow<256> path_window;
  [[nodiscard]] std::optional<int> admit(std::uint32_t counter) {
    return counter & kPathMessage ? path_window.admit(counter & kCountMax)
                                  : window.admit(counter & kCountMax);
  }
};

}  // namespace tallyrun::net
