#include "quorum/ballot.h"

#include "quorum/counting.h"

namespace tallyrun::quorum {

using ledger::Phase;

namespace {

auto& vote_in(auto& word, Phase phase) { return phase == Phase::kPrevote ? word.prevote : word.precommit; }

bool are_about_the_same(const BallotWord& one, const BallotWord& other) {
  return one.round == other.round && one.motion && other.motion && one.motion->digest == other.motion->digest;
}

}  // namespace

Ballot::Ballot(MemberId self, const ledger::Slot& slot, const JointConfiguration& configuration,
               BallotState state, Host host)
    : self_{self},
      slot_{slot},
      configuration_{configuration},
      host_{std::move(host)},
      state_{std::move(state)} {
  state_.round = std::max<Round>(state_.round, 1);
}

MemberId Ballot::leader() const {
  const std::vector<Seat>& seats = configuration_.sets.back().seats;
  return configuration_
      .voters[seats[(state_.position.version + slot_.decisions + state_.round) % seats.size()]];
}

BallotWord Ballot::word(const Conditions& conditions) {
  BallotWord word{state_.position, state_.round};
  if (state_.motion) word.motion = state_.motion->summary();
  BallotWord& last = heard_[self_].word;
  const auto vote = [&](Phase phase) {
    vote_in(word, phase) = are_about_the_same(word, last) && vote_in(last, phase)
                               ? vote_in(last, phase)
                               : host_.sign(statement(slot_, phase, word.round, word.motion->digest));
  };
  if (word.motion && conditions.is_current && conditions.is_stored && configuration_.seat_of(self_)) {
    if (state_.prevote == word.motion->digest) vote(Phase::kPrevote);
    if (state_.lock() == state_.round) vote(Phase::kPrecommit);
  }
  return last = word;
}

void Ballot::on_word(MemberId peer, BallotWord word, Instant now) {
  if (word.position != state_.position) return;
  const BallotWord& last = heard_[peer].word;
  for (const Phase phase : {Phase::kPrevote, Phase::kPrecommit}) {
    std::optional<ledger::Signature>& vote = vote_in(word, phase);
    if (!vote || (are_about_the_same(word, last) && vote == vote_in(last, phase))) continue;
    if (!word.motion || !configuration_.seat_of(peer) ||
        !host_.verify(peer, statement(slot_, phase, word.round, word.motion->digest), *vote))
      vote.reset();
  }
  heard_[peer] = {word, now};
}

const BallotWord* Ballot::word_of(MemberId voter) const {
  const auto found = heard_.find(voter);
  return found != heard_.end() && found->second.word.round == state_.round ? &found->second.word : nullptr;
}

bool Ballot::has_prevoted_for(MemberId voter, const ledger::Digest& motion) const {
  const BallotWord* word = word_of(voter);
  return word != nullptr && word->prevote && word->motion->digest == motion;
}

bool Ballot::may_prevote_for(const Motion& motion) const {
  const auto has_prevoted = [&](Seat seat) {
    return has_prevoted_for(configuration_.voters[seat], motion.digest);
  };
  const auto backs = [&](const VoterSet& set) { return set.count(has_prevoted) >= set.blocking; };
  return motion.lock || host_.approves(motion, std::ranges::all_of(configuration_.sets, backs));
}

// A liar could hide a lock in each round, and show it to some voters in the next. So one of a past round
// comes by way of the leader.
bool Ballot::wants(MemberId source, const Motion::Summary& motion, bool is_current) const {
  if (!state_.motion) return true;
  if (motion.lock > state_.lock())
    return motion.lock >= state_.round || !is_current || source == leader() ||
           (leader() == self_ && !state_.prevote);
  if (state_.lock() > 0 || motion.digest == state_.motion->digest) return false;
  if (motion.is_roster != state_.motion->is_roster) return motion.is_roster;
  return state_.round > 1 && source == leader() && has_prevoted_for(source, motion.digest);
}

std::vector<MemberId> Ballot::sources(bool is_current) const {
  std::vector<MemberId> peers;
  for (const auto& [peer, heard] : heard_) {
    if (peer != self_ && heard.word.motion && wants(peer, *heard.word.motion, is_current))
      peers.push_back(peer);
  }
  return peers;
}

bool Ballot::take(MemberId source, Motion motion, bool is_current) {
  if (!wants(source, motion.summary(), is_current) || !may_prevote_for(motion)) return false;
  state_.motion = std::move(motion);
  enter(state_.lock());
  return true;
}

bool Ballot::catch_up(const BallotProgress& progress) {
  if (progress.position != state_.position) return progress.position < state_.position;
  if (!configuration_.seat_of(self_)) return true;
  if (progress.prevoted == state_.round && !state_.prevote) state_.prevote.emplace();
  return state_.progress().prevoted >= progress.prevoted && state_.lock() >= progress.lock;
}

std::optional<ledger::Endorsement> Ballot::poll(const Conditions& conditions, Instant now) {
  std::erase_if(heard_,
                [&](const auto& it) { return it.first != self_ && now - it.second.at > conditions.lease; });
  // It would keep every other motion out. A prevote for it still binds this round.
  if (state_.motion && state_.motion->is_roster && !may_prevote_for(*state_.motion)) state_.motion.reset();
  if (!configuration_.seat_of(self_)) return std::nullopt;
  word(conditions);
  if (state_.motion) {
    if (std::optional<ledger::Endorsement> commit = count(Phase::kPrecommit)) return commit;
    if (std::optional<ledger::Endorsement> lock = count(Phase::kPrevote);
        lock && state_.lock() < state_.round)
      state_.motion->lock = std::move(lock);
  }
  follow_rounds(conditions, now);
  if (conditions.is_current) prevote(conditions, now);
  return std::nullopt;
}

// During a handover it takes a quorum of each set. Only the newest's signatures can be shown to others.
std::optional<ledger::Endorsement> Ballot::count(Phase phase) const {
  ledger::Endorsement endorsement{phase, slot_.decisions, state_.round};
  for (const VoterSet& set : configuration_.sets) {
    endorsement.signatures.clear();
    for (const Seat seat : set.seats) {
      const MemberId voter = configuration_.voters[seat];
      const BallotWord* word = word_of(voter);
      if (endorsement.signatures.size() < set.quorum && word != nullptr && vote_in(*word, phase) &&
          word->motion->digest == state_.motion->digest && (voter == self_ || host_.stands(voter, *word)))
        endorsement.signatures[voter] = *vote_in(*word, phase);
    }
    if (endorsement.signatures.size() < set.quorum) return std::nullopt;
  }
  return endorsement;
}

Round Ballot::round_reached_by(std::size_t count, const VoterSet& set) const {
  std::vector<Round> rounds;
  for (const Seat seat : set.seats) {
    const auto found = heard_.find(configuration_.voters[seat]);
    if (found != heard_.end())
      rounds.push_back(found->first == self_ ? state_.round : found->second.word.round);
  }
  return reached_by(count, std::move(rounds));
}

// A decision is proposed afresh in each round, since the voters may approve of another by then.
void Ballot::enter(Round round) {
  if (round <= state_.round) return;
  state_.round = round;
  state_.prevote.reset();
  began_at_.reset();
  if (state_.motion && !state_.motion->is_roster && !state_.motion->lock) state_.motion.reset();
}

// It joins a round that an honest voter has reached, and leaves only one that a quorum has.
void Ballot::follow_rounds(const Conditions& conditions, Instant now) {
  const VoterSet& voters = configuration_.sets.back();
  enter(round_reached_by(hostile_max(voters.seats.size()) + 1, voters));
  const bool has_business = state_.motion || round_reached_by(1, voters) > state_.round;
  if (!began_at_ && has_business && round_reached_by(voters.quorum, voters) >= state_.round) began_at_ = now;
  const auto exchanges = static_cast<int>(std::min<Round>(state_.round + 1, INT16_MAX));
  const bool lacks_leader = state_.round > 1 && !heard_.contains(leader());
  const Duration length = lacks_leader ? conditions.exchange / 2
                                       : std::min(exchanges * conditions.exchange, 2 * conditions.lease);
  if (began_at_ && now - *began_at_ >= length) enter(state_.round + 1);
}

// The leader first takes the time to fetch the latest lock.
void Ballot::prevote(const Conditions& conditions, Instant now) {
  if (state_.prevote || !state_.motion) return;
  const bool is_chosen =
      state_.round == 1 || (leader() == self_ ? began_at_ && now - *began_at_ >= conditions.exchange
                                              : has_prevoted_for(leader(), state_.motion->digest));
  if (is_chosen && may_prevote_for(*state_.motion)) state_.prevote = state_.motion->digest;
}

}  // namespace tallyrun::quorum
