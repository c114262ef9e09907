#pragma once

#include <deque>

#include "custody/delivering/replicator.h"

namespace tallyrun::custody {

// How old the blocks are that a full disk has kept out, by this node's own clock.
//
// Were each to count as new when it gets in, the node would catch up by only one diskful in a retention, and
// hold back everybody's trimming meanwhile. So while its replicas are full it asks the voters how far the
// streams reach. What a weak quorum holds is saved, and its retention runs from then.
class Sightings {
 public:
  Sightings(const Context& context, Outbox& outbox, const Replicator& replicator)
      : context_{context}, outbox_{outbox}, replicator_{replicator} {}

  void tick(Instant now);
  void on_holdings(MemberId peer, const Holdings& holdings);
  // The stream reached so far a retention ago. Zero while there is room, since waiting then harms nobody.
  Offset past_retention(MemberId origin, Instant now) const;

 private:
  struct Sighting {
    Instant at;
    std::vector<Offset> ends;  // by origin
  };

  void ask();
  Offset held_by_weak_quorum(MemberId origin) const;

  const Context& context_;
  Outbox& outbox_;
  const Replicator& replicator_;
  std::map<MemberId, std::vector<Offset>> words_;  // of each voter, by origin
  std::deque<Sighting> sightings_;
  bool is_full_ = false;
  std::size_t ask_from_ = 0;
  Instant ask_at_ = kLongAgo;
};

}  // namespace tallyrun::custody
