#pragma once

#include <set>

#include "custody/state/context.h"
#include "custody/talking/outbox.h"
#include "ledger/checkpoint.h"

namespace tallyrun::custody {

// The checkpoint at which each copy is to begin: the highest floor that this node has taken, from the voters
// or from the governors. It is stored before anything is trimmed, since no block can be judged without it.
//
// The governors' floors are kept only in the roster, and no voter repeats them: somebody may need what lies
// below.
class Floors {
 public:
  using Record = std::map<MemberId, ledger::Checkpoint>;

  Floors(const Context& context, Outbox& outbox);

  // The stored one, or the stream's beginning. Nothing is done with one before it is stored.
  const ledger::Checkpoint& stored(MemberId origin) const;
  // Also one that is not stored yet. The node will go on from it, so a starting origin must know of it.
  const ledger::Checkpoint& known(MemberId origin) const;
  std::uint64_t height(MemberId origin) const { return known(origin).tip.height; }
  // The highest of the voters', stored or not.
  const ledger::Checkpoint& voted(MemberId origin) const;
  // Whether the known one rests on the roster alone.
  bool is_ordered(MemberId origin) const { return &known(origin) != &voted(origin); }
  // Whether the stored one is the voters'.
  bool is_voted(MemberId origin) const;
  // Of an encoded floor of that stream.
  std::size_t size_max(MemberId origin) const;
  // By the governors' order. Its end is the floor once this node has taken that.
  bool is_to_be_erased(MemberId origin) const;
  bool has_taken_order(MemberId origin) const;

  void take_order(MemberId origin);
  // A lower one is ignored.
  void add(ledger::Checkpoint floor, Instant now);
  // Once: the streams that an earlier release has trimmed above their floors, leaving the rest to keepers.
  std::set<MemberId> take_overtrimmed() { return std::exchange(overtrimmed_, {}); }
  // Takes the governors' floors.
  void follow_roster();
  void poll(Instant now);
  Instant next_deadline() const { return store_at_; }

 private:
  const ledger::Checkpoint& or_ordered(MemberId origin, const ledger::Checkpoint& voted) const;
  void take_orders();
  void hurry_for(MemberId origin, const ledger::Tip& tip, Instant now);
  Record record_for(store::Store store) const;
  void write(store::Store store);
  void note_stored(ledger::Checkpoint floor, MemberId origin);
  void note_outcome(store::Store store, const absl::Status& written);

  const Context& context_;
  Outbox& outbox_;
  Record stored_, unstored_;  // the voters'
  Record ordered_;
  std::map<MemberId, ledger::Tip> erased_to_;  // by the orders that it has taken
  std::set<MemberId> overtrimmed_;
  std::map<store::Store, std::uint64_t> own_heights_;  // of this node's floor in each record
  std::set<store::Store> writing_, postponed_, failing_;
  Instant store_at_ = kLongAgo;
};

}  // namespace tallyrun::custody
