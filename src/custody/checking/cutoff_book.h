// Keeps every origin's cutoffs, countersigns them, and passes them on. talking/cutoff.h says what they are.
//
// A cutoff binds a node from when it sees the origin's signature. It counts as final on the certificate,
// which is fetched from whoever says that it has one. A certificate lapses with any signer's key, so the word
// of a weak quorum will also do: one of those has seen it in time.
#pragma once

#include "custody/delivering/replicator.h"
#include "custody/keeping/keeper.h"
#include "custody/talking/downloads.h"
#include "custody/trimming/floors.h"

namespace tallyrun::custody {

class CutoffBook {
 public:
  CutoffBook(const Context& context, Outbox& outbox, Random& random, Kept<&Memory::cutoffs> memory,
             Downloads& downloads, const Replicator& replicator, const Floors& floors);

  const Cutoffs& of(MemberId origin) const { return memory_.keeper().latest().cutoffs_of(origin); }
  // Every ledger has read what lies below a floor. If every member has lost that too, it is not void.
  bool is_refuted(MemberId origin) const { return of(origin).is_void(floors_.known(origin).checkpoint.seal); }
  bool is_void(const ledger::Seal& seal) const {
    return of(seal.origin).is_void(seal) && !is_refuted(seal.origin);
  }
  // Whether one of its sides is void. One incarnation that has signed both has no such excuse.
  bool dismisses(const Fork& fork) const;

  // Each of the two then knows what the other does.
  void exchange(MemberId origin, MemberId peer, ledger::Incarnation proposed = 0);
  void on_news(MemberId peer, const CutoffNews& news, Instant now);
  ByteView certificates(MemberId origin) const;
  void on_fetched(MemberId origin, ByteView document);

  // These are of the node's own stream.
  void propose(const Cutoff& cutoff, Instant now) { add(context_.self, cutoff, now); }
  void publish(Certificate certificate, Instant now);
  void withdraw(ledger::Incarnation through, Instant now);

  void follow_roster(Instant now);
  void on_stored();
  void tick(Instant now);

 private:
  template <typename Statement>
  bool is_signed(MemberId origin, const Statement& statement) const {
    return ledger::verify(context_.roster->keys_of(origin), statement.digest(*context_.roster, origin),
                          statement.signature);
  }
  void merge(MemberId origin, const Cutoffs& theirs, Instant now);
  void add(MemberId origin, const Cutoff& cutoff, Instant now);
  void apply(MemberId origin, const Withdrawal& withdrawal, Instant now);
  bool is_provisional(MemberId origin, const Cutoff& cutoff) const;
  bool wants_certificate(MemberId origin, const Cutoff& cutoff) const;
  void hear(MemberId voter, MemberId origin, const Cutoffs& theirs, Instant now);
  void keep(MemberId origin, Certificate certificate, Instant now);
  void store(MemberId origin, Bytes certificates);
  void countersign(MemberId origin, ledger::Incarnation incarnation);
  void tell_everybody();
  void forget_retired(Instant now);
  void reopen_lapsed(Instant now);

  const Context& context_;
  Outbox& outbox_;
  Random& random_;
  Kept<&Memory::cutoffs> memory_;
  Downloads& downloads_;
  const Replicator& replicator_;
  const Floors& floors_;
  MemberMap<Bytes> certificates_;                    // encoded, by origin
  std::set<MemberId> damaged_;                       // the origins whose certificates it has lost
  std::map<MemberId, ledger::Incarnation> owed_;     // countersignatures that wait for the disk, by origin
  std::set<std::pair<MemberId, MemberId>> fetched_;  // origin and holder, lately: a check is dear
  MemberMap<std::map<Cutoff, std::set<MemberId>>> final_for_;  // voters, by origin and provisional cutoff
  Instant gossip_at_ = kLongAgo, fetch_again_at_ = kLongAgo;
};

}  // namespace tallyrun::custody
