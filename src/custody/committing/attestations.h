// The latest attestation of each member: a voter keeps everybody's, and any node its own.
//
// They are the second part of a voter's answer. A node whose disk may have gone back fetches them before it
// lets the answer count. So a voter that is current on a stream has its origin's last confirmed attestation,
// and a node that is current on its own stream has heard of its own.
#pragma once

#include "custody/keeping/keeper.h"
#include "quorum/catch_up.h"

namespace tallyrun::custody {

class Attestations {
 public:
  Attestations(const Context& context, Outbox& outbox, Random& random, Kept<&Memory::attestations> memory,
               quorum::Voting& voting, quorum::CatchUp& catch_up)
      : context_{context},
        outbox_{outbox},
        random_{random},
        memory_{memory},
        voting_{voting},
        catch_up_{catch_up} {}

  void follow_roster(Instant now);
  // After the standings.
  void poll();
  void tick(Instant now);

  // As a voter.
  void on_attest(MemberId peer, const quorum::Attest& request, Instant now);
  void on_stored();
  void on_query(MemberId peer, const quorum::AttestationQuery& query);

  // Passes the answer on to the catching up, now or once its attestations are here.
  void on_answer(MemberId voter, const quorum::Answer& answer, Instant now);
  void on_reply(MemberId voter, const quorum::AttestationReply& reply, Instant now);

  // The node's own.

  // A quorum has said, in this epoch, which it has.
  bool has_heard_quorum() const { return heard_in_ > 0 && heard_in_ == epoch(); }
  bool is_disk_intact() const {
    return catch_up_.standing(context_.self) == quorum::Standing::kIntact && !catch_up_.resumes_recovery();
  }
  // It is, or it was until the node became current, and no voter has shown otherwise.
  bool was_disk_intact() const {
    return !lost_ && (is_disk_intact() || (catch_up_.trusts_disk() &&
                                           catch_up_.standing(context_.self) == quorum::Standing::kCurrent));
  }
  quorum::Epoch epoch() const { return catch_up_.question().prepare.epoch; }
  // The highest that this disk has signed, or that was taken as lost.
  quorum::AttestationVersion own_version() const { return std::max(version_of(context_.self), followed_); }
  // Once: the latest that the node has signed on a disk that it no longer has.
  std::optional<quorum::Attestation> take_lost();
  // That one is not from before this start: the machine was put back with its memory.
  bool has_lost_this_run() const { return lost_ && lost_->version.epoch >= epoch(); }
  void put_own(const quorum::Attestation& attestation, Instant now);
  bool is_stored(const quorum::Attestation& attestation) const;

 private:
  struct Request {
    quorum::Attestation attestation;
    std::uint64_t round = 0;
  };
  struct Fetch {
    quorum::Answer answer;
    bool holds_answer = false;
    std::vector<MemberId> members;  // that are left
    std::uint64_t round = 0;
    Instant asked_at;
  };

  quorum::AttestationVersion version_of(MemberId member) const;
  // False if it is later than the one that is kept, and not valid.
  [[nodiscard]] bool adopt(const quorum::Attestation& attestation, Instant due);
  [[nodiscard]] bool adopt_own(const quorum::Attestation& attestation);
  std::optional<quorum::Inherited> inherited_of(MemberId member) const;
  void heed_inherited();
  void follow_round();
  Fetch plan_fetch(const quorum::Answer& answer);
  void ask(MemberId voter, Fetch& fetch, Instant now);
  void finish(MemberId voter, const Fetch& fetch);

  const Context& context_;
  Outbox& outbox_;
  Random& random_;
  Kept<&Memory::attestations> memory_;
  quorum::Voting& voting_;
  quorum::CatchUp& catch_up_;
  std::shared_ptr<const ledger::Roster> checked_under_;
  std::map<MemberId, Request> unanswered_;
  // Of the catching up's present round.
  std::uint64_t round_ = 0;
  std::map<MemberId, Fetch> fetches_;  // by voter
  quorum::Tally tally_;                // of those that have shown this node's own
  quorum::Epoch heard_in_ = 0;
  quorum::AttestationVersion followed_ = version_of(context_.self);  // its own up to here are accounted for
  std::optional<quorum::Attestation> lost_;
  const OwnMemory at_start_ = memory_.keeper().latest().own;
  std::map<MemberId, quorum::Inherited> inherited_;  // by voter: its own, where this disk is older
};

}  // namespace tallyrun::custody
