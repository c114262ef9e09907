#pragma once

#include <set>

#include "custody/state/context.h"
#include "custody/talking/outbox.h"
#include "ledger/floor.h"

namespace tallyrun::custody {

// The highest floor of each stream that this node has taken, from the voters or from the governors. It is
// stored before anything is trimmed, since it may be the last copy. It is handed to whoever asks, so that a
// stream outlives its origin and an origin outlives its disk.
//
// The governors' floors are kept only in the roster, and nobody countersigns them.
//
// A node that leaves blocks to the keepers stores a checkpoint above the floor too: the base of its copy.
// Nobody has signed that, and it is handed only to an origin that has lost its log.
class Floors {
 public:
  using Record = std::map<MemberId, ledger::Floor>;

  Floors(const Context& context, Outbox& outbox);

  // The stored one, or the stream's beginning. Nothing is done with one before it is stored.
  const ledger::Floor& stored(MemberId origin) const;
  // Also one that is not stored yet. The node will go on from it, so a starting origin must know of it.
  const ledger::Floor& known(MemberId origin) const;
  std::uint64_t height(MemberId origin) const { return known(origin).checkpoint.tip.height; }
  // Whether the known one rests on the roster alone.
  bool is_ordered(MemberId origin) const { return height(origin) > 0 && known(origin).signatures.empty(); }
  // The stored checkpoint up to which the copy may be trimmed: the floor, or a later one.
  const ledger::Checkpoint& base(MemberId origin) const;
  // Also one that is not stored yet.
  const ledger::Checkpoint& known_base(MemberId origin) const;
  // Of an encoded floor of that stream.
  std::size_t size_max(MemberId origin) const;
  // By the governors' order. Its end is the floor once this node has taken that.
  bool is_to_be_erased(MemberId origin) const;
  bool has_taken_order(MemberId origin) const;

  void take_order(MemberId origin);
  // A lower one is ignored.
  void add(ledger::Floor floor, Instant now);
  void add_base(ledger::Checkpoint base, Instant now);
  void drop_base(MemberId origin, Instant now);
  // Takes the governors' floors, and signs all again with this node's present key.
  void follow_roster();
  void poll(Instant now);
  Instant next_deadline() const { return store_at_; }

 private:
  using Bases = std::map<MemberId, ledger::Checkpoint>;

  const ledger::Floor& or_ordered(MemberId origin, const ledger::Floor& voted) const;
  void take_orders();
  void countersign(ledger::Floor& floor) const;
  void hurry_for(MemberId origin, const ledger::Tip& tip, Instant now);
  Record record_for(store::Store store) const;
  void write(store::Store store);
  void note_outcome(store::Store store, const absl::Status& written);

  const Context& context_;
  Outbox& outbox_;
  Record stored_, unstored_;  // the voters'
  Record ordered_;
  std::map<MemberId, ledger::Tip> erased_to_;  // by the orders that it has taken
  Bases bases_, unstored_bases_;
  std::map<store::Store, std::uint64_t> own_heights_;  // of this node's floor in each record
  std::set<store::Store> writing_, postponed_, failing_;
  Instant store_at_ = kLongAgo;
};

}  // namespace tallyrun::custody
