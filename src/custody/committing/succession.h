// Has the voters commit the roster log's next entry. It gives quorum::Ballot the motions and what the peers
// say, stores its state, and hands the result to the rosters.
#pragma once

#include "custody/keeping/keeper.h"
#include "custody/talking/rosters.h"
#include "quorum/ballot.h"
#include "quorum/catch_up.h"

namespace tallyrun::custody {

class Succession {
 public:
  // For the entries that the voters make by themselves. Both judge under the roster in force.
  struct Decider {
    std::function<std::optional<Bytes>()> propose = [] { return std::nullopt; };
    // Whether this voter would prevote for it now. A quorum has said so of each that is committed.
    std::function<bool(ByteView, bool is_backed)> is_valid = [](ByteView, bool) { return false; };
    // The same of a successor that the governors have signed.
    std::function<bool(const ledger::Roster&)> allows = [](const ledger::Roster&) { return true; };
    // It is told of each successor that a voter has moved, again and again, before it is asked.
    std::function<void(const ledger::Roster&, bool is_locked, Instant)> on_moved = [](auto&&...) {};
  };

  Succession(const Context& context, Outbox& outbox, Kept<&Memory::ballot> memory, Downloads& downloads,
             Rosters& rosters, quorum::Voting& voting, const quorum::CatchUp& catch_up)
      : context_{context},
        outbox_{outbox},
        memory_{memory},
        downloads_{downloads},
        rosters_{rosters},
        voting_{voting},
        catch_up_{catch_up} {}

  void decide_with(Decider decider) { decider_ = std::move(decider); }

  // Whether the catching up may count that answer. If not, it will ask again.
  [[nodiscard]] bool covers(MemberId voter, const quorum::Answer& answer, Instant now);
  void on_word(MemberId peer, const quorum::BallotWord& word, Instant now);
  void on_fragment_request(MemberId peer, const FragmentRequest& request);
  void on_fetched(MemberId peer, ByteView document, Instant now);
  // The memory or the roster is stored, or there may be something to propose.
  void wake() { due_ = kLongAgo; }

  void poll(Instant now);
  Instant next_deadline() const { return is_open() ? due_ : kNever; }

 private:
  // The disk must have an entry before the votes that led to it may be forgotten.
  bool is_open() const { return ballot_ && roster_ == context_.roster; }
  bool may_vote() const;
  quorum::Standing standing() const;  // the best of any stream
  quorum::Ballot::Host host() const;
  bool approves(const quorum::Motion& motion, bool is_backed) const;
  void tell_decider(const quorum::Motion& motion, Instant now) const;
  const ledger::Roster* roster_in(const quorum::Motion& motion) const;  // null if it does not parse
  bool is_upgrading() const;
  void open();
  ledger::Roster enact(const quorum::Motion& motion, const ledger::Endorsement& commit) const;
  bool follows_only_other_voter() const;
  void propose(bool is_current);
  bool is_sound(const quorum::Motion& motion) const;
  void fetch(bool is_current, Instant now);
  void speak(quorum::BallotWord word, Instant now);

  const Context& context_;
  Outbox& outbox_;
  Kept<&Memory::ballot> memory_;
  Downloads& downloads_;
  Rosters& rosters_;
  quorum::Voting& voting_;
  const quorum::CatchUp& catch_up_;
  Decider decider_;
  Rosters::Shared roster_;  // after which the ballot's entry comes
  std::optional<quorum::Ballot> ballot_;
  mutable std::optional<std::pair<ledger::Digest, Rosters::Shared>> parsed_;  // the last motion's
  std::map<MemberId, std::pair<Instant, quorum::BallotProgress>> asked_;  // when, and how far this node was
  quorum::BallotWord said_;
  Instant due_ = kLongAgo, said_at_ = kLongAgo;
};

}  // namespace tallyrun::custody
