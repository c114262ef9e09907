// A member may have a node on each of two hosts, of which one stands by. A peer talks with only one of them,
// the incumbent, and turns the other away until that one has been silent for a lease. One that has
// said that it is restarting keeps its place for longer. One whose release cannot follow the roster keeps
// nobody out.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>

#include "base/time.h"

namespace tallyrun {

// No two nodes that run at the same time have the same. A node that is merely restarted keeps its own.
enum class HostId : std::uint64_t {};

// What a node says of itself in a key exchange.
enum class Posture : std::uint8_t {
  kStarting,
  kStandingBy,             // it takes no keys, and only asks whether it would get them
  kIntact,                 // its disk has not gone back, so others can catch up from it
  kIntactHere,             // likewise, but its member may have run at another address since
  kStandingByWithBatches,  // which it has saved, and the stream may lack
};

inline bool is_standing_by(Posture posture) {
  return posture == Posture::kStandingBy || posture == Posture::kStandingByWithBatches;
}

// The same, with what matters only to a peer that turns the node away.
struct Candidacy {
  Posture posture{};
  bool is_fit = true;              // it would take the place, and its disks could save
  std::uint8_t feature_level = 0;  // of its release. 0.6.0 says neither that nor whether it has batches

  bool operator==(const Candidacy&) const = default;
};

// A peer's answer to a node that has dialled it.
struct Verdict {
  std::optional<std::string>
      rival;                 // where it hears another node of that member; nothing if this one is welcome
  Posture posture{};         // the peer's own
  bool refuses_key = false;  // then it has said nothing else
};

class Incumbent {
 public:
  // Enough to install a release. A member that stays down saves nothing for so long.
  static constexpr Duration kRestartTime = 30s;

  std::optional<HostId> host() const { return host_; }
  // How much longer the incumbent must be silent. Zero if that host is welcome.
  Duration wait_for(HostId host, Duration lease, Instant now) const {
    const Instant vacant_at = std::max(heard_at_ + lease, reserved_until_);
    const bool yields = is_deposed_ || outdated_at_ + lease > now;
    return host == host_ || yields || vacant_at <= now ? Duration{} : vacant_at - now;
  }
  bool is_reserved(Instant now) const { return now < reserved_until_; }
  void reserve(Instant now) { reserved_until_ = now + kRestartTime; }
  void end_reservation() { reserved_until_ = kLongAgo; }

  // True if it was another, or none. A host holds the place only by being heard.
  bool appoint(HostId host) {
    is_deposed_ = false;
    end_reservation();
    if (host == host_) return false;
    host_ = host;
    heard_at_ = outdated_at_ = kLongAgo;
    return true;
  }
  void on_heard(HostId host, Instant now) {
    if (host == host_) heard_at_ = std::max(heard_at_, now);
  }
  void on_outdated(Instant now) { outdated_at_ = now; }
  // Its key is no longer the member's, so it may be a thief.
  void depose() { is_deposed_ = true; }

 private:
  std::optional<HostId> host_;
  Instant heard_at_ = kLongAgo, reserved_until_ = kLongAgo, outdated_at_ = kLongAgo;
  bool is_deposed_ = false;
};

}  // namespace tallyrun
