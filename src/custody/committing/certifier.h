// Gets certificates for this node's clients. They are collected in rounds, a few each second, and all who
// wait meanwhile share the next. So the voters' work does not grow with the number of clients.
//
// A round first asks the voters that were quickest last time and two others, and then all.
#pragma once

#include <list>

#include "custody/committing/sealing.h"
#include "custody/committing/signer.h"
#include "custody/interface/certificates.h"
#include "custody/trimming/erasures.h"
#include "custody/trimming/floors.h"
#include "quorum/collector.h"

namespace tallyrun::custody {

class Certifier {
 public:
  struct Waiter {
    Instant deadline;
    OnCertificate on_certificate;
    std::function<bool()> has_left;  // may be null
    unsigned failed_rounds = 0;
  };

  Certifier(const Context& context, Outbox& outbox, Random& random, Commits& commits, Signer& signer,
            const Floors& floors, const Erasures& erasures)
      : context_{context},
        outbox_{outbox},
        random_{random},
        commits_{commits},
        signer_{signer},
        floors_{floors},
        erasures_{erasures} {}

  // For a committed batch of the node's own.
  void certify(ledger::Sequence sequence, Waiter waiter);
  // The cut is stored before anybody gets it, so no later one from this disk is lower.
  void certify_cut(Waiter waiter) { certify(kCut, std::move(waiter)); }

  bool is_awaited() const { return !waiting_.empty() || !rounds_.empty(); }

  void follow_roster();
  void on_reply(MemberId voter, const SignatureReply& reply);
  void poll(Instant now);
  Instant next_deadline() const;

 private:
  // No batch has this sequence.
  static constexpr ledger::Sequence kCut = 0;
  using Waiters = std::multimap<ledger::Sequence, Waiter>;

  struct Round {
    std::uint64_t name = 0;
    bool is_cut = false;
    Waiters waiters;
    ledger::Sequence first = 0, last = 0;        // of those that it began with
    CommitRecord::Version record = 0;            // that must be stored
    std::optional<quorum::Collector> collector;  // once the seals are found
    Instant ask_at = kNever, signed_at = kNever;
    int askings = 0;
  };

  Round* find(std::uint64_t name);
  Instant next_round_at() const;
  void refuse_beyond_end();
  void begin_round(Instant now);
  bool belongs_in_cut(MemberId origin, const ledger::Tip& tip) const;
  SealedTips present_cut() const;
  void on_sealed(std::uint64_t name, absl::StatusOr<SealedTips> tips, Instant now);
  void ask(Round& round, const std::set<MemberId>& voters, Instant now);
  SealedTips begin_again(Round& round);
  void try_again(Round& round, Instant now);
  void check(Round& round);
  void await_record(std::list<Round>::iterator round, Instant now);
  void finish(std::list<Round>::iterator round);
  void expire(Waiters& waiters, Instant now);

  const Context& context_;
  Outbox& outbox_;
  Random& random_;
  Commits& commits_;
  Signer& signer_;
  const Floors& floors_;
  const Erasures& erasures_;
  Waiters waiting_;
  std::list<Round> rounds_;  // the oldest first
  std::shared_ptr<const quorum::Certificate> last_, last_cut_;
  Instant began_at_ = kLongAgo, expire_at_ = kNever;
  bool began_cut_ = false;
  bool is_behind_ = false;  // the last round could not take all who waited
};

}  // namespace tallyrun::custody
