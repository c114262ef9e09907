#include "custody/committing/attestations.h"

namespace tallyrun::custody {

using quorum::Standing;

namespace {

bool fits(const Message& message) { return encode(message).size() <= streams::kMessageBytesMax; }

bool has_same_keys(const ledger::Member* before, const ledger::Member* after) {
  return before != nullptr && after != nullptr && before->keys == after->keys &&
         before->retired_keys == after->retired_keys;
}

}  // namespace

// Only a roster that has turned out void takes a key away.
void Attestations::follow_roster(Instant now) {
  const std::shared_ptr<const ledger::Roster> before = std::exchange(checked_under_, context_.roster);
  const auto is_void = [&](const auto& entry) {
    const auto& [member, attestation] = entry;
    if (before && has_same_keys(before->find_present_or_former(member),
                                context_.roster->find_present_or_former(member)))
      return false;
    return !attestation.is_valid(*context_.roster);
  };
  if (std::erase_if(memory_.change(kNever), is_void) > 0 && !memory_.change(now).contains(context_.self))
    followed_ = {};
}

quorum::AttestationVersion Attestations::version_of(MemberId member) const {
  const auto found = memory_.latest().find(member);
  return found != memory_.latest().end() ? found->second.version : quorum::AttestationVersion{};
}

bool Attestations::is_stored(const quorum::Attestation& attestation) const {
  const auto found = memory_.stored().find(attestation.member);
  return found != memory_.stored().end() && found->second.signature == attestation.signature;
}

bool Attestations::adopt(const quorum::Attestation& attestation, Instant due) {
  if (attestation.member == context_.self) return adopt_own(attestation);
  if (attestation.version <= version_of(attestation.member)) return true;
  if (!attestation.is_valid(*context_.roster)) return false;
  memory_.change(due)[attestation.member] = attestation;
  return true;
}

// A machine that was put back with its memory may have signed two of one version.
bool Attestations::adopt_own(const quorum::Attestation& attestation) {
  const auto own = memory_.latest().find(context_.self);
  if (attestation.version <= (lost_ ? lost_->version : followed_) ||
      (own != memory_.latest().end() && own->second == attestation))
    return true;
  if (!attestation.is_valid(*context_.roster)) return false;
  lost_ = attestation;
  return true;
}

std::optional<quorum::Attestation> Attestations::take_lost() {
  if (lost_) followed_ = std::max(followed_, lost_->version);
  return std::exchange(lost_, std::nullopt);
}

std::optional<quorum::Inherited> Attestations::inherited_of(MemberId member) const {
  const std::vector<PeerMemory>& peers = memory_.keeper().latest().peers;
  if (index_of(member) >= peers.size() || memory_.latest().contains(member)) return std::nullopt;
  return peers[index_of(member)].inherited;
}

void Attestations::heed_inherited() {
  std::erase_if(inherited_, [&](const auto& report) { return !context_.is_voter(report.first); });
  const std::map<MemberId, quorum::Inherited> reports = std::exchange(inherited_, {});
  const std::size_t needed = context_.roster->voters().size() > 2 ? context_.roster->weak_quorum() : 1;
  if (lost_ || own_version().counter > 0 || reports.size() < needed) return;
  lost_ = quorum::Attestation{context_.self};
  std::map<std::uint32_t, std::size_t> voters_of;
  for (const auto& [voter, inherited] : reports) {
    for (const std::uint32_t tag : inherited.tags) {
      if (++voters_of[tag] == needed) lost_->consumers.push_back({quorum::alias_of(tag)});
    }
  }
}

void Attestations::put_own(const quorum::Attestation& attestation, Instant now) {
  followed_ = own_version();
  memory_.change(now)[context_.self] = attestation;
}

// Only in the epoch that it has promised: then the member's next start is sure to rank higher.
void Attestations::on_attest(MemberId peer, const quorum::Attest& request, Instant now) {
  const quorum::Attestation& attestation = request.attestation;
  if (!catch_up_.may_speak() || request.configuration != voting_.configuration().digest ||
      !voting_.configuration().seat_of(context_.self) || attestation.member != peer ||
      attestation.version.epoch != voting_.promises().of(peer).epoch ||
      attestation.version <= request.follows)
    return;
  if (version_of(peer) > request.follows && memory_.latest().at(peer) != attestation)
    return outbox_.send(peer, quorum::AttestationReply{.later = {memory_.latest().at(peer)}});
  if (!adopt(attestation, kNever)) return;
  if (request.wants_starts) voting_.share_starts(peer);
  unanswered_[peer] = {attestation, request.round};
  if (is_stored(attestation)) return on_stored();
  memory_.change(request.is_urgent ? now : now + context_.periods.background());
}

void Attestations::on_stored() {
  std::erase_if(unanswered_, [&](const auto& entry) {
    const auto& [peer, request] = entry;
    if (!is_stored(request.attestation)) return false;
    outbox_.send(peer, quorum::Attested{request.round, epoch(), voting_.last_start()});
    return true;
  });
}

void Attestations::on_query(MemberId peer, const quorum::AttestationQuery& query) {
  quorum::AttestationReply reply{query.round, epoch()};
  for (const auto& [member, version] : query.held) {
    ++reply.answered;
    const bool is_inherited = member == peer && inherited_of(peer);
    // If a crash took its own back, the peer's copy would prove that the disk has gone back.
    const auto& shown = member == context_.self ? memory_.stored() : memory_.latest();
    if (!is_inherited && (!shown.contains(member) || shown.at(member).version <= version)) continue;
    if (is_inherited) {
      reply.inherited = inherited_of(peer);
    } else {
      reply.later.push_back(shown.at(member));
    }
    if (fits(reply)) continue;
    is_inherited ? reply.inherited.reset() : reply.later.pop_back();
    --reply.answered;
    break;
  }
  outbox_.send(peer, reply);
}

void Attestations::follow_round() {
  if (std::exchange(round_, catch_up_.question().round) == catch_up_.question().round) return;
  fetches_.clear();
  tally_ = {};
}

void Attestations::on_answer(MemberId voter, const quorum::Answer& answer, Instant now) {
  follow_round();
  if (answer.round != round_ || !voting_.configuration().seat_of(voter) ||
      index_of(answer.first) + answer.standings.size() > catch_up_.question().streams)
    return;
  // The question is repeated meanwhile. To begin again for each answer might never end.
  if (const auto found = fetches_.find(voter); found != fetches_.end() && found->second.holds_answer &&
                                               found->second.answer.first == answer.first &&
                                               found->second.answer.epoch == answer.epoch)
    return;
  Fetch fetch = plan_fetch(answer);
  if (!fetch.holds_answer) catch_up_.on_answer(voter, answer);
  if (!fetch.members.empty()) ask(voter, fetches_[voter] = std::move(fetch), now);
}

// A disk that has not gone back lacks none, unless its node is a new voter. It asks for its own all the same,
// but only its consumers wait for that.
Attestations::Fetch Attestations::plan_fetch(const quorum::Answer& answer) {
  Fetch fetch{answer};
  for (std::size_t place = 0; place < answer.standings.size(); ++place) {
    const MemberId member = member_at(index_of(answer.first) + place);
    const bool is_own = member == context_.self, is_behind = catch_up_.standing(member) < Standing::kIntact;
    const bool may_lack =
        answer.hashes.empty() ? is_own && is_behind : is_behind || catch_up_.handover().is_underway();
    fetch.holds_answer |= may_lack;
    if (!may_lack && !(is_own && !has_heard_quorum())) continue;
    // In a random order, so that each voter supplies others.
    fetch.members.push_back(member);
    std::swap(fetch.members.back(), fetch.members[random_.below(fetch.members.size())]);
  }
  return fetch;
}

void Attestations::ask(MemberId voter, Fetch& fetch, Instant now) {
  fetch.round = random_.next();
  fetch.asked_at = now;
  quorum::AttestationQuery query{fetch.round};
  for (const MemberId member : fetch.members)
    query.held.push_back({member, member == context_.self ? followed_ : version_of(member)});
  while (!fits(query)) query.held.resize(query.held.size() * 3 / 4);
  outbox_.send(voter, query);
}

void Attestations::on_reply(MemberId voter, const quorum::AttestationReply& reply, Instant now) {
  follow_round();
  const auto found = fetches_.find(voter);
  if (found == fetches_.end() || found->second.round != reply.round) {
    if (reply.later.size() == 1 && reply.later[0].member == context_.self)
      std::ignore = adopt_own(reply.later[0]);
    return;
  }
  if (const auto& it = reply.inherited;
      it && Pulse{it->epoch, it->counter} > Pulse{at_start_.epoch, at_start_.counter})
    inherited_[voter] = *it;
  Fetch& fetch = found->second;
  const auto is_adopted = [&](const quorum::Attestation& it) { return adopt(it, kNever); };
  // The voter may have a newer roster. It is asked again, from its answer on.
  if (reply.epoch == fetch.answer.epoch && reply.answered > 0 &&
      std::ranges::all_of(reply.later, is_adopted)) {
    if (reply.answered < fetch.members.size()) {
      fetch.members.erase(fetch.members.begin(), fetch.members.begin() + reply.answered);
      return ask(voter, fetch, now);
    }
    finish(voter, fetch);
  }
  fetches_.erase(found);
}

void Attestations::finish(MemberId voter, const Fetch& fetch) {
  const quorum::Answer& answer = fetch.answer;
  if (const std::size_t own = index_of(context_.self) - index_of(answer.first);
      answer.first <= context_.self && own < answer.standings.size() && !answer.has_locked_roster) {
    tally_.add(voting_.configuration().seat_of(voter).value(),
               {.is_intact = answer.standings[own] >= Standing::kIntact}, 0);
  }
  if (fetch.holds_answer) catch_up_.on_answer(voter, answer);
}

// A node may never become current on a stream that has forked or is damaged, and its consumers of the others
// need not wait for that.
void Attestations::poll() {
  if (has_heard_quorum() || !catch_up_.may_speak()) return;
  follow_round();
  const Standing standing = catch_up_.standing(context_.self);
  if (standing != Standing::kCurrent && !catch_up_.host().is_abandoned(context_.self) &&
      std::ranges::count(context_.archive.damage(), context_.self, &store::Damage::origin) == 0)
    return;
  if (const std::optional<quorum::Seat> seat = voting_.configuration().seat_of(context_.self))
    tally_.set_own(*seat, standing >= Standing::kIntact && !catch_up_.resumes_recovery());
  if (tally_.judge(voting_.configuration(), [](auto&&...) { return true; }) ==
      quorum::Tally::Verdict::kTooFew)
    return;
  heard_in_ = epoch();
  heed_inherited();
}

void Attestations::tick(Instant now) {
  const Duration patience = quorum::patience(context_.periods.round_trip, context_.periods.heartbeat);
  for (auto& [voter, fetch] : fetches_) {
    if (now - fetch.asked_at >= patience && context_.is_peer(voter) && context_.carrier.is_live(voter, now))
      ask(voter, fetch, now);
  }
}

}  // namespace tallyrun::custody
