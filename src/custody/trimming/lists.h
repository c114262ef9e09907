#pragma once

#include <map>

#include "custody/talking/downloads.h"
#include "ledger/watermarks.h"

namespace tallyrun::custody {

// Signs, carries and stores the lists. Every node holds the voters' floors, and a voter also holds
// everybody's watermarks.
//
// A note counts its sender's lists, and whoever lacks the last one fetches it. Those of a member that is away
// come from other voters. The stored copies only serve progress: to lose them delays trimming, and no more.
class Lists {
 public:
  // Counts the changes of what is to be stored.
  using Serial = std::uint64_t;

  Lists(const Context& context, Outbox& outbox, Random& random, Downloads& downloads, const LastNotes& notes);

  void follow_roster();
  void on_note(MemberId peer, const Note& note, Instant now);
  void on_request(MemberId peer, const FragmentRequest& request);
  void on_fetched(Subject subject, ByteView document);
  void fetch(Subject subject, MemberId holder, Instant now);
  // From some peer that may hold it, in case that is another than this node has.
  void fetch_copy(Subject subject, Instant now);
  void tick(Instant now);

  // These return the version that they have signed. The node must have a key.
  ledger::ListVersion publish(std::vector<ledger::Watermark> streams, ledger::Incarnation epoch);
  ledger::ListVersion publish(std::vector<ledger::VoterFloor> streams, ledger::Incarnation epoch);
  void fill_in(Note& note, MemberId peer) const;

  // The highest version; blank if there is none. Its key may have been retired since.
  const ledger::Watermarks& watermarks_of(MemberId member) const { return watermarks_.of(member); }
  // The last that has come; blank if there is none.
  const ledger::FloorList& last_floors_of(MemberId voter) const;
  // Of the present voters, under unretired keys. A voter that has started again may name less than before, so
  // it can have several.
  std::vector<const ledger::FloorList*> floors() const;

  Serial last_change() const { return last_change_; }
  // That change and all before it are in that store, unless it has refused them.
  bool has_written(Serial change, store::Store store) const;

 private:
  using SharedFloors = std::shared_ptr<const ledger::FloorList>;
  struct Floors {
    SharedFloors last, highest;
    // After a start, a voter may rise in one stream before it is back in another. A trim may rest on that
    // list.
    SharedFloors rival;

    // True if what is to be stored has risen.
    bool keep(const SharedFloors& list);
  };
  struct Shelves {
    std::map<std::size_t, Serial> unstored;  // each with its first change that was not written
    std::optional<Serial> being_written;     // likewise
  };
  struct Source {
    Pulse floors_held;   // the epoch and the counter of the last that has come
    Pulse floors_named;  // and those in its last note
    Instant ask_watermarks_at = kLongAgo, ask_floors_at = kLongAgo;
  };

  template <typename Entry>
  ledger::SignedList<Entry> sign(std::vector<Entry> streams, ledger::Incarnation epoch,
                                 const ledger::ListVersion& last) const;
  template <typename List>
  std::optional<List> parse(MemberId signer, ByteView document);
  void take(ledger::Watermarks list);
  void take(const SharedFloors& list);
  void note_change(std::size_t shelf, store::Store store) {
    shelves_[store].unstored.try_emplace(shelf, ++last_change_);
  }
  void recall(std::size_t shelf, store::Store store);
  void write(std::size_t shelf, store::Store store);

  const Context& context_;
  Outbox& outbox_;
  Random& random_;
  Downloads& downloads_;
  const LastNotes& notes_;
  MemberMap<ledger::Watermarks> watermarks_;
  MemberMap<Floors> floors_;
  SharedFloors own_floors_ = std::make_shared<ledger::FloorList>();  // of this run
  ledger::ListVersion own_watermarks_;                               // likewise
  MemberMap<Source> sources_;
  std::shared_ptr<const ledger::Roster> checked_under_;
  std::map<store::Store, Shelves> shelves_;
  Serial last_change_ = 0;
  Instant store_at_ = kLongAgo, gossip_at_ = kLongAgo, turn_at_ = kLongAgo;
  bool serves_rivals_ = false;  // in turn with the highest
};

}  // namespace tallyrun::custody
