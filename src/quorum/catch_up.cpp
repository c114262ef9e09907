#include "quorum/catch_up.h"

#include "quorum/counting.h"

namespace tallyrun::quorum {
namespace {

// The promises to a retired key lapse, so a member that has lost its disk may never learn of those epochs.
Epoch spent_by_retired_keys(const ledger::Roster& roster, MemberId member) {
  Epoch spent = 0;
  std::vector<ledger::RetiredKey> before;
  for (const ledger::Roster* step : roster.chain()) {
    const ledger::Member* entry = step->find(member);
    if (entry != nullptr && std::exchange(before, entry->retired_keys) != entry->retired_keys)
      spent = last_epoch_of(step->version - 1);
  }
  return spent;
}

}  // namespace

void CatchUp::follow(const ledger::Roster& roster) {
  network_ = roster.network;
  spent_ = std::max(spent_, spent_by_retired_keys(roster, self_));
  limit_ = last_epoch_of(roster.version);
  const bool had_other_address = has_other_address(self_);
  with_other_addresses_.clear();
  for (const ledger::Member& member : roster.members) {
    if (!member.other_addresses.empty()) with_other_addresses_.insert(member.id);
  }
  std::vector<MemberId> rekeyed;
  for (std::size_t index = 0; index < voting_.id_limit(); ++index) {
    const std::span<const ledger::PublicKey> keys = roster.keys_of(member_at(index));
    if (!std::ranges::equal(keys, std::exchange(keys_[member_at(index)], {keys.begin(), keys.end()})))
      rekeyed.push_back(member_at(index));
  }
  voting_.use_keys(network_, host_.verify, rekeyed);
  add_streams(index_of(roster.next_member_id()));
  handover_.follow(roster);
  reconfigure();
  for (std::size_t index = 0; index < streams_.size(); ++index)
    voting_.set_removed(member_at(index), roster.find(member_at(index)) == nullptr);
  const bool needs_era =
      has_other_address(self_) && !had_other_address && best_standing() < Standing::kIntact;
  if (prepare_.epoch == 0 || needs_era) prepare();
}

// Answers count only between nodes that know the same streams. So one that is current on any has heard a
// quorum that knew of no others, and nothing of those was committed by then.
void CatchUp::add_streams(std::size_t count) {
  const std::size_t before = streams_.size();
  const Standing best = best_standing();
  streams_.resize(count, {.is_handed_over = is_ready_});
  for (std::size_t index = before; index < count; ++index) set_standing(member_at(index), best);
  lag_.add_streams(before, count);
}

void CatchUp::reconfigure() {
  const JointConfiguration& next = handover_.configuration();
  // It has forgotten no vote, but has compared only heights.
  if (!own_seat() && next.seat_of(self_)) lower_standings(Standing::kIntact);
  if (next.digest != voting_.configuration().digest) {
    for (Stream& stream : streams_) stream.is_handed_over = false;
    is_ready_ = false;
    must_store();
  }
  for (const MemberId voter : voting_.configuration().voters) {
    if (!next.seat_of(voter)) lag_.forget(voter);
  }
  forget_answers();
  voting_.reconfigure(next, host_.secrets);
  begin_round();
}

// Others rely on what it says of a handover's end, so it stores that first.
void CatchUp::hear(MemberId voter, const Handover::Word& word) {
  if (!handover_.on_word(voter, word)) return;
  must_store();
  reconfigure();
}

bool CatchUp::takes_over() const {
  return handover_.is_underway() && own_seat() &&
         std::ranges::binary_search(voting_.configuration().sets.back().seats, *own_seat());
}

Standing CatchUp::best_standing() const {
  return streams_.empty() ? Standing::kBehind : std::ranges::max(streams_, {}, &Stream::standing).standing;
}

Tally::Doubt CatchUp::doubt_about(MemberId voter, Standing standing) const {
  if (has_other_address(voter)) return Tally::Doubt::kSpare;
  return standing == Standing::kBehind ? Tally::Doubt::kLost : Tally::Doubt::kNone;
}

void CatchUp::start(const HardState& stored, Standing most, Epoch spent) {
  changes_ = stored_ = stored.version;
  handover_.recall_settled(stored.settled);
  reconfigure();
  for (const Prepare& promised : stored.promised) voting_.adopt(promised);
  // It has lost a roster under which it may have answered.
  if (stored.version > 0 && !handover_.has_had(stored.configuration)) most = Standing::kBehind;
  const Standing best = stored.standings.empty() ? Standing::kCurrent : std::ranges::max(stored.standings);
  for (std::size_t index = 0; index < streams_.size(); ++index)
    set_standing(member_at(index),
                 std::min(most, index < stored.standings.size() ? stored.standings[index] : best));
  for (const auto& [origin, tails] : stored.leeway) {
    if (index_of(origin) < streams_.size() && standing(origin) > Standing::kBehind)
      voting_.leeway().recall(origin, tails);
  }
  voting_.adopt(stored.own);
  trusts_disk_ = std::min(most, best) >= Standing::kIntact;
  // A first start that has met nobody goes on, as when a founder is restarted before the others have come.
  const bool goes_on = stored.own.epoch == kFirstEpoch && best == Standing::kUnproven &&
                       most >= Standing::kIntact && stored.promised.size() <= 1 && own_seat();
  spent_ = std::max({spent_, spent, stored.own.epoch, most == Standing::kBehind ? kFirstEpoch : 0});
  prepare_ = stored.own;
  prepare();
  if (!goes_on) return;
  prepare_ = stored.own;
  begin_round();
}

void CatchUp::distrust_disk() {
  if (trusts_disk_ || epoch() == kFirstEpoch) return start_over();
  for (std::size_t index = 0; index < streams_.size(); ++index) {
    if (streams_[index].standing == Standing::kUnproven) set_standing(member_at(index), Standing::kBehind);
  }
}

void CatchUp::forget_votes(MemberId origin) {
  set_standing(origin, Standing::kBehind);
  prepare();
}

void CatchUp::fall_behind() {
  if (best_standing() > Standing::kBehind) start_over();
}

void CatchUp::recheck() {
  if (best_standing() < Standing::kCurrent) return;
  lower_standings(Standing::kIntact);
  begin_round();
}

void CatchUp::outbid(Epoch spent) {
  spent_ = std::max(spent_, spent);
  if (epoch() > 0 && epoch() <= spent) prepare();
}

void CatchUp::start_over() {
  trusts_disk_ = false;
  spent_ = std::max(spent_, kFirstEpoch);
  lower_standings(Standing::kBehind);
  prepare();
}

void CatchUp::keep_only(const Rank& last) {
  if (last < prepare_.kept) prepare(last);
}

// An old disk may well end in orphans.
Rank CatchUp::log_to_keep() const {
  return standing(self_) > Standing::kBehind ? voting_.synced(self_).rank() : Rank{};
}

// A mark cannot tell whether its member has since run on another disk, but the voters can. A disk that is not
// intact begins a new era, and one that leaves its era is intact no more. So however often a replaced disk
// starts, it never outbids its successor. A current one may follow the retirement of a key into a later era.
Epoch CatchUp::claim_epoch() {
  const Epoch next = std::max(spent_, voting_.promises().of(self_).epoch) + 1;
  if (!has_other_address(self_) || next == kFirstEpoch || best_standing() == Standing::kCurrent) return next;
  if (best_standing() == Standing::kIntact && era_of(next) == era_of(prepare_.epoch)) return next;
  trusts_disk_ = false;
  lower_standings(Standing::kUnproven);
  return (era_of(next) + 1) * kEra;
}

void CatchUp::prepare(const Rank& kept) {
  const Epoch epoch = claim_epoch();
  lower_standings(Standing::kIntact);
  prepare_ = {.member = self_, .epoch = epoch, .nonce = random_.next(), .kept = kept};
  const std::optional<ledger::Signature> signature = host_.sign(prepare_.digest(network_));
  // A thief may have used up its epochs. It then waits until that key is retired.
  prepare_.signature = signature.value_or(ledger::Signature{});
  if (!signature || epoch > limit_) prepare_ = {};
  is_announced_ = false;
  must_store();
  begin_round();
}

void CatchUp::follow_own_promise() {
  if (!is_announced_ && prepare_.epoch > 0 && stored_ >= needed_) {
    is_announced_ = true;
    spent_ = prepare_.epoch;
    voting_.adopt(prepare_);
    voting_.set_epoch(prepare_.epoch);
  }
  const Prepare& promised = voting_.promises().of(self_);
  if (!is_announced_ || promised == prepare_) return;
  if (promised.epoch < prepare_.epoch) return prepare();
  has_forgotten_start_ = true;
  start_over();
}

// A copy of a formatted disk looks like the disk itself. But a voter promises the first epoch only once, and
// every quorum has one of any majority of the others. So this node has never been current before.
void CatchUp::judge_first_start() {
  const JointConfiguration& configuration = voting_.configuration();
  const auto vouches = [&](const VoterSet& set) {
    const std::size_t others = set.count([&](Seat seat) { return seat != own_seat(); });
    return others == 0 ||
           2 * set.count([&](Seat seat) { return voters_.of(configuration.voters[seat]).vouches; }) > others;
  };
  if (epoch() == kFirstEpoch && !trusts_disk_ && std::ranges::all_of(configuration.sets, vouches))
    declare_intact();
}

void CatchUp::declare_intact() {
  trusts_disk_ = true;
  for (std::size_t index = 0; index < streams_.size(); ++index) {
    const MemberId origin = member_at(index);
    if (standing(origin) > Standing::kBehind || !host_.is_abandoned(origin))  // see get_ready
      set_standing(origin, std::max(standing(origin), Standing::kIntact));
  }
}

void CatchUp::lower_standings(Standing most) {
  for (std::size_t index = 0; index < streams_.size(); ++index)
    set_standing(member_at(index), std::min(streams_[index].standing, most));
}

void CatchUp::set_standing(MemberId origin, Standing standing) {
  if (std::exchange(streams_[index_of(origin)].standing, standing) == standing) return;
  ++changes_;
  if (standing == Standing::kBehind) voting_.leeway().forget(origin);
  voting_.set_current_until(origin, 0);
  voting_.set_intact(origin, standing >= (has_other_address(self_) ? Standing::kCurrent : Standing::kIntact));
  voting_.set_current(origin, may_vote(origin));
  to_judge_.insert(origin);
  ready_.changed.push_back(origin);
}

// One that has forgotten nothing need not hold all of the stream first: the room for that may depend on its
// votes.
bool CatchUp::may_vote(MemberId origin) const {
  if (lacks_blocks(origin)) return false;
  return standing(origin) == Standing::kCurrent ||
         (standing(origin) == Standing::kIntact && trusts_disk_ && has_heard_enough_ &&
          !handover_.is_underway() && !has_other_address(self_));
}

void CatchUp::set_log_incomplete(bool is_incomplete) {
  if (std::exchange(is_log_incomplete_, is_incomplete) == is_incomplete) return;
  voting_.set_current_until(self_, 0);
  voting_.set_current(self_, may_vote(self_));
  to_judge_.insert(self_);
}

void CatchUp::set_heard_enough(bool has_heard_enough) {
  if (std::exchange(has_heard_enough_, has_heard_enough) == has_heard_enough) return;
  for (std::size_t index = 0; index < streams_.size(); ++index)
    voting_.set_current(member_at(index), may_vote(member_at(index)));
}

void CatchUp::forget_answers() {
  answered_ = {};
  set_heard_enough(false);
  for (std::size_t index = 0; index < streams_.size(); ++index)
    voting_.set_current_until(member_at(index), 0);
}

HardState CatchUp::hard_state() const {
  HardState state{version(), voting_.configuration().digest, handover_.settled_digest(), prepare_,
                  voting_.promises().all()};
  for (const Stream& stream : streams_) state.standings.push_back(stream.standing);
  state.leeway = voting_.leeway().tails();
  return state;
}

Offset CatchUp::end_vouched() const {
  std::vector<Offset> ends;
  for (const auto& [id, voter] : voters_) ends.push_back(voter.own_end);
  return reached_by(voting_.configuration().sets.back().weak_quorum, std::move(ends));
}

Offset CatchUp::end_named() const {
  Offset end = 0;
  for (const auto& [voter, state] : voters_) end = std::max(end, state.own_end);
  return end;
}

std::vector<MemberId> CatchUp::unheard() const {
  const auto tally = tallies_.find(self_);
  std::vector<MemberId> voters;
  for (Seat seat = 0; tally != tallies_.end() && seat < voting_.configuration().voters.size(); ++seat) {
    if (seat != own_seat() && !tally->second.has_heard(seat))
      voters.push_back(voting_.configuration().voters[seat]);
  }
  return voters;
}

Promise CatchUp::promise(const Prepare& prepare) const {
  const Rank tip = voting_.synced(prepare.member).rank();
  const bool is_known = tip.epoch > 0 || tip.height == 0;
  Promise promise{is_known ? std::max(tip, prepare.kept) : tip, handover_.settled()};
  promise.signature =
      host_.sign(promise.digest(network_, prepare, question().configuration)).value_or(ledger::Signature{});
  return promise;
}

std::optional<EpochProof> CatchUp::prove_epoch(const Rank& parent) const {
  if (!may_speak() || standing(self_) != Standing::kCurrent) return std::nullopt;
  EpochProof proof{self_, prepare_.epoch, prepare_.nonce, question().configuration, parent};
  std::map<MemberId, Promise> promises = inquiry_.promises();
  if (own_seat()) promises[self_] = promise(prepare_);
  for (const auto& [voter, given] : promises) {
    if (!proof.covers(given) || given.settled < handover_.settled()) continue;
    proof.promises[voter] = given;
    if (!proof.has_quorums(voting_.configuration())) continue;
    proof.signature = host_.sign(proof.digest(network_)).value_or(ledger::Signature{});
    return proof;
  }
  return std::nullopt;
}

void CatchUp::begin_round() {
  const JointConfiguration& configuration = voting_.configuration();
  inquiry_.begin(
      {prepare_, configuration.digest, static_cast<std::uint32_t>(streams_.size()), random_.next()},
      configuration.voters);
  voters_ = {};
  holding_.clear();
  tallies_.clear();
  forget_answers();
  for (std::size_t index = 0; index < streams_.size(); ++index) {
    if (streams_[index].standing == Standing::kCurrent && (streams_[index].is_handed_over || !takes_over()))
      continue;
    tallies_[member_at(index)];
    to_judge_.insert(member_at(index));
  }
}

void CatchUp::on_heard(MemberId peer, Instant now) {
  if (!inquiry_.is_in_touch(peer, now)) lag_.forget(peer);
  inquiry_.on_heard(peer, now);
}

void CatchUp::tick(const Pace& pace, Instant now) {
  inquiry_.set_pace(pace);
  for (const MemberId voter : silent_voters(now)) lag_.forget(voter);
}

std::vector<MemberId> CatchUp::silent_voters(Instant now) const {
  std::vector<MemberId> voters = voting_.configuration().voters;
  std::erase_if(voters, [&](MemberId voter) { return voter == self_ || inquiry_.is_in_touch(voter, now); });
  return voters;
}

bool CatchUp::is_behind(MemberId origin) const {
  return standing(origin) != Standing::kCurrent ||
         lag_.is_behind(voting_.configuration(), origin, voting_.synced(origin).height());
}

std::optional<ledger::Tip> CatchUp::before_lone_damage(MemberId origin) const {
  const std::optional<ledger::Tip> sound = host_.sound_until(origin);
  return sound && !lag_.is_anybody_beyond(origin, sound->height) ? sound : std::nullopt;
}

void CatchUp::on_answer(MemberId voter, const Answer& answer) {
  if (!inquiry_.awaits(voter, answer)) return;
  if (const Prepare& promised = voting_.promises().of(voter); answer.epoch < promised.epoch)
    return ready_.letters.push_back({voter, Prepares{{promised}}});
  if (answer.promise &&
      !host_.verify(voter, answer.promise->digest(network_, prepare_, question().configuration),
                    answer.promise->signature))
    return;
  voters_[voter].held = answer;
  holding_.insert(voter);
}

void CatchUp::on_prepares(MemberId peer, const Prepares& shown) {
  std::vector<MemberId> wanted = std::exchange(voters_[peer].queried, {});
  const bool was_queried = !wanted.empty();
  wanted.push_back(self_);
  for (const Prepare& other : shown.prepares) {
    if (std::erase(wanted, other.member) == 0) continue;
    voting_.adopt(other);
    to_judge_.insert(other.member);
    const bool is_rival =
        other.member == self_ && other.epoch == prepare_.epoch && other.nonce != prepare_.nonce;
    if (!is_rival || !host_.verify(self_, other.digest(network_), other.signature)) continue;
    has_forgotten_start_ = true;
    start_over();
  }
  if (was_queried) query_promises(peer);
}

CatchUp::Ready CatchUp::poll(Instant now) {
  follow_own_promise();
  if (!may_speak()) return std::exchange(ready_, {});
  follow_starts();
  for (const MemberId voter : std::set{holding_}) {
    std::optional<Answer>& held = voters_[voter].held;
    if (held && needs_starts(*held) && !voting_.knows_starts(voter, held->epoch, held->last_start)) continue;
    holding_.erase(voter);
    if (held) take(voter, *std::exchange(held, std::nullopt), now);
  }
  judge_grown();
  if (!to_judge_.empty()) {
    for (const MemberId origin : std::exchange(to_judge_, {})) judge(origin);
    get_ready();
  }
  if (may_speak() && is_ready_) hear(self_, word());
  if (may_speak()) inquiry_.poll(opened_ != epoch(), own_seat() && !tallies_.empty(), now, ready_.letters);
  return std::exchange(ready_, {});
}

// The end of a handover lets fewer votes commit, and one of those may have been cancelled before it.
bool CatchUp::needs_starts(const Answer& answer) const {
  return answer.promise || (own_seat() && !answer.hashes.empty()) ||
         (handover_.is_underway() && answer.handover != Handover::Word{});
}

// A voter's start cancels its answers.
void CatchUp::follow_starts() {
  const Promises& promised = voting_.promises();
  if (std::exchange(starts_seen_, promised.changes()) == promised.changes()) return;
  for (auto& [voter, state] : voters_) {
    if (state.epoch == 0 || state.epoch >= promised.of(voter).epoch) continue;
    cancel_answers(voter);
    if (is_asking()) inquiry_.ask_again(voter);
  }
}

void CatchUp::cancel_answers(MemberId voter) {
  voters_[voter].epoch = 0;
  const Seat seat = voting_.configuration().seat_of(voter).value();
  for (auto& [origin, tally] : tallies_) tally.forget(seat);
  answered_.forget(seat);
}

void CatchUp::take(MemberId voter, const Answer& answer, Instant now) {
  if (!inquiry_.awaits(voter, answer) || answer.epoch < voting_.promises().of(voter).epoch) return;
  if (voters_[voter].epoch != answer.epoch) cancel_answers(voter);
  voters_[voter].epoch = answer.epoch;
  inquiry_.on_answer(voter, answer, is_asking(), now);
  if (answer.tip) voters_[voter].own_end = answer.tip->offset;
  const Seat seat = voting_.configuration().seat_of(voter).value();
  const bool needs_hashes = own_seat().has_value();
  for (std::size_t place = 0; place < answer.heights.size(); ++place) {
    const MemberId origin = member_at(index_of(answer.first) + place);
    Tally::Claim claim{.height = answer.heights[place],
                       .is_intact = answer.standings[place] >= Standing::kIntact};
    lag_.on_word(voter, origin, claim.height, claim.is_intact);
    if (origin == self_) voters_[voter].vouches = answer.standings[place] > Standing::kBehind;
    const auto tally = tallies_.find(origin);
    if (tally == tallies_.end() || needs_hashes == answer.hashes.empty() || answer.has_locked_roster)
      continue;
    if (needs_hashes) claim = {claim.height, answer.promised[place], answer.hashes[place], claim.is_intact};
    if (origin == self_ && !needs_hashes) {
      if (!answer.promise) continue;
      claim.hash = voting_.mac_with(voter, voter, answer.epoch, answer.tip.value_or(ledger::Tip{}).hash);
    }
    if (claim.promised > voting_.promises().of(origin).epoch)
      voters_[voter].promised[origin] = claim.promised;
    claim.doubt = doubt_about(voter, answer.standings[place]);
    tally->second.add(seat, claim, voting_.synced(origin).height());
    to_judge_.insert(origin);
  }
  if (needs_hashes && !answer.hashes.empty()) count_answer(voter, std::ranges::max(answer.standings));
  query_promises(voter);
  judge_first_start();
  hear(voter, answer.handover);
}

void CatchUp::count_answer(MemberId voter, Standing best) {
  const JointConfiguration& configuration = voting_.configuration();
  const Standing own = best_standing();
  answered_.add(configuration.seat_of(voter).value(),
                {.is_intact = best >= Standing::kIntact, .doubt = doubt_about(voter, best)}, 0);
  answered_.set_own(own_seat().value(), own >= Standing::kIntact, doubt_about(self_, own));
  if (answered_.judge(configuration, [](auto&&...) { return true; }) != Tally::Verdict::kTooFew)
    set_heard_enough(true);
}

bool CatchUp::has_heard_enough_with(const std::set<MemberId>& voters) const {
  if (has_heard_enough_ || voters.empty()) return has_heard_enough_;
  const JointConfiguration& configuration = voting_.configuration();
  Tally answered = answered_;
  for (const MemberId voter : voters) {
    if (const std::optional<Seat> seat = configuration.seat_of(voter))
      answered.add(*seat, {.doubt = doubt_about(voter, Standing::kUnproven)}, 0);
  }
  return answered.judge(configuration, [](auto&&...) { return true; }) != Tally::Verdict::kTooFew;
}

// From a random place on, so that each voter supplies others.
void CatchUp::query_promises(MemberId voter) {
  std::map<MemberId, Epoch>& promised = voters_[voter].promised;
  std::vector<MemberId>& queried = voters_[voter].queried;
  std::erase_if(promised, [&](const auto& it) { return it.second <= voting_.promises().of(it.first).epoch; });
  if (promised.empty()) return;
  queried.clear();
  auto next = std::next(promised.begin(), static_cast<std::ptrdiff_t>(random_.below(promised.size())));
  while (!promised.empty() && queried.size() < Prepares::kCountMax) {
    if (next == promised.end()) next = promised.begin();
    queried.push_back(next->first);
    next = promised.erase(next);
  }
  ready_.letters.push_back({voter, PreparesQuery{queried}});
}

// A voter that names an orphan counts once it has dropped that, and has answered again.
bool CatchUp::covers(MemberId voter, MemberId origin, const Tally::Claim& claim) {
  if (claim.height > voting_.synced(origin).height() || claim.promised > voting_.promises().of(origin).epoch)
    return false;
  if (claim.height == 0 || (!own_seat() && origin != self_)) return true;
  if (const ledger::Tip* tip = voting_.find(origin, claim.height))
    return claim.hash == voting_.mac_with(voter, voter, voters_[voter].epoch, tip->hash);
  if (claim.height < host_.trimmed_to(origin)) return true;
  unread_.push_back(claim.height);
  return false;
}

void CatchUp::on_found(MemberId origin) {
  follow_starts();
  judge(origin);
  get_ready();
}

void CatchUp::judge_grown() {
  if (std::exchange(synced_seen_, voting_.synced_in_all()) == voting_.synced_in_all()) return;
  for (const auto& [origin, tally] : tallies_) {
    if (streams_[index_of(origin)].judged_at != voting_.synced(origin).height()) to_judge_.insert(origin);
  }
}

void CatchUp::judge(MemberId origin) {
  const auto tally = tallies_.find(origin);
  if (tally == tallies_.end() || !may_speak()) return;
  Stream& stream = streams_[index_of(origin)];
  stream.judged_at = voting_.synced(origin).height();
  if (own_seat())
    tally->second.set_own(*own_seat(), stream.standing >= Standing::kIntact && !host_.has_locked_roster(),
                          doubt_about(self_, stream.standing));
  const JointConfiguration& configuration = voting_.configuration();
  unread_.clear();
  const Tally::Verdict verdict =
      tally->second.judge(configuration, [&](Seat seat, const Tally::Claim& claim) {
        return covers(configuration.voters[seat], origin, claim);
      });
  stream.is_handed_over |= verdict == Tally::Verdict::kQuorum;
  // A handover leaves an abandoned stream out. So all voters together may know nothing of it but its end.
  const auto may_be_unknown = [&] {
    return host_.is_abandoned(origin) && host_.end_of(origin) == UINT64_MAX;
  };
  if (verdict == Tally::Verdict::kQuorum || (verdict == Tally::Verdict::kEveryVoter && !may_be_unknown()))
    set_standing(origin, Standing::kCurrent);
  if (stream.standing == Standing::kUnproven && own_seat() && !handover_.is_underway() &&
      !lacks_blocks(origin) && voting_.committed(origin).height < stream.judged_at &&
      !host_.is_abandoned(origin))
    judge_beginning(origin, tally->second);
  if (stream.standing == Standing::kCurrent && (stream.is_handed_over || !takes_over())) {
    tallies_.erase(tally);
  } else if (!unread_.empty()) {
    ready_.lookups.push_back({self_, origin, unread_[random_.below(unread_.size())]});
  }
}

// The room for the rest may depend on its votes. A voter that has voted for this node's tip has the same
// blocks up to there, so for those its answer counts as if it had named no more.
void CatchUp::judge_beginning(MemberId origin, Tally tally) {
  const Height synced = voting_.synced(origin).height();
  const auto agrees = [&](Seat seat, const Tally::Claim& claim) {
    return claim.promised <= voting_.promises().of(origin).epoch && voting_.has_voted(seat, origin, synced);
  };
  if (tally.judge(voting_.configuration(), agrees) == Tally::Verdict::kQuorum)
    voting_.set_current_until(origin, synced);
}

// No forked stream may hold a handover up. The node ceases to vote on it instead.
void CatchUp::get_ready() {
  if (is_ready_ || !takes_over() || is_log_incomplete_) return;
  std::vector<MemberId> left_out;
  for (const auto& [origin, tally] : tallies_) {
    if (streams_[index_of(origin)].is_handed_over) continue;
    if (!host_.is_abandoned(origin)) return;
    left_out.push_back(origin);
  }
  for (const MemberId origin : left_out) set_standing(origin, Standing::kBehind);
  if (!left_out.empty()) must_store();
  is_ready_ = true;
}

}  // namespace tallyrun::quorum
