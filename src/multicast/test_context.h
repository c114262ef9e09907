// For tests of a single part: a context in which peers can be given a standing by hand.
#pragma once

#include "base/random.h"
#include "multicast/state/conduct.h"
#include "multicast/state/outbox.h"
#include "multicast/test_node.h"

namespace tallyrun::multicast {

struct TestContext : Context {
  TestContext(std::size_t members, MemberId self) : TestContext{members, Settings{.self = self}} {}
  TestContext(std::size_t members, const Settings& chosen) : Context{chosen} {
    set_group(group_of(members, self()));
    report.uplink = TestNode::kLink;
  }

  // Makes the peer a live hub, which datagrams have just reached and come back from.
  void meet(MemberId id, Instant now, Duration round_trip = 20ms) {
    Peer& met = peer(id);
    measure::Path far_end;
    far_end.on_probe(met.path.probe(true, now - round_trip), now - round_trip / 2);
    met.path.on_probe(far_end.probe(false, now - round_trip / 2), now);
    met.heard = met.reported = now;
    met.report.terms.emplace();
    met.mtu.on_probe_sent(settings.datagram_bytes + settings.datagram_overhead, now);
    met.mtu.on_report(SIZE_MAX, now, now);
    datagram_bytes = settings.datagram_bytes;
    neighbours.push_back(id);
  }

  // Empties the outbox for one peer. The frames are good until the next call.
  template <typename Kind>
  std::vector<Kind> take(MemberId to) {
    auto train = outbox.control.extract(to);
    taken = train ? train.mapped().finish().slice() : Slice{};
    return frames_in<Kind>(taken.view(), datagram_bytes_safe);
  }

  Outbox outbox{datagram_bytes_safe};
  Conduct conduct{*this, peers};
  Random random{index_of(self()) + 1};
  Slice taken;
};

}  // namespace tallyrun::multicast
