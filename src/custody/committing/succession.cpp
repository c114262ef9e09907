#include "custody/committing/succession.h"

#include "base/struct_codec.h"
#include "ledger/roster_codec.h"

namespace tallyrun::custody {

using quorum::Motion;
using quorum::Standing;

// Each answer has had to pass `covers`. It need hold no stream, since a roster may be what gives up their
// gaps. A voter that an earlier release took past this entry cannot answer, but has had no part in its vote.
bool Succession::may_vote() const {
  return catch_up_.may_speak() &&
         (catch_up_.has_heard_enough_with(rosters_.ahead_unvoted()) || standing() == Standing::kCurrent);
}

Standing Succession::standing() const {
  Standing best = Standing::kBehind;
  for (std::size_t index = 0; index < context_.id_limit && best != Standing::kCurrent; ++index)
    best = std::max(best, catch_up_.standing(member_at(index)));
  return best;
}

bool Succession::covers(MemberId voter, const quorum::Answer& answer, Instant now) {
  rosters_.on_heard_of(answer.ballot.position, voter, now);
  if (standing() >= Standing::kIntact) return true;
  if (!is_open()) return false;
  const bool has_caught_up = ballot_->catch_up(answer.ballot);
  if (memory_.latest() != ballot_->state()) memory_.change(now) = ballot_->state();
  return has_caught_up;
}

quorum::Ballot::Host Succession::host() const {
  return {.sign = catch_up_.host().sign,
          .verify = catch_up_.host().verify,
          .stands =
              [this](MemberId voter, const quorum::BallotWord& word) {
                return voting_.stands(voter, word.epoch, word.last_start);
              },
          .approves = std::bind_front(&Succession::approves, this)};
}

bool Succession::approves(const Motion& motion, bool is_backed) const {
  if (!motion.is_roster) return decider_.is_valid(motion.text, is_backed);
  if (const ledger::Roster* own = rosters_.proposal();
      own != nullptr && own->replaces.contains(motion.digest))
    return false;
  const ledger::Roster* const next = roster_in(motion);
  return next == nullptr || decider_.allows(*next);
}

void Succession::tell_decider(const Motion& motion, Instant now) const {
  if (!motion.is_roster) return;
  if (const ledger::Roster* next = roster_in(motion)) decider_.on_moved(*next, motion.lock.has_value(), now);
}

// Each poll asks, and parsing checks a roster whole, with all its producers.
const ledger::Roster* Succession::roster_in(const Motion& motion) const {
  if (!parsed_ || parsed_->first != motion.digest)
    parsed_ = {motion.digest, ledger::parse_roster(motion.text, roster_).value_or(nullptr)};
  return parsed_->second.get();
}

bool Succession::is_upgrading() const {
  const auto has_committed = [&](const ledger::Member* it) { return voting_.committed(it->id).height > 0; };
  return memory_.keeper().latest().upgrade.roster_version > 0 &&
         std::ranges::none_of(context_.roster->everybody(), has_committed);
}

// A quorum has judged it, so it stands even if this node would take it no longer.
ledger::Roster Succession::enact(const Motion& motion, const ledger::Endorsement& commit) const {
  if (!motion.is_roster) {
    ledger::Roster next = *roster_;
    next.decisions.push_back({motion.text, commit});
    return next;
  }
  absl::StatusOr<Rosters::Shared> parsed = ledger::parse_roster(motion.text, roster_);
  if (!parsed.ok()) parsed = ledger::parse_roster(motion.text, Rosters::without_votes(*roster_));
  ledger::Roster next = *parsed.value();
  next.parent.roster = roster_;
  next.commit = commit;
  return next;
}

void Succession::open() {
  roster_ = context_.roster;
  parsed_.reset();
  wake();
  const ledger::LogPosition position = rosters_.position();
  if (ballot_ && ballot_->state().position == position) return;
  ballot_.reset();
  asked_.clear();
  if (memory_.latest().position < position) memory_.change(kNever) = {position, 1};
  // Otherwise the record of the rosters is lost, and peers will supply them.
  if (memory_.latest().position == position)
    ballot_.emplace(context_.self, slot_after(*roster_), voting_.configuration(), memory_.latest(), host());
}

// That one will never vote on this entry, and nothing commits without it.
bool Succession::follows_only_other_voter() const {
  return context_.other_voters.size() == 1 && context_.is_voter(context_.self) && !roster_->commit &&
         rosters_.ahead_unvoted().contains(context_.other_voters.front()) && rosters_.proposal() != nullptr &&
         ballot_->state().lock() == 0;
}

void Succession::poll(Instant now) {
  if (roster_ != context_.roster && rosters_.stored_position() == rosters_.position()) open();
  if (now < next_deadline()) return;
  rosters_.set_upgrading(is_upgrading());
  if (follows_only_other_voter()) return rosters_.put_in_force(ledger::share(*rosters_.proposal()), now);
  const Periods& periods = context_.periods;
  const bool is_current = may_vote();
  propose(is_current);
  if (const std::optional<Motion>& held = ballot_->state().motion) tell_decider(*held, now);
  const quorum::Ballot::Conditions conditions{is_current, memory_.stored() == ballot_->state(),
                                              periods.exchange(), periods.lease()};
  // A word without its votes would take back those of the last. But a node whose disk fails must still
  // propose.
  if (ballot_->is_underway() && (conditions.is_stored || memory_.keeper().is_failing()))
    speak(ballot_->word(conditions), now);
  if (std::optional<ledger::Endorsement> commit = ballot_->poll(conditions, now))
    return rosters_.put_in_force(ledger::share(enact(*ballot_->state().motion, *commit)), now);
  if (memory_.latest() != ballot_->state()) memory_.change(now) = ballot_->state();
  fetch(is_current, now);
  due_ = now + (ballot_->state().motion ? periods.hurried() : periods.heartbeat);
}

void Succession::propose(bool is_current) {
  const std::optional<Motion>& held = ballot_->state().motion;
  if (held && (held->is_roster || held->lock)) return;
  if (const ledger::Roster* next = rosters_.proposal();
      next && rosters_.check_readiness(*next).ok() && decider_.allows(*next)) {
    ballot_->take(context_.self, {next->digest(), true, encode_step(*next)}, is_current);
  } else if (!held && is_current && context_.is_voter(context_.self)) {
    if (const std::optional<Bytes> text = decider_.propose())
      ballot_->take(context_.self, {ledger::digest_of_decision(context_.network, *text), false, *text},
                    is_current);
  }
}

void Succession::speak(quorum::BallotWord word, Instant now) {
  word.epoch = catch_up_.epoch();
  word.last_start = voting_.last_start();
  const Duration pause = word.motion ? context_.periods.heartbeat : context_.periods.background();
  if (std::exchange(said_, word) == word && now - said_at_ < pause) return;
  said_at_ = now;
  for (const MemberId voter : voting_.configuration().voters) {
    if (voter == context_.self) continue;
    if (word.prevote || word.precommit) voting_.share_starts(voter);
    outbox_.send(voter, word);
  }
}

void Succession::on_word(MemberId peer, const quorum::BallotWord& word, Instant now) {
  rosters_.on_heard_of(word.position, peer, now);
  if (word.position < rosters_.position()) rosters_.tell(peer, now);
  if (!is_open()) return;
  ballot_->on_word(peer, word, now);
  wake();
}

void Succession::fetch(bool is_current, Instant now) {
  const quorum::BallotProgress progress = ballot_->state().progress();
  for (const MemberId peer : ballot_->sources(is_current)) {
    auto& [at, then] = asked_[peer];
    if (then == progress && now - at < context_.periods.exchange()) continue;
    if (downloads_.fetch({Subject::Kind::kMotion}, peer, Rosters::kBytesMax, now))
      asked_[peer] = {now, progress};
  }
}

void Succession::on_fragment_request(MemberId peer, const FragmentRequest& request) {
  if (const std::optional<Motion>& motion = memory_.latest().motion)
    downloads_.serve(peer, request, ledger::mark_of(motion->digest) + motion->summary().lock,
                     encode_struct(*motion));
}

bool Succession::is_sound(const Motion& motion) const {
  if (motion.lock && (motion.lock->decisions != rosters_.position().decisions ||
                      !endorses(*roster_, *motion.lock, ledger::Phase::kPrevote, motion.digest)))
    return false;
  if (!motion.is_roster) return motion.digest == ledger::digest_of_decision(context_.network, motion.text);
  const Rosters::Shared next = rosters_.parse_offer(motion.text).value_or(nullptr);
  return next && next->parent.digest == roster_->digest() && next->digest() == motion.digest &&
         encode_step(*next) == motion.text;
}

// One that is not sound may be for another entry.
void Succession::on_fetched(MemberId peer, ByteView document, Instant now) {
  std::optional<Motion> motion = parse_struct<Motion>(document);
  if (!is_open() || !motion || !is_sound(*motion)) return;
  tell_decider(*motion, now);
  if (ballot_->take(peer, *std::move(motion), may_vote())) wake();
}

}  // namespace tallyrun::custody
