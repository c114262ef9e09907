// Every delay that the multicast chooses. The promise is two of the network's largest round trips, of which
// distance takes up to one; these share out the other. So they are parts of that round trip, and a network
// of any size behaves alike. docs/control.md shows the loops that they pace.
#pragma once

#include <algorithm>
#include <cmath>

#include "streams/lull.h"

namespace tallyrun::multicast {

// How this host allows for its lateness. See planning/host_controller.h.
struct Leeway {
  Duration lateness{};                // how long a datagram may wait in it
  Duration turn = 1ms, gather = 1ms;  // under traffic: between polls, and until a datagram causes one
  Duration uplink_slack{};            // how much more is sent after a late poll
  double stretch = 1;                 // how many times longer rounds and blocks are
};

struct Timing {
  // Below this, scheduling noise would be mistaken for the network's doing.
  static constexpr Duration kRoundTripMin = 100ms;
  static constexpr Duration kRoundTripMax = 1s;
  static constexpr Duration kTurnMin = 1ms;
  static constexpr Duration kShareMemory = 30s;  // of the relays' shares, which only the status shows

  // From the survey of the network.
  Duration round_trip_max = 300ms;
  Duration heartbeat = 250ms;
  Duration lateness_of_hubs{};  // the median
  Duration step_of_hubs{};      // the median time to send one datagram to everybody
  // The jitter of our paths, if they let datagrams overtake each other.
  Duration overtaking{};
  Leeway host;

  Duration trips(int times, int divisor = 1) const { return round_trip_max * times / divisor; }

  // Links.
  Duration probe_interval() const { return trips(1, 10); }
  Duration probe_timeout() const { return trips(1, 2); }  // beyond the probed peers' own round trip
  // How far a path may reorder datagrams.
  Duration reordering() const { return std::min(trips(1, 50) + overtaking, trips(1, 4)); }
  Duration link_queue_tolerated() const { return std::max<Duration>(trips(1, 36), 5ms); }  // above jitter
  // A path crosses two edges, and may have as much again.
  Duration path_queue_tolerated() const { return 3 * link_queue_tolerated() + host.lateness; }
  // On a full uplink: what its estimate's probing builds, and what a late host sends ahead.
  Duration senders_queue() const {
    return 2 * link_queue_tolerated() + std::min(lateness_of_hubs, trips(1, 4));
  }
  Duration cut_silence() const { return trips(1, 2); }  // loss after such a silence was a cut, not a queue
  Duration aftermath() const { return trips(2); }  // for which a stall or a queue still shows in the probes
  // Beyond the round trip, until a peer's heartbeat must know of a datagram.
  Duration size_report_slack(Duration peers_lateness) const { return trips(1, 3) + grace(peers_lateness); }

  // The host.
  // A few time slices. It is no part of the round trip, which an overload makes look longer.
  static Duration lateness_usual() { return 10ms; }
  static Duration lateness_tolerated() { return 2 * lateness_usual(); }
  static Duration lateness_harmful() { return 8 * lateness_usual(); }  // all that the promise can spare
  static Duration storing_usual() { return 5 * lateness_usual(); }     // of a large block, on any host
  Duration wait_made_up() const { return std::min(host.lateness, lateness_harmful()); }
  Duration turn_usual() const { return std::max(trips(1, 100), kTurnMin); }
  // How late a turn may be without leaving the link idle. Making up for it queues as much in the link.
  Duration uplink_credit() const { return host.turn + 3ms + host.uplink_slack; }
  // How much longer than elsewhere a datagram may wait at a member that reports this lateness. With more than
  // the bound, origins would leave much of its uplink idle.
  Duration wait_unusual(Duration peers_lateness) const {
    return std::clamp<Duration>(peers_lateness - lateness_of_hubs - lateness_usual(), 0s, lateness_harmful());
  }
  Duration sending_ahead_max(bool shallow) const { return shallow ? turn_usual() : trips(1, 14); }
  Duration gather_max(bool is_hub) const { return trips(1, is_hub ? 30 : 4); }  // only a hub is waited for

  // Admission. A block is as late as its last byte, so it holds only a moment of the stream. A slow stream's
  // blocks span more, to save on headers and votes, and more again in a full network.
  Duration block_span() const { return scaled(trips(1, 12), host.stretch * std::sqrt(host.stretch)); }
  Duration thrifty_block_span() const { return trips(1, 6); }
  Duration block_span_max() const { return trips(1); }
  Duration linger() const { return trips(1, 5); }  // of a batch, waiting for others to share a block
  // The unused time that may be made up for, and what a late host could not use.
  Duration admission_credit() const { return trips(1, 6) + wait_made_up(); }
  // Beyond one block; more closes the gate. What a late host has admitted must last until it can admit again.
  Duration dispatch_backlog() const { return trips(1, 30) + wait_made_up(); }

  // Dispatch. A burst may be this long for the stream, for all relays, or for the narrowest
  // downlink.
  Duration stream_burst() const { return trips(1, 4); }
  Duration relay_burst() const { return trips(1, 6); }
  Duration downlink_burst() const { return trips(1, 30); }
  Duration receipt_interval() const { return trips(1, 15); }
  // Through a near relay to the last peer.
  Duration way_usual(bool counts_votes) const { return trips(counts_votes ? 4 : 3, 5); }
  Duration rate_response() const { return trips(3, 2); }  // the excess queue that cuts the rate to 1/e
  // Of a relay's load. `step`: its time to send one datagram to everybody.
  Duration relay_load_memory(Duration step = {}) const { return std::max(trips(6), 16 * step); }
  Duration relay_queue_memory() const { return trips(16); }  // of its usual queue

  // An origin's patience with a relay, beyond the round trip to it: three lost receipts.
  Duration stall() const { return 3 * receipt_interval() + 20ms; }
  // On top, for a host that is late by this much. Sending again to a busy host would make it busier.
  // Its report may be seconds old, so it counts as no more punctual than most hubs; and the more members a
  // second copy would go to, the longer we wait.
  Duration grace(Duration peers_lateness) const {
    return std::min(host.lateness + scaled(2 * std::max(peers_lateness, lateness_of_hubs), host.stretch),
                    trips(4));
  }
  // By then an origin has sent another way what it gave us to relay.
  Duration given_up() const { return 2 * stall() + grace(host.lateness); }
  Duration receipt_wait_max() const { return trips(3); }   // one longer wait is believed only this far
  Duration receipt_delay_max() const { return trips(2); }  // and all of them, beyond the round trip
  Duration relay_deadline() const { return trips(12); }    // then the receivers' repair takes over
  Duration complaint_wait() const { return trips(5); }     // until receivers have asked the origin itself
  Duration spell_gap() const { return trips(10); }         // without chunks handed back, ends a spell of them
  Duration probation() const { return trips(30); }  // how long such a spell may last, and a relay is shunned

  // Relaying.
  // Enough that the uplink seldom idles, also on a host that is a few time slices late.
  Duration relay_queue_target() const { return std::max<Duration>({trips(1, 5), 30ms, fan_out_round()}); }
  Duration relay_queue_least() const { return relay_queue_target() * 3 / 4; }  // before steps are allowed for
  // The same where small trains keep the queues more equal.
  Duration relay_queue_short() const {
    return std::max<Duration>({trips(1, 11), 22ms, fan_out_round() * 3 / 4});
  }
  Duration relay_wait_usual() const {
    return relay_queue_target() * 6 / 5;
  }                                                      // of a block, at its worst relay
  Duration relay_queue_max() const { return trips(8); }  // beyond it, chunks are refused
  Duration queue_spread() const { return trips(2); }     // how much longer one honest queue may be than most
  // Longer rounds cost fewer system calls.
  Duration fan_out_round() const { return scaled(trips(1, 16), host.stretch); }
  Duration head_start() const { return trips(2, 3); }  // the most that a chunk gains by its age
  Duration shedding_queue() const { return relay_queue_target() * 6 / 5; }  // the most, just after a collapse
  Duration collapse_penalty() const { return trips(6, 5); }  // outlasts the round trip to the farthest origin
  Duration collapse_losses() const { return trips(4); }      // until receivers' reports would tell of them
  Duration retirement() const { return trips(3, 2); }  // our word reaches the origins, their last chunks us

  // The downlink's budget.
  Duration one_way() const { return trips(1, 2); }
  Duration slowing() const { return trips(1) + relay_queue_target(); }  // origins' old rates last this long
  Duration slowing_margin() const { return trips(3, 2); }               // that, with some slack
  Duration metering_delay() const { return trips(3); }  // until a meter shows the origins' new rates
  Duration backlog_check() const {
    return heartbeat / 8;
  }  // a fast link fills its memory in a few heartbeats
  Duration backlog_tolerated(bool behind) const { return trips(1, behind ? 8 : 2); }  // with hysteresis
  Duration backlog_discovery() const { return trips(4); }  // until every origin has been heard
  Duration backlog_trend() const { return trips(10); }     // long enough for slower origins to show
  Duration withholding() const { return trips(1); }        // after a collapse: the data that was on its way
  Duration clearing(bool behind) const { return behind ? trips(6) : trips(3, 2); }
  Duration collapse_patience() const { return trips(1, 5); }  // with a gap, which is then probably a loss
  Duration alarm_spacing() const { return heartbeat / 2; }

  // Repair.
  // A part of the heartbeat, which is as short as the links and the number of members can afford.
  Duration have_interval(bool sees_loss) const { return heartbeat / (sees_loss ? 10 : 4); }
  // How much later than a near neighbour we may get a chunk: our turns in a relay's round differ.
  Duration neighbours_lead() const {
    return reordering() + std::max(fan_out_round(), std::min(step_of_hubs, trips(1))) +
           grace(lateness_of_hubs);
  }
  Duration remote() const { return trips(1, 3); }       // from its nearest neighbour: no time to ask twice
  Duration detour() const { return trips(1, 2); }       // of a chunk, compared with its origin's heartbeat
  Duration patience_usual() const { return trips(3); }  // beyond it, relays' queues are in trouble
  // Of the downlink, which its buffer does not notice. A late host makes up for its turns, as on its uplink,
  // and for its usual wait. Or it would fetch a part of what it could, and the origins would slow to that.
  Duration request_burst() const { return trips(1, 60); }
  Duration request_credit() const {
    return std::max({request_burst(), host.turn + host.uplink_slack, wait_made_up() / 3});
  }
  Duration answer_burst() const { return trips(1, 10); }          // of a holder's share of its uplink
  Duration small_request_credit() const { return trips(1, 10); }  // lost datagrams overtake a catch-up so far
  Duration answer_slack(bool is_small) const { return is_small ? trips(1, 6) : trips(2, 3); }
  Duration answer_reordering() const { return trips(1, 15) + overtaking; }  // of a holder's answers
  Duration answer_queue_max() const { return trips(1, 2); }                 // a holder promises no more
  Duration holder_round_trip_max() const { return trips(2); }  // one false probe can make it any length
  Duration rescan() const { return trips(1, 30); }             // for lost answers, while datagrams are lost
  // A holder is made to look this much farther away.
  Duration lack_penalty() const { return trips(1, 30); }
  Duration timeout_penalty() const { return trips(1, 6); }
  Duration busy_penalty() const { return trips(1, 3); }
  Duration doubt_penalty() const { return trips(2); }
  Duration holder_backlog_max() const { return trips(3); }
  Duration holder_backlog_tolerated(bool can_wait) const { return trips(can_wait ? 1 : 2); }

  // Members.
  Duration news_delay() const { return heartbeat + round_trip_max; }    // until all have acted on a report
  Duration liveness() const { return 4 * heartbeat + round_trip_max; }  // three heartbeats may be lost
  Duration lull() const { return streams::lull(heartbeat); }
  Duration liveness_in_lull() const { return liveness() + 3 * lull(); }  // two may be lost
  Duration most_heard() const { return heartbeat * 3 / 4; }  // by then, most members' heartbeats have come
  Duration settling() const { return 3 * liveness(); }  // until all have noticed a start, a cut or its end
  Duration last_run_heard() const { return 30s + liveness(); }  // while the transport keeps the old keys
  Duration first_meetings() const { return trips(6); }          // two key exchanges with the farthest member
  Duration equally_near() const { return trips(1, 50); }
  Duration rate_news_batching() const { return heartbeat / 20; }  // so that one solution serves many reports

  // Between a voter's frames to one peer, and to any. Committed delivery waits for them, but in a large
  // network they would outnumber all other datagrams, and on late hosts they give way to the data. See
  // journal/carrying-votes.md.
  Duration vote_interval(bool to_hub) const {
    const double overload =
        std::max(1.0, ratio(lateness_of_hubs, to_hub ? lateness_tolerated() : lateness_usual()));
    return std::min(scaled(to_hub ? 50ms : 100ms, overload * overload), 2 * heartbeat);
  }
  Duration vote_spacing() const { return vote_interval(true) / 50; }

  // Between batches of what cannot wait for a heartbeat. It does not grow with a large network's long ones.
  Duration haste() const { return std::min<Duration>(heartbeat / 10, 60ms); }
  // A queue that stays long for this long is no burst: every origin has heard of it, and could have answered.
  Duration standing_queue() const { return trips(6); }
  // How long a member that ignores such news is treated as if it still did.
  Duration sanction() const { return 10 * standing_queue(); }
};

}  // namespace tallyrun::multicast
