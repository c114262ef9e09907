// A node's disk cannot say whether it has gone back. So after each start the node has the voters promise it a
// higher epoch, asks how far every stream goes, and fetches that. It is then current on that stream, and
// votes. Viewstamped Replication's recovery is the same for one log.
//
// In a handover each new voter does that once more, and is then ready.
#pragma once

#include "base/random.h"
#include "quorum/epoch_proof.h"
#include "quorum/inquiry.h"
#include "quorum/lag.h"
#include "quorum/tally.h"
#include "quorum/voting.h"

namespace tallyrun::quorum {

// The epochs of a member with several addresses come in eras of so many, each of which belongs to one disk.
inline constexpr Epoch kEra = Epoch{1} << 20;
inline std::uint64_t era_of(Epoch epoch) { return epoch / kEra; }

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
    // Where damage begins that nobody has mended, beyond the commit point.
    std::function<std::optional<ledger::Tip>(MemberId origin)> sound_until = [](MemberId) {
      return std::nullopt;
    };
    // The next roster may be in force then. If that removes voters, the rest can commit although so many
    // still go by this one that they would make a node current. So this voter's word on the streams does not
    // count.
    std::function<bool()> has_locked_roster = [] { return false; };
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

  // Once it has a roster. No stream stands higher than `most`. The epochs up to `spent` may have been used.
  void start(const HardState& stored, Standing most, Epoch spent = 0);
  // The disk has turned out old. If the node has relied on it, it starts again, which cancels its votes.
  void distrust_disk();
  // That copy has lost blocks which may be committed. The node starts again, which cancels its votes.
  void forget_votes(MemberId origin);
  // The member has run on another disk since, though this one may lack none of its own stream.
  void fall_behind();
  // It may have, so the node must hear the voters again.
  void recheck();
  // Its stream has a block of that epoch. It starts again, unless its own is later.
  void outbid(Epoch spent);
  // Its log ends there. It starts again if it has said that it keeps more.
  void keep_only(const Rank& last);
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

  // The node's own stream.

  // Zero if it can have none.
  Epoch epoch() const { return prepare_.epoch; }
  // By its mark, its formatting or its operator, the disk has not gone back.
  bool trusts_disk() const { return trusts_disk_; }
  // After `start`. The disk holds all its votes since it last caught up, but is still getting the rest back.
  void resume_recovery() { trusts_disk_ = false, resumes_recovery_ = true; }
  bool resumes_recovery() const { return resumes_recovery_; }
  // It has been shown a start of its own that its disk did not know.
  bool has_forgotten_start() const { return has_forgotten_start_; }
  // The most bytes that any voter says it holds.
  Offset end_named() const;
  // The most that a weak quorum does.
  Offset end_vouched() const;
  // The voters whose answers on it do not count yet.
  std::vector<MemberId> unheard() const;
  // For an epoch block after that one. Nothing until it is current there, and a quorum's promises allow it.
  std::optional<EpochProof> prove_epoch(const Rank& parent) const;
  // Its log has a hole of committed blocks. It may lead its stream, but does not stand for those blocks: it
  // neither votes there nor takes over from other voters.
  void set_log_incomplete(bool is_incomplete);
  // It needs no more promises.
  void on_epoch_opened() { opened_ = epoch(); }
  // Its own, as a voter.
  Promise promise(const Prepare& prepare) const;

  Standing standing(MemberId origin) const { return streams_.at(index_of(origin)).standing; }
  // It is current, and has all the blocks.
  bool has_caught_up(MemberId origin) const {
    return standing(origin) == Standing::kCurrent && !lacks_blocks(origin);
  }
  // It is current and, if it is taking over from other voters, has all that they have committed.
  bool has_taken_over(MemberId origin) const { return has_caught_up(origin) && !tallies_.contains(origin); }
  // Enough voters have answered for it to be current on a stream, if it held all that they name. Those
  // `voters` count as if they had, and had vouched for nothing.
  bool has_heard_enough_with(const std::set<MemberId>& voters) const;
  // It is not current, or may have missed a commit since.
  bool is_behind(MemberId origin) const;
  // The tip before lasting damage in blocks that no other voter in touch has had.
  std::optional<ledger::Tip> before_lone_damage(MemberId origin) const;
  // By the word of the voters that are in touch.
  bool is_anybody_beyond(MemberId origin, Height height) const {
    return lag_.is_anybody_beyond(origin, height);
  }
  // The voters that have not answered lately.
  std::vector<MemberId> silent_voters(Instant now) const;
  const Lag& lag() const { return lag_; }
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
    Offset own_end = 0;                  // of this node's stream
    bool vouches = false;  // it has promised this start, and does not know of a loss of its disk
  };

  std::optional<Seat> own_seat() const { return voting_.configuration().seat_of(self_); }
  bool takes_over() const;
  bool lacks_blocks(MemberId origin) const { return origin == self_ && is_log_incomplete_; }
  bool has_other_address(MemberId member) const { return with_other_addresses_.contains(member); }
  Standing best_standing() const;
  Tally::Doubt doubt_about(MemberId voter, Standing standing) const;
  bool is_asking() const { return !tallies_.empty() || handover_.is_underway() || opened_ != epoch(); }
  void must_store() { ++changes_, needed_ = version(); }
  void set_standing(MemberId origin, Standing standing);
  bool may_vote(MemberId origin) const;
  void set_heard_enough(bool has_heard_enough);
  void forget_answers();
  void lower_standings(Standing most);
  void add_streams(std::size_t count);
  void reconfigure();
  void hear(MemberId voter, const Handover::Word& word);
  Rank log_to_keep() const;
  Epoch claim_epoch();
  void prepare() { prepare(log_to_keep()); }
  void prepare(const Rank& kept);
  void start_over();
  void judge_first_start();
  void follow_own_promise();
  void begin_round();

  bool needs_starts(const Answer& answer) const;
  void follow_starts();
  void cancel_answers(MemberId voter);
  void take(MemberId voter, const Answer& answer, Instant now);
  void count_answer(MemberId voter, Standing best);
  void query_promises(MemberId voter);
  bool covers(MemberId voter, MemberId origin, const Tally::Claim& claim);
  void judge(MemberId origin);
  void judge_beginning(MemberId origin, Tally tally);
  void judge_grown();
  void get_ready();

  const MemberId self_;
  Voting& voting_;
  Random& random_;
  const Host host_;
  ledger::NetworkId network_{};
  MemberMap<std::vector<ledger::PublicKey>> keys_;
  std::set<MemberId> with_other_addresses_;
  Handover handover_;
  Inquiry inquiry_;
  Lag lag_{self_};
  Prepare prepare_;
  Epoch spent_ = 0, limit_ = 0, opened_ = 0;
  std::vector<Stream> streams_;
  std::map<MemberId, Tally> tallies_;  // of the streams on which it is catching up
  Tally answered_;                     // whatever they name
  bool has_heard_enough_ = false;
  std::set<MemberId> to_judge_, holding_;
  std::vector<Height> unread_;  // of the stream that is being judged: named, held, and not in mind
  MemberMap<Voter> voters_;
  Ready ready_;
  std::uint64_t changes_ = 0, needed_ = 0, stored_ = 0, starts_seen_ = 0;
  Height synced_seen_ = 0;
  bool resumes_recovery_ = false, is_log_incomplete_ = false;
  bool is_announced_ = false, is_ready_ = false, trusts_disk_ = false, has_forgotten_start_ = false;
};

}  // namespace tallyrun::quorum
