#pragma once

#include "base/replay_window.h"
#include "base/time.h"
#include "net/address.h"
#include "net/seal.h"

namespace tallyrun::net {

// The key number of a diagnostic session. Its datagrams are echoed, and never reach the protocol.
inline constexpr std::uint8_t kProbeKeyNumber = 255;

// What one key exchange with a peer yielded.
struct Session {
  MemberId peer{};
  std::uint8_t key_number = 0;
  DatagramKey sealing_key;
  DatagramKey opening_key;
  Endpoint endpoint;  // from the roster, never from a datagram

  // Only the thread that runs the protocol touches these.
  std::uint64_t datagrams_sealed = 0;
  ReplayWindow<8192> window;  // ten milliseconds of reordering at 10 Gbit/s
};

}  // namespace tallyrun::net
