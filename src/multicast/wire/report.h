// What each member tells each other member, every heartbeat.
#pragma once

#include <optional>

#include "base/codec.h"
#include "base/ids.h"
#include "base/rate.h"
#include "base/version.h"

namespace tallyrun::multicast {

// On what terms a member relays.
struct RelayTerms {
  Rate capacity;                // the stream bytes that it can rebroadcast, or none while it takes no chunks
  Duration queue{}, penalty{};  // as in a RelayReceipt
  double load = 0;              // as in a RelayState
};

// Why a member takes in no more than it does. repair/downlink_budget.h explains each.
enum class IntakeLimit : std::uint8_t { kLink, kHost, kBacklog, kCollapse };

// An origin's place among those that have a large block to send. See planning/lineup.h.
struct Place {
  std::uint32_t ticket = 0;
  std::size_t bytes = 0;
  bool is_spent = false;  // it has waited for as long as it will

  bool operator==(const Place&) const = default;
};

// See planning/atlas.h.
struct Distances {
  static constexpr Duration kUnit = 4ms;
  static constexpr std::size_t kMembersMax = 160;  // with the former ones

  Duration to_commit{};  // from its relay; zero if it cannot tell
  Bytes round_trips;     // by member, in those units
};

struct Report {
  // Whole IP packets, for people to read.
  Rate uplink, uplink_used, downlink, downlink_used;
  // Stream bytes, for the plan: what it can send, what it can take in, and what its clients offer.
  Rate output, intake, demand;
  Rate checks = kUnlimited;  // of signatures: how many it can afford
  Offset stream_end = 0;     // the end of its last block that is wholly on its way
  Duration round_trip_farthest{};
  Duration lateness{};              // how long a datagram may wait in its host
  std::optional<RelayTerms> terms;  // only from hubs
  std::optional<Place> place;
  // The ends of all streams that it holds, added up, in units of so many bytes.
  static constexpr std::uint64_t kProgressBytes = 4096;
  std::uint64_t progress = 0;

  IntakeLimit intake_limit = IntakeLimit::kLink;
  bool catching_up = false;
  bool muted = false;         // too far behind to keep live chunks; it fetches all that it needs
  bool gathering = false;     // has published nothing in this run, and may lack part of its own stream
  bool respreading = false;   // what members lack of its stream is coming through the relays again
  bool flooded = false;       // its downlink has just collapsed, and it would rather be told than sent
  bool stranded = false;      // talks with no majority, or is a hub with no path to the others
  bool overdue = false;       // it waits for answers without which it cannot save
  bool awaits_votes = false;  // somebody there waits for commits; said only in a large network
  bool meeting = false;       // a new hub, which has no keys yet for some members
  bool is_ahead = false;      // some relays serve it before its neighbours
  bool sees_loss = false;
  bool downlink_congested = false;
  // The link is undeclared and has never been full, so the figure only follows its use.
  bool output_untried = false, intake_untried = false;

  // Hubs, and only they, offer to relay.
  bool is_hub() const { return terms.has_value(); }
  bool offers_to_relay() const { return terms && terms->capacity > Rate{}; }
};

struct Heartbeat {
  std::uint32_t run = 0;  // drawn anew at each start
  std::uint64_t serial = 0;
  Report report;
  Offset held_end = 0;  // how much it holds of the addressee's stream
  ByteView note;
  std::size_t datagram_largest = 0;  // from the addressee, since the last heartbeat to it
  bool follows = false;              // it wants Have frames from the addressee
  std::uint64_t serial_awaited = 0;  // if not zero: the addressee's heartbeats count only above this
  std::uint32_t echo = 0;            // see ReplayGuard
  Rate uplink_recalled;              // what the addressee had measured before it last restarted
  std::size_t datagrams_missed = 0;  // of the addressee's, since the last heartbeat to it
  std::optional<Version> version;    // the author's, until the addressee has it
  bool wants_version = false;        // it lacks that of the addressee's present run
  bool in_lull = false;              // the next may take that much longer
  bool serves_first = false;         // the addressee, at the author's relay
  std::optional<Distances> distances;
};

Bytes encode(const Heartbeat& heartbeat);
std::optional<Heartbeat> decode_heartbeat(ByteView bytes);

}  // namespace tallyrun::multicast
