// A node's disk cannot say whether it has gone back. So after each start the node has the voters promise it a
// higher epoch, asks how far every stream goes, and fetches that. It is then current on that stream, and
// votes. Viewstamped Replication's recovery is the same for one log.
//
// In a handover each new voter does that once more, and is then ready.
#pragma once

#include "base/random.h"
#include "quorum/inquiry.h"
#include "quorum/lag.h"
#include "quorum/tally.h"
#include "quorum/voting.h"

namespace tallyrun::quorum {

class CatchUp {
 public:
  struct Host {
    std::function<std::optional<ledger::Signature>(const ledger::Digest&)>
        sign;  // nothing once it is removed
    Verifier verify;
    Voting::PairSecrets secrets;
    std::function<Height(MemberId origin)> trimmed_to;
    std::function<Height(MemberId origin)> end_of;      // by the roster; beyond all blocks while it is open
    std::function<bool(MemberId origin)> is_abandoned;  // it has forked, or the governors have had it erased
  };
  struct Ready {
    std::vector<Letter> letters;
    std::vector<Lookup> lookups;    // to be answered with Voting::on_found and then on_found, or dropped
    std::vector<MemberId> changed;  // the streams whose standings have
  };

  CatchUp(MemberId self, Voting& voting, Random& random, Host host)
      : self_{self}, voting_{voting}, random_{random}, host_{std::move(host)} {}

  // Once Voting has its streams.
  void follow(const ledger::Roster& roster);

  // The node's disk.

  // Once it has a roster. No stream stands higher than `most`.
  void start(const HardState& stored, Standing most);
  // The disk has turned out old. Its votes so far are cancelled.
  void start_over();
  // It has been shown, or cannot be shown any more, that the node last ran on this disk.
  void on_disk_judged(bool is_last);
  // By the operator's word, the disk has never gone back.
  void declare_intact();

  HardState hard_state() const;
  std::uint64_t version() const { return changes_ + voting_.promises().changes(); }
  // Until that version is stored, the node neither asks nor answers.
  std::uint64_t version_needed() const { return needed_; }
  std::uint64_t version_stored() const { return stored_; }
  void on_stored(std::uint64_t version) { stored_ = version; }

  // Talking.

  void on_heard(MemberId peer, Instant now);
  void on_answer(MemberId voter, const Answer& answer);
  void on_prepares(MemberId peer, const Prepares& shown);
  void on_found(MemberId origin);
  // About once in a heartbeat.
  void tick(const Pace& pace, Instant now);
  [[nodiscard]] Ready poll(Instant now);
  Instant next_deadline() const { return may_speak() ? inquiry_.next_deadline() : kNever; }

  bool may_speak() const { return stored_ >= needed_ && prepare_.epoch > 0 && is_announced_; }
  const Question& question() const { return inquiry_.question(); }
  // Of this start, under the present configuration.
  const std::map<MemberId, Promise>& promises() const { return inquiry_.promises(); }
  Standing standing(MemberId origin) const { return streams_.at(index_of(origin)).standing; }
  // It is not current, or may have missed a commit since.
  bool is_behind(MemberId origin) const;
  // The voters that have not answered lately.
  std::vector<MemberId> silent_voters(Instant now) const;
  const Handover& handover() const { return handover_; }
  Handover::Word word() const { return {handover_.settled(), is_ready_}; }
  const Host& host() const { return host_; }

 private:
  struct Stream {
    Standing standing = Standing::kBehind;
    bool is_handed_over = false;  // it has heard a quorum under the present digest
    Height judged_at = 0;         // what was synced then
  };
  struct Voter {
    Epoch epoch = 0;                     // of its answers that count
    std::optional<Answer> held;          // until this node knows its crash vector
    std::map<MemberId, Epoch> promised;  // where that is more than this node has
    std::vector<MemberId> queried;       // of those
  };

  std::optional<Seat> own_seat() const { return voting_.configuration().seat_of(self_); }
  bool takes_over() const;
  void must_store() { ++changes_, needed_ = version(); }
  void set_standing(MemberId origin, Standing standing);
  void lower_standings(Standing most);
  void add_streams(std::size_t count);
  void reconfigure();
  void prepare();
  void follow_own_promise();
  void begin_round();

  void follow_starts();
  void cancel_answers(MemberId voter);
  void take(MemberId voter, const Answer& answer, Instant now);
  void query_promises(MemberId voter);
  bool covers(MemberId voter, MemberId origin, const Tally::Claim& claim);
  void judge(MemberId origin);
  void judge_grown();
  void get_ready();

  const MemberId self_;
  Voting& voting_;
  Random& random_;
  const Host host_;
  ledger::NetworkId network_{};
  MemberMap<std::vector<ledger::PublicKey>> keys_;
  Handover handover_;
  Inquiry inquiry_;
  Lag lag_{self_};
  Prepare prepare_;
  std::vector<Stream> streams_;
  std::map<MemberId, Tally> tallies_;  // of the streams on which it is catching up
  std::set<MemberId> to_judge_, holding_;
  std::vector<Height> unread_;  // of the stream that is being judged: named, held, and not in mind
  MemberMap<Voter> voters_;
  Ready ready_;
  std::uint64_t changes_ = 0, needed_ = 0, stored_ = 0, starts_seen_ = 0;
  Height synced_seen_ = 0;
  bool is_announced_ = false, is_ready_ = false;
};

}  // namespace tallyrun::quorum
