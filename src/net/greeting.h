// What the two sides of a key exchange tell each other, once TLS has shown which members they are.
#pragma once

#include "base/bytes.h"
#include "base/incumbent.h"
#include "net/address.h"

namespace tallyrun::net {

// Which of its member's nodes this is.
struct Introduction {
  HostId host{};
  std::uint16_t port = 0;  // on which it listens
  Candidacy candidacy;

  bool stands_by() const { return is_standing_by(candidacy.posture); }
  bool operator==(const Introduction&) const = default;
};

// From the kernel's boot and the network namespace, in which only one process at a time can listen there.
HostId host_id(const Endpoint& listening);

// The node for whose sake another of the same member is turned away.
struct Rival {
  Endpoint endpoint;
  Duration wait{};  // until it has been silent for a lease

  bool operator==(const Rival&) const = default;
};

// Only the listener fills in the last.
struct Greeting {
  static constexpr std::size_t kBytes = 42;

  std::uint8_t key_number = 0;
  Introduction node;
  std::uint64_t roster_version = 0;
  std::optional<Rival> rival;

  bool operator==(const Greeting&) const = default;
};

Bytes encode(const Greeting& greeting);
// Any kBytes bytes are one.
Greeting parse_greeting(ByteView bytes);

}  // namespace tallyrun::net
