// What an honest voter adds to its stream, so that the rule goes on deciding. Only progress depends on this.
// It remembers nothing across a start: its stream shows what it has said.
#pragma once

#include "base/time.h"
#include "order/rule.h"

namespace tallyrun::order {

class Voter {
 public:
  // How often a term's proposers take turns.
  static constexpr Duration kSlotSpan = 100ms;
  // A term in which no batch has come for so long ends, so that an idle network writes nothing.
  static constexpr Duration kIdleSpan = 10s;

  struct Sight {
    std::vector<MemberId> heard;  // lately, and this node too; the earlier are the likelier to propose
    Duration round_trip_max{};
    Duration heartbeat{};  // a busy voter repeats its echo so often
    // Forked streams whose last commits other voters may never see. A slot that named those would stall.
    std::vector<MemberId> unshared;
  };

  struct Ready {
    Entry entry;
    bool is_urgent = false;  // otherwise it may wait for a block with batches, for up to kSlotSpan
    // The last slot that this node finds valid, for the other voters. It is to be repeated with heartbeats.
    std::optional<Slot> echo;
  };

  Voter(MemberId self, const Rule& rule) : self_{self}, rule_{rule} {}

  // A hostile origin can show a commit to only a few. A slot that names it must not be accepted, or nobody
  // else could go on from there. After a quorum's echoes, enough honest voters know it to convince the rest.
  void on_echo(MemberId voter, const Slot& slot, Instant now) { echoes_[voter] = {slot, now}; }

  // After each poll of the rule, and at least once in a quarter of kSlotSpan while it is busy.
  [[nodiscard]] Ready poll(const Sight& sight, Instant now);
  const Word& word() const { return word_; }
  const Slot& echo() const { return valid_; }
  bool is_busy() const { return backlog_.has_value() || is_in_session(); }

 private:
  // Batches and requests that are committed, and not ordered.
  struct Backlog {
    Heights heights;
    Instant since;
  };

  struct Echo {
    Slot slot;
    Instant at = kLongAgo;
  };

  struct Snapshot {
    Instant at = kLongAgo;
    Heights committed;
    Slot decided;
  };

  Generation generation() const { return static_cast<Generation>(rule_.configurations().size() - 1); }
  bool votes_in(Generation generation) const;
  Term entered_by(std::size_t count, Generation generation) const;
  bool is_in_session() const;

  Echo echo_of(MemberId voter) const;
  Duration round_trip(const Sight& sight) const;

  Heights spread_part(const Heights& heights, const Sight& sight) const;

  void observe(const Sight& sight, Instant now);
  void listen(const Sight& sight, Instant now);
  bool is_behind() const;
  bool is_missed(MemberId voter, const Sight& sight) const;
  bool keeps_up(MemberId voter, const Sight& sight) const;
  std::optional<MemberId> missed_proposer(const Sight& sight) const;
  bool has_failed(const Sight& sight, Instant now) const;
  bool has_lost_opener(const Sight& sight) const;
  Term next_term(const Sight& sight) const;
  void follow_terms(const Sight& sight, Instant now);
  void accept();
  bool asks_for_cut(Instant now);
  std::optional<Proposal> open(const Sight& sight) const;
  std::vector<MemberId> choose_rota(const Sight& sight) const;
  std::optional<Proposal> propose(const Sight& sight, Instant now) const;

  const MemberId self_;
  const Rule& rule_;
  Word word_;
  Slot proposed_;
  std::map<MemberId, Echo> echoes_;
  std::vector<MemberId> echoing_;  // lately, in order
  // When it last heard no quorum, and last had no quorum's echoes. It blames nobody for its own deafness.
  Instant deaf_at_ = kLongAgo, unsure_at_ = kLongAgo, listened_at_ = kLongAgo;
  bool trusts_echoes_ = false;

  Slot valid_;
  Term begun_;  // the last term that a quorum has entered
  Instant begun_at_ = kLongAgo, valid_at_ = kLongAgo, busy_at_ = kLongAgo;
  Instant opened_at_ = kNever;  // of the last valid slot's term
  Snapshot earlier_, later_;
  std::optional<Backlog> backlog_;
  int failures_ = 0;  // each doubles the timeouts
  Instant forgiven_at_ = kLongAgo, asked_at_ = kLongAgo;
  std::deque<MemberId> stallers_;  // the latest last
};

}  // namespace tallyrun::order
