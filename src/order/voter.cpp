#include "order/voter.h"

namespace tallyrun::order {
namespace {

// In round trips. A commit takes under two, and a batch needs two more commits and an echo to be ordered.
constexpr int kSilenceMax = 3, kBacklogAgeMax = 10;
// Of a voter's echoes, in round trips or heartbeats. A dead proposer is thus missed before its turn is.
constexpr int kEchoSilenceMax = 2;
// A returning member's blocks get so many round trips, and up to twice as many, to reach everybody.
constexpr int kSpreading = 5;
// Among near members, syncs and timers count for more than distance.
constexpr Duration kRoundTripMin = 250ms;
constexpr int kFailuresMax = 8;
// So long a term must go well to halve the timeouts again.
constexpr Duration kProbation = 10s;
// A request for a cut commits sooner than that, and is then part of the backlog.
constexpr Duration kBetweenRequests = 2s;
// Proposals do not pile up while nothing commits.
constexpr std::uint32_t kSlotsAheadMax = 64;

bool has(const auto& members, MemberId member) { return std::ranges::find(members, member) != members.end(); }

// All that is committed, but for the empty blocks of voters that take no part in this term. Their streams may
// have forked unnoticed.
Heights heights_to_name(const Rule& rule, const Term& term, const Heights& committed) {
  const Heights& ordered = rule.cut_of(rule.last_decided());
  if (rule.is_cut_due()) return committed;
  Heights named = ordered;
  for (std::size_t index = committed.size(); index-- > 0;) {
    const MemberId origin = member_at(index);
    if (rule.stance_of(origin).entered < term && has(rule.configurations().back().voters, origin)) {
      Heights with_it = ordered;
      with_it.raise(origin, committed.of(origin));
      if (!rule.is_worth_a_cut(ordered, with_it)) continue;
    }
    named.raise(origin, committed.of(origin));
  }
  return named;
}

}  // namespace

Voter::Ready Voter::poll(const Sight& sight, Instant now) {
  if (rule_.last_decided().term.generation >= rule_.configurations().size()) return {};
  word_ = std::max(word_, rule_.stance_of(self_).word());
  proposed_ = std::max(proposed_, rule_.stance_of(self_).proposed);
  const Word said = word_;
  const Slot echoed = valid_;

  observe(sight, now);
  listen(sight, now);
  follow_terms(sight, now);
  accept();

  Ready ready;
  if (valid_ != echoed) ready.echo = valid_;
  if (word_ != said) ready.entry.word = word_;
  ready.entry.proposal = valid_.term < word_.term ? open(sight) : std::nullopt;
  if (!ready.entry.proposal) ready.entry.proposal = propose(sight, now);
  if (ready.entry.proposal) proposed_ = ready.entry.proposal->slot;
  ready.entry.asks_for_cut = asks_for_cut(now);
  ready.is_urgent = ready.entry.proposal || word_.term != said.term;
  return ready;
}

bool Voter::votes_in(Generation generation) const {
  return generation <= this->generation() &&
         std::ranges::binary_search(rule_.configurations()[generation].voters, self_);
}

Term Voter::entered_by(std::size_t count, Generation generation) const {
  return rule_.reached_by(count, generation, [&](MemberId voter) { return rule_.stance_of(voter).entered; });
}

// Whether the last term that has opened can still decide, as far as this node knows.
bool Voter::is_in_session() const {
  const Generation its = valid_.term.generation;
  return its == generation() && rule_.proposer_of({valid_.term, valid_.index + 1}) &&
         entered_by(rule_.blocking_in(its), its) <= valid_.term;
}

// A reader waits for every block that a slot names. So this leaves out what some may get late, or never: the
// latest blocks of a voter that is far behind, which has few paths yet and full links, and the unshared
// streams.
Heights Voter::spread_part(const Heights& heights, const Sight& sight) const {
  Heights part = rule_.cut_of(rule_.last_decided());
  for (std::size_t index = heights.size(); index-- > 0;) {
    const MemberId origin = member_at(index);
    const bool lags = std::ranges::binary_search(echoing_, origin) && echo_of(origin).slot < earlier_.decided;
    if (!has(sight.unshared, origin))
      part.raise(origin,
                 lags ? std::min(heights.of(origin), earlier_.committed.of(origin)) : heights.of(origin));
  }
  return part;
}

void Voter::observe(const Sight& sight, Instant now) {
  if (const Slot valid = rule_.last_valid(); valid != valid_) {
    // A node that comes late takes the pace from the slots that it finds.
    opened_at_ = std::min(valid.term == valid_.term ? opened_at_ : kNever, now - valid.index * kSlotSpan);
    valid_at_ = now;
    valid_ = valid;
  }
  const Term begun = entered_by(rule_.configurations().back().quorum, generation());
  if (std::exchange(begun_, begun) != begun) begun_at_ = now;

  if (now - later_.at >= kSpreading * std::max(sight.round_trip_max, kRoundTripMin))
    earlier_ = std::exchange(later_, {now, rule_.committed(), rule_.last_decided()});

  const Heights& ordered = rule_.cut_of(rule_.last_decided());
  if (backlog_) {
    backlog_->heights = spread_part(backlog_->heights, sight);
    if (!rule_.is_worth_a_cut(ordered, backlog_->heights)) backlog_.reset();
  }
  if (!backlog_) {
    Heights committed = spread_part(rule_.committed(), sight);
    if (rule_.is_worth_a_cut(ordered, committed)) backlog_ = {std::move(committed), now};
  }
  if (backlog_) busy_at_ = now;

  if (rule_.last_decided().term == word_.term && now - std::max(begun_at_, forgiven_at_) > kProbation) {
    failures_ = std::max(failures_ - 1, 0);
    forgiven_at_ = now;
  }
}

Voter::Echo Voter::echo_of(MemberId voter) const {
  const auto found = echoes_.find(voter);
  return found != echoes_.end() ? found->second : Echo{};
}

Duration Voter::round_trip(const Sight& sight) const {
  return std::max(sight.round_trip_max, kRoundTripMin) * (1 << failures_);
}

void Voter::listen(const Sight& sight, Instant now) {
  echoes_[self_] = {valid_, now};
  const quorum::Configuration& configuration = rule_.configurations().back();
  const Duration patience = kEchoSilenceMax * std::max(round_trip(sight), sight.heartbeat);
  echoing_ = configuration.voters;
  std::erase_if(echoing_, [&](MemberId voter) { return now - echo_of(voter).at > patience; });

  const bool was_stopped = now - std::exchange(listened_at_, now) > round_trip(sight);
  if (sight.heard.size() < configuration.quorum) deaf_at_ = now;
  if (echoing_.size() < configuration.quorum || was_stopped) unsure_at_ = now;
  trusts_echoes_ = now - unsure_at_ > round_trip(sight);
}

// Whether a quorum finds more slots valid. Then the term goes on, and this node will come to see that.
bool Voter::is_behind() const {
  const auto is_ahead = [&](MemberId voter) { return echo_of(voter).slot > valid_; };
  return std::cmp_greater_equal(std::ranges::count_if(echoing_, is_ahead),
                                rule_.configurations().back().quorum);
}

bool Voter::is_missed(MemberId voter, const Sight& sight) const {
  return (sight.heard.size() >= rule_.configurations().back().quorum && !has(sight.heard, voter)) ||
         (trusts_echoes_ && !std::ranges::binary_search(echoing_, voter));
}

// One that has come back is heard long before it has fetched what it would have to name.
bool Voter::keeps_up(MemberId voter, const Sight& sight) const {
  return has(sight.heard, voter) && !is_missed(voter, sight) &&
         (!trusts_echoes_ || echo_of(voter).slot >= rule_.last_decided());
}

// A term has decided something before it is left for this, so no silence can keep all terms from deciding.
std::optional<MemberId> Voter::missed_proposer(const Sight& sight) const {
  if (!backlog_ || rule_.last_decided().term != word_.term || valid_.term != word_.term) return std::nullopt;
  for (const MemberId proposer : rule_.rota_of(valid_.term)) {
    if (is_missed(proposer, sight)) return proposer;
  }
  return std::nullopt;
}

// It waits for a term only once a quorum has entered that, so no voter runs ahead of the others.
bool Voter::has_failed(const Sight& sight, Instant now) const {
  if (!backlog_ || begun_ < word_.term || is_behind()) return false;
  const Instant since = std::max({backlog_->since, begun_at_, deaf_at_});
  const Instant heard_at = valid_.term == word_.term ? std::max(since, valid_at_) : since;
  return now - heard_at > kSilenceMax * round_trip(sight) || now - since > kBacklogAgeMax * round_trip(sight);
}

// Members that die together are still heard when their term times out, so the next may be one of theirs.
bool Voter::has_lost_opener(const Sight& sight) const {
  return backlog_ && begun_ == word_.term && valid_.term < word_.term &&
         is_missed(opener_of(word_.term, rule_.configurations().back()), sight);
}

Term Voter::next_term(const Sight& sight) const {
  const quorum::Configuration& configuration = rule_.configurations().back();
  const Term first{generation(), word_.term.generation == generation() ? word_.term.number + 1 : 1};
  // At a founding each hears only itself. Those that took their own terms would stay ahead of the one that
  // opens.
  if (sight.heard.size() < configuration.quorum) return first;
  for (Term term = first; term.number < first.number + configuration.voters.size(); ++term.number) {
    const MemberId opener = opener_of(term, configuration);
    // Voters that blame each other would pass each other's terms for ever.
    const bool is_shunned = failures_ < 2 && has(stallers_, opener);
    const bool takes_part = word_.term.generation < generation() || opener == self_ ||
                            rule_.stance_of(opener).entered >= std::min(word_.term, begun_);
    if (keeps_up(opener, sight) && !is_shunned && takes_part) return term;
  }
  return first;
}

void Voter::follow_terms(const Sight& sight, Instant now) {
  bool is_needed = false;
  for (Generation it = rule_.last_decided().term.generation; it <= generation(); ++it)
    is_needed |= votes_in(it);
  if (!is_needed) return;

  // One of so many is honest.
  const Term joined = std::max(valid_.term, entered_by(rule_.blocking_in(generation()), generation()));
  if (joined > word_.term) word_ = {joined};

  const bool is_open = valid_.term == word_.term;
  const bool is_spent = is_open && !rule_.proposer_of({valid_.term, valid_.index + 1}) &&
                        (rule_.last_decided() == valid_ || !backlog_);
  const bool is_idle = is_open && now - std::max(busy_at_, opened_at_) > kIdleSpan;
  if (word_.term.generation < generation() || is_spent || is_idle || has_lost_opener(sight)) {
    word_ = {next_term(sight)};
  } else if (const std::optional<MemberId> missed = missed_proposer(sight);
             missed || has_failed(sight, now)) {
    if (const auto staller = is_open && !missed ? rule_.proposer_of({valid_.term, valid_.index + 1}) : missed)
      stallers_.push_back(*staller);
    if (stallers_.size() >= rule_.blocking_in(generation())) stallers_.pop_front();
    // Members that restart in turn are no reason to wait longer.
    if (!missed) failures_ = std::min(failures_ + 1, kFailuresMax);
    word_ = {next_term(sight)};
  }
}

void Voter::accept() {
  const Term& term = word_.term;
  if (term != valid_.term || !votes_in(term.generation)) return;
  const auto slots_echoed = [&](MemberId voter) {
    const Slot echoed = echo_of(voter).slot;
    return echoed.term == term ? echoed.index + 1 : 0;
  };
  const std::size_t quorum = rule_.configurations()[term.generation].quorum;
  const std::uint32_t slots =
      std::min(valid_.index + 1, rule_.reached_by(quorum, term.generation, slots_echoed));
  if (slots <= word_.slots || !rule_.is_valid({term, slots - 1})) return;
  const Slot said = word_.slots > 0 ? Slot{term, word_.slots - 1} : Slot{};
  const Slot known = std::max(said, rule_.last_decided());
  const bool is_last = slots == kSlotsMax;
  if (is_last || rule_.is_worth_a_cut(rule_.cut_of(known), rule_.cut_of({term, slots - 1})))
    word_.slots = slots;
}

bool Voter::asks_for_cut(Instant now) {
  if (backlog_ || now - asked_at_ < kBetweenRequests || !votes_in(generation()) || !rule_.is_cut_due())
    return false;
  asked_at_ = now;
  return true;
}

// It takes the lowest parent that will do, since a liar may have accepted what only this node finds valid.
std::optional<Proposal> Voter::open(const Sight& sight) const {
  const Term& term = word_.term;
  if (!backlog_ || term.generation != generation() || proposed_ >= Slot{term} ||
      opener_of(term, rule_.configurations().back()) != self_)
    return std::nullopt;
  std::set<Slot> parents{rule_.last_decided()};
  for (std::size_t index = 0; index < rule_.committed().size(); ++index)
    parents.insert(rule_.stance_of(member_at(index)).accepted);
  Proposal opening{.slot = {term}, .rota = choose_rota(sight)};
  for (const Slot& parent : parents) {
    if (!rule_.is_valid(parent)) continue;
    opening.parent = parent;
    opening.heights = heights_to_name(rule_, term, spread_part(rule_.committed(), sight));
    opening.heights.raise(rule_.cut_of(parent));
    if (rule_.allows(opening)) return opening;
  }
  return std::nullopt;
}

std::vector<MemberId> Voter::choose_rota(const Sight& sight) const {
  const quorum::Configuration& configuration = rule_.configurations().back();
  std::vector<MemberId> rota = configuration.voters;
  std::ranges::stable_sort(rota, {}, [&](MemberId voter) {
    const auto place = std::ranges::find(sight.heard, voter);
    return std::tuple{place == sight.heard.end(), !keeps_up(voter, sight), has(stallers_, voter),
                      rule_.stance_of(voter).entered < word_.term, place};
  });
  rota.resize(configuration.weak_quorum());
  return rota;
}

// A voter that has left the term still takes its turns, so that its timeout alone stalls nobody. One that is
// late proposes only for its last turn, which passes the others.
std::optional<Proposal> Voter::propose(const Sight& sight, Instant now) const {
  if (!is_in_session()) return std::nullopt;
  const auto due =
      std::min<std::int64_t>({(now - opened_at_) / kSlotSpan, valid_.index + kSlotsAheadMax, kSlotsMax - 1});
  for (Slot slot{valid_.term, static_cast<std::uint32_t>(due)}; slot > std::max(valid_, proposed_);
       --slot.index) {
    if (rule_.proposer_of(slot) == self_)
      return Proposal{.slot = slot,
                      .heights = heights_to_name(rule_, slot.term, spread_part(rule_.committed(), sight))};
  }
  return std::nullopt;
}

}  // namespace tallyrun::order
