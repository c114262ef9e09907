#include "custody/committing/attester.h"

namespace tallyrun::custody {
namespace {

bool counts(const quorum::Voting& voting, const std::map<MemberId, quorum::Attested>& replies,
            MemberId voter) {
  const auto found = replies.find(voter);
  return found != replies.end() && voting.stands(voter, found->second.epoch, found->second.last_start);
}

}  // namespace

void Attester::on_attested(MemberId voter, const quorum::Attested& reply) {
  last_replies_[voter] = reply;
  if (round_ && round_->request.round == reply.round) round_->replies[voter] = reply;
}

// A call that is answered may make the next change at once.
void Attester::poll(bool has_started, Instant now) {
  attest(now);
  const Consumers::Serial before = consumers_.last_change();
  consumers_.poll(has_started, now);
  if (consumers_.last_change() != before) attest(now);
}

void Attester::attest(Instant now) {
  due_ = kNever;
  if (context_.roster->find(context_.self) == nullptr) return confirm_alone(now);
  if (attestations_.has_lost_this_run()) consumers_.set_known(false, false);
  consumers_.set_known(attestations_.has_heard_quorum(), attestations_.is_disk_intact());
  const ledger::SigningKey* key = context_.signing_key();
  if (!consumers_.are_known() || key == nullptr) return round_.reset();
  if (const std::optional<quorum::Attestation> lost = attestations_.take_lost()) {
    if (lost->version.counter > 0) consumers_.on_superseded(lost->consumers, now);  // or it is inherited
    consumers_.on_gone_back(lost->consumers, now);
    announcements_.on_gone_back(lost->watermarks, now);
    round_.reset();
  }
  if (round_ && is_outdated(*round_)) round_.reset();
  if (consumers_.take_hurry()) {
    is_urgent_ = !round_ || round_->covers < consumers_.last_change();
    if (round_ && !std::exchange(round_->request.is_urgent, true)) round_->send_at = now;
  }
  if (round_ && attestations_.is_stored(round_->request.attestation)) advance(*round_, now);
  if (!round_) begin_if_due(*key, now);
}

// No voter answers a removed member. Its disk alone confirms a change, so a start doubts all positions unless
// that disk is proven not to have gone back.
void Attester::confirm_alone(Instant now) {
  round_.reset();
  if (!consumers_.are_known()) {
    consumers_.set_known(true, attestations_.was_disk_intact());
    if (!attestations_.was_disk_intact())
      consumers_.on_gone_back({{.name = std::string{quorum::kUnknownConsumers}}}, now);
  }
  if (!consumers_.is_confirmed()) consumers_.confirm_once_stored(now);
}

bool Attester::is_outdated(const Round& round) const {
  const quorum::AttestationVersion& version = round.request.attestation.version;
  return round.request.configuration != voting_.configuration().digest ||
         version.epoch != attestations_.epoch() || version.keys_retired != keys_retired();
}

// The step depends on the positions. So a machine that is put back with its memory, and goes on differently,
// does not sign the same attestation again.
quorum::AttestationVersion Attester::version_after(const quorum::AttestationVersion& last) const {
  constexpr std::uint64_t kStepMax = 1 << 24;
  const quorum::Epoch epoch = attestations_.epoch();
  return {keys_retired(), epoch, (last.epoch == epoch ? last.counter : 0) + 1 + consumers_.mark() % kStepMax};
}

void Attester::begin_if_due(const ledger::SigningKey& key, Instant now) {
  const quorum::AttestationVersion last = attestations_.own_version();
  // A node that has never had a consumer has none to attest.
  const bool has_had_none = last.counter == 0 && consumers_.is_empty();
  if (has_had_none) consumers_.on_confirmed(consumers_.last_change());
  if (consumers_.is_confirmed() &&
      (has_had_none || (last.counter > 0 && last.keys_retired == keys_retired())) &&
      !announcements_.needs_attesting())
    return;
  if (!is_urgent_ && now < begin_at_) {
    due_ = begin_at_;
    return;
  }
  begin_at_ = now + context_.periods.background();
  quorum::Attestation attestation{context_.self, version_after(last), consumers_.to_attest()};
  attestation.watermarks = announcements_.to_attest();
  attestation.signature = key.sign(attestation.digest(context_.network));
  attestations_.put_own(attestation, now);
  round_ = Round{{std::move(attestation), last, voting_.configuration().digest, random_.next(),
                  std::exchange(is_urgent_, false)},
                 consumers_.last_change()};
}

bool Attester::has_stored(const Round& round, MemberId voter) const {
  return voter == context_.self || counts(voting_, round.replies, voter);
}

void Attester::advance(Round& round, Instant now) {
  if (now >= round.send_at) send(round, now);
  const quorum::JointConfiguration& configuration = voting_.configuration();
  const auto has_quorum = [&](const quorum::VoterSet& voters) {
    return round.replies.size() + 1 >= voters.quorum && voters.count([&](quorum::Seat seat) {
      return has_stored(round, configuration.voters[seat]);
    }) >= voters.quorum;
  };
  if (std::ranges::all_of(configuration.sets, has_quorum)) {
    consumers_.on_confirmed(round.covers);
    announcements_.on_attested(round.request.attestation.watermarks);
    round_.reset();
  } else {
    due_ = round.send_at;
  }
}

// Unless it is urgent, a voter leaves the attestation to its next write.
void Attester::send(Round& round, Instant now) {
  const Periods& periods = context_.periods;
  round.send_at = now + periods.exchange() + (round.request.is_urgent ? 0s : periods.background());
  for (const MemberId voter : voting_.configuration().voters) {
    if (has_stored(round, voter)) continue;
    round.request.wants_starts = !counts(voting_, last_replies_, voter);
    outbox_.send(voter, round.request);
  }
}

}  // namespace tallyrun::custody
