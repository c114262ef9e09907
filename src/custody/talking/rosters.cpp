#include "custody/talking/rosters.h"

#include "base/try.h"
#include "ledger/hex.h"
#include "ledger/roster_chain.h"
#include "ledger/roster_changes.h"
#include "ledger/roster_codec.h"

namespace tallyrun::custody {
namespace {

using ledger::Phase;
using ledger::Source;
using ledger::Standing;

constexpr std::array kStores{store::Store::kOrigin, store::Store::kReplicas};
// On a disk that has filled up, the record must still take the rosters that make room.
constexpr std::size_t kSpareBytes = 16 << 10;
// For an operator's answer, while a quorum is in touch.
constexpr Duration kPatience = 2min;
// Every release that speaks this one's wire formats has it.
constexpr ledger::FeatureLevel kLevelOfAnyPeer = ledger::kLevelOfLongestLag;

std::vector<Bytes> records_in(const store::Archive& archive) {
  std::vector<Bytes> records;
  for (const store::Store store : kStores)
    records.push_back(archive.get(Rosters::kRecord, store).value_or(Bytes{}));
  return records;
}

// Null if none is a chain of the configured network.
Rosters::Shared newest_stored(const Rosters::Shared& configured, std::span<const Bytes> records) {
  Rosters::Shared newest;
  for (const Bytes& record : records) {
    const absl::StatusOr<Rosters::Shared> stored = ledger::parse_roster(record, newest ? newest : configured);
    if (stored.ok() && (!newest || position_of(**stored) >= position_of(*newest))) newest = *stored;
  }
  return newest;
}

// It leaves the decisions out, since the nodes that install a last resort may know different ones.
ledger::Digest confirmation_of(const ledger::NetworkId& network, const ledger::Digest& roster) {
  return statement({network, roster}, Phase::kConfirm, 0, roster);
}

bool has_last_resort_after(std::uint64_t version, const ledger::Roster& roster) {
  return std::ranges::any_of(roster.chain(), [&](const ledger::Roster* step) {
    return step->version > version && step->is_last_resort();
  });
}

}  // namespace

absl::Status Rosters::check_format(const store::Archive& archive) {
  for (const Bytes& record : records_in(archive)) {
    if (const absl::Status status = ledger::check_roster_format(record); !status.ok())
      return absl::FailedPreconditionError("in the data directory: " + std::string{status.message()});
  }
  return absl::OkStatus();
}

Rosters::Shared Rosters::in_force(const Shared& configured, std::span<const Bytes> records) {
  const Shared enacted = enacted_part(configured, Source::kOperator);
  if (const Shared stored = newest_stored(configured, records)) return join(stored, enacted).value_or(stored);
  return configured->predates_votes ? configured : enacted;
}

Rosters::Shared Rosters::in_force(const Shared& configured, const store::Archive& archive) {
  return in_force(configured, records_in(archive));
}

void Rosters::begin(const Shared& configured) {
  const std::vector<Bytes> records = records_in(context_.archive);
  if (const Shared stored = newest_stored(configured, records)) log_changes(stored->version);
  encode_chain();
  for (std::size_t i = 0; i < kStores.size(); ++i) {
    if (records[i] != chain_) unstored_.insert(kStores[i]);
    if (records[i] == chain_) stored_position_ = position_;
  }
  store_chain();
}

absl::Status Rosters::adopt(const Shared& roster, Source source, Instant now) {
  TALLYRUN_TRY(ledger::check_chain(*roster, *context_.roster));
  if (standing_of(*roster, *context_.roster) == Standing::kForeign)
    return absl::InvalidArgumentError("the roster does not descend from this network's first");
  const absl::StatusOr<Shared> joined = join(context_.roster, enacted_part(roster, source));
  if (joined.ok() && *joined != context_.roster) put_in_force(*joined, now);
  if (!joined.ok()) report_conflict(enacted_part(roster, Source::kPeer), now);
  TALLYRUN_TRY(check_has_not_lost(*roster));
  if (roster->version < position_.version) {
    return absl::FailedPreconditionError(
        fmt::format("roster {} is outdated; version {} is in force", roster->version, position_.version));
  }
  if (roster->version > position_.version && (source == Source::kOperator || proposal() == nullptr)) {
    proposed_ = roster;
    outbox_.inform("roster", fmt::format("roster {} is put to the voters", roster->version));
  }
  return absl::OkStatus();
}

absl::Status Rosters::check_has_not_lost(const ledger::Roster& roster) const {
  if (standing_of(roster, *context_.roster) != Standing::kConflict) return absl::OkStatus();
  const std::uint64_t shared = common_ancestor(roster, *context_.roster)->version;
  const std::vector<const ledger::Roster*> chain = context_.roster->chain();
  const ledger::Roster& winner = **std::ranges::upper_bound(chain, shared, {}, &ledger::Roster::version);
  const bool is_withdrawn = winner.replaces.contains(roster.digest());
  return absl::Status(
      is_withdrawn ? absl::StatusCode::kFailedPrecondition : absl::StatusCode::kAborted,
      fmt::format("roster {} ({:.16}) can never take effect here, since another has followed version {}: {}. "
                  "Fetch the "
                  "roster, and propose the change anew",
                  roster.version, ledger::to_hex(roster.digest()), shared, describe_step(winner)));
}

void Rosters::report_conflict(const Shared& other, Instant now) {
  if (standing_of(*other, *context_.roster) != Standing::kConflict || !rivalry_.on_rival(other, now)) return;
  outbox_.alarm(
      "roster_conflict",
      fmt::format("the network has split after version {}: this node follows version {} ({:.16}), and "
                  "others follow version {} ({:.16}); the governors must give up one side",
                  common_ancestor(*other, *context_.roster)->version, position_.version,
                  ledger::to_hex(digest_), other->version, ledger::to_hex(other->digest())));
}

const ledger::Roster* Rosters::proposal() const {
  const ledger::Roster* step = proposed_.get();
  while (step != nullptr && step->parent.digest != digest_) step = step->parent.roster.get();
  return step;
}

void Rosters::give_up_proposal(const absl::Status& why) {
  outbox_.warn("roster", fmt::format("this node no longer proposes roster {}: {}", proposed_->version,
                                     std::string{why.message()}));
  const ledger::Digest given_up = proposal()->digest();
  proposed_ = nullptr;
  for (Applicant& applicant : std::exchange(applicants_, {})) {
    const bool needs_it = applicant.roster->digest() == given_up || applicant.roster->descends_from(given_up);
    needs_it ? applicant.on_done(why) : applicants_.push_back(std::move(applicant));
  }
}

absl::Status Rosters::check_readiness(const ledger::Roster& roster) const {
  if (roster.commit || roster.parent.digest != digest_ ||
      roster.feature_level <= std::max(context_.roster->feature_level, kLevelOfAnyPeer))
    return absl::OkStatus();
  std::vector<MemberId> older, with_older_standby, unheard;
  for (const ledger::Member& member : roster.members) {
    if (member.suspended) continue;
    if (standbys_.level_of(member.id).value_or(roster.feature_level) < roster.feature_level)
      with_older_standby.push_back(member.id);
    if (!context_.is_peer(member.id)) continue;
    const std::optional<Version> version = context_.carrier.version_of(member.id);
    if (!version) unheard.push_back(member.id);
    if (version && version->feature_level < roster.feature_level) older.push_back(member.id);
  }
  if (older.empty() && with_older_standby.empty() && unheard.empty()) return absl::OkStatus();
  const auto list = [&](std::string_view title, const std::vector<MemberId>& members) {
    return members.empty() ? "" : fmt::format("{}: {}. ", title, context_.names_of(members));
  };
  return absl::FailedPreconditionError(fmt::format(
      "not all members are ready for feature level {}. {}{}{}Apply it again once they run this release, or "
      "replace it with a proposal that also suspends them",
      roster.feature_level, list("On an earlier release", older),
      list("With a standby on an earlier release", with_older_standby),
      list("Not heard since this node started", unheard)));
}

void Rosters::put_in_force(Shared roster, Instant now) {
  const std::uint64_t before = position_.version;
  on_change_(std::move(roster), now);
  log_changes(before);
  holders_.clear();
  ahead_unvoted_.clear();
  encode_chain();
  if (proposal() == nullptr) proposed_ = nullptr;
  unstored_ = {kStores.begin(), kStores.end()};
  store_chain();
  if (!context_.is_voter(context_.self)) return;
  for (const MemberId peer : context_.peers) tell(peer, now);
}

// Step by step, so that a change that the next version took back is on record too.
void Rosters::log_changes(std::uint64_t since) {
  for (const ledger::Roster* step : context_.roster->chain()) {
    if (step->version > since) outbox_.warn(kRosterChanged, ledger::describe_step(*step));
  }
}

void Rosters::apply(Shared roster, OnDone on_done, Instant now) {
  absl::Status status = ledger::check_chain(*roster, *context_.roster);
  if (status.ok()) status = check_readiness(*roster);
  if (status.ok()) status = adopt(roster, Source::kOperator, now);
  if (!status.ok()) return on_done(status);
  applicants_.push_back({std::move(roster), std::move(on_done), now});
  answer_applicants(now);
}

std::optional<absl::Status> Rosters::verdict_for(const Applicant& applicant, Instant now) const {
  const std::uint64_t version = applicant.roster->version;
  if (absl::Status status = check_has_not_lost(*applicant.roster); !status.ok()) return status;
  if (version <= stored_position_.version) return absl::OkStatus();
  if (version <= position_.version) {
    if (failed_writes_.size() < kStores.size()) return std::nullopt;
    return absl::UnavailableError(
        fmt::format("roster {} is in force and is passed on, but this node cannot store it ({}); apply it at "
                    "another node too",
                    version, std::string{failed_writes_.begin()->second.message()}));
  }
  std::vector<MemberId> silent = context_.other_voters;
  const bool hears_quorum = std::erase_if(silent, [&](MemberId it) {
                              return context_.carrier.is_live(it, now);
                            }) >= context_.quorum_peers;
  if (now - applicant.since < (hears_quorum ? kPatience : context_.periods.lease())) return std::nullopt;
  return absl::UnavailableError(
      fmt::format("the voters have not committed roster {} yet, and still may: that takes {} who have caught "
                  "up{}. Apply it "
                  "again to see. If too many are gone for good, see `tallyrun roster last-resort`",
                  version, context_.roster->commit_quorum(),
                  silent.empty() ? "" : ", and this node does not hear " + context_.names_of(silent)));
}

void Rosters::answer_applicants(Instant now) {
  for (Applicant& applicant : std::exchange(applicants_, {})) {
    const std::optional<absl::Status> verdict = verdict_for(applicant, now);
    verdict ? applicant.on_done(*verdict) : applicants_.push_back(std::move(applicant));
  }
}

RosterDigest Rosters::word() const {
  const auto own = confirmations_.find(context_.self);
  return {position_.version, digest_, position_.decisions, is_proven(),
          own != confirmations_.end() ? std::optional{own->second} : std::nullopt};
}

void Rosters::tell(MemberId member, Instant now) {
  if (now - holders_[member].told_at < context_.periods.heartbeat) return;
  holders_[member].told_at = now;
  outbox_.send(member, word());
}

void Rosters::on_heard_of(const ledger::LogPosition& position, MemberId holder, Instant now) {
  if (position > position_) fetch(holder, now);
}

void Rosters::on_digest(MemberId holder, const RosterDigest& held, Instant now) {
  if (held.digest == digest_) rivalry_.on_ally(holder);
  if (ledger::LogPosition{held.version, held.decisions} > position_) return fetch(holder, now);
  if (held.digest == digest_) {
    if (held.is_proven != is_proven()) return held.is_proven ? fetch(holder, now) : tell(holder, now);
    if (held.confirmation && !is_proven()) on_confirmation(holder, *held.confirmation, now);
    return;
  }
  // One that takes this node for removed reads none of its notes.
  if (held.version < position_.version && !context_.carrier.is_live(holder, now)) tell(holder, now);
  if (context_.roster->descends_from(held.digest)) return confirm_earlier(holder, held, now);
  if (rivalry_.covers(held.digest)) return rivalry_.on_follower(holder, now);
  holders_[holder].diverges = true;
  fetch(holder, now);
}

// An earlier release may have left each voter with another version.
void Rosters::confirm_earlier(MemberId holder, RosterDigest held, Instant now) {
  const ledger::SigningKey* key = context_.signing_key();
  if (is_proven() || !held.confirmation || key == nullptr ||
      has_last_resort_after(held.version - 1, *context_.roster) ||
      now - holders_[holder].told_at < context_.periods.exchange())
    return;
  holders_[holder].told_at = now;
  held.confirmation = key->sign(confirmation_of(context_.network, held.digest));
  outbox_.send(holder, held);
}

void Rosters::on_confirmation(MemberId voter, const ledger::Signature& signature, Instant now) {
  if (!context_.is_voter(voter) || confirmations_.contains(voter) ||
      !ledger::verify(context_.roster->keys_of(voter), confirmation_of(context_.network, digest_), signature))
    return;
  confirmations_[voter] = signature;
  if (confirmations_.size() < endorsers_needed(*context_.roster, Phase::kConfirm)) return;
  ledger::Roster proven = *context_.roster;
  proven.commit = {.phase = Phase::kConfirm, .signatures = confirmations_};
  put_in_force(share(std::move(proven)), now);
}

void Rosters::fetch(MemberId holder, Instant now) {
  Holder& known = holders_[holder];
  if (now - known.asked_at > context_.periods.lease() &&
      downloads_.fetch({Subject::Kind::kRoster}, holder, kBytesMax, now,
                       known.diverges ? 0 : position_.version))
    known.asked_at = now;
}

void Rosters::on_fragment_request(MemberId peer, const FragmentRequest& request) {
  const auto known = vote_offsets_.find(request.since);
  downloads_.serve(peer, request, chain_.size(),
                   ByteView{chain_}.subspan(known != vote_offsets_.end() ? known->second : 0));
}

Rosters::Shared Rosters::without_votes(const ledger::Roster& roster) {
  Shared last;
  for (const ledger::Roster* step : roster.chain()) {
    ledger::Roster bare = *step;
    bare.parent.roster = last;
    bare.commit.reset();
    bare.decisions.clear();
    last = share(std::move(bare));
  }
  return last;
}

absl::StatusOr<Rosters::Shared> Rosters::parse_offer(ByteView document) const {
  absl::StatusOr<Shared> roster = ledger::parse_offered_roster(document, context_.roster);
  if (!is_upgrading_ || !absl::IsInvalidArgument(roster.status())) return roster;
  return ledger::parse_offered_roster(document, without_votes(*context_.roster));
}

void Rosters::on_fetched(MemberId holder, ByteView document, Instant now) {
  const Shared before = context_.roster;
  const absl::StatusOr<Shared> roster = parse_offer(document);
  if (absl::IsNotFound(roster.status()) && !holders_[holder].diverges) {
    holders_[holder] = {.diverges = true};
    return fetch(holder, now);
  }
  const absl::Status status = roster.ok() ? adopt(*roster, Source::kPeer, now) : roster.status();
  if (status.ok() && (*roster)->version > position_.version &&
      !has_last_resort_after(position_.version, **roster))
    ahead_unvoted_.insert(holder);
  // A last resort may have passed over a decision, and that would lie before these versions.
  if (context_.roster == before && holders_[holder].asked_at != kLongAgo) holders_[holder].diverges = true;
  if (absl::IsUnimplemented(status))
    return outbox_.alarm("upgrade_needed", "this node cannot follow the governors' next roster: " +
                                               std::string{status.message()});
  if (status.ok() || absl::IsFailedPrecondition(status) || absl::IsAborted(status)) return;
  ++outbox_.counters.malformed_messages;
  outbox_.warn("roster", holder,
               fmt::format("{} sent a bad roster: {}", context_.name_of(holder), status.ToString()));
}

// A note has room only for the version. The rest goes to one peer at a time, unless all need it.
void Rosters::tick(Instant now) {
  store_chain();
  answer_applicants(now);
  call_the_expelled(now);
  if (rivalry_.settle(now)) outbox_.inform("roster", "the conflict is over: all members follow this roster");
  if (now < tell_at_) return;
  tell_at_ = now + (has_conflict() ? context_.periods.lease() : context_.periods.background());
  if (const ledger::SigningKey* key = context_.signing_key(); key != nullptr && !is_proven())
    on_confirmation(context_.self, key->sign(confirmation_of(context_.network, digest_)), now);
  const std::optional<MemberId> drawn = context_.random_live_peer(random_, now);
  for (const MemberId peer : context_.peers) {
    if (has_conflict() || peer == drawn || (word().confirmation && context_.is_voter(peer)))
      outbox_.send(peer, word());
  }
}

// Those that a last resort has removed may have removed this node too. Then neither would write to the other.
// Any other is an outsider once its stream is trimmed. A newcomer at its address would take each call for a
// refusal of its own key.
void Rosters::call_the_expelled(Instant now) {
  if (now < call_at_ || context_.roster->find(context_.self) == nullptr) return;
  call_at_ = now + context_.periods.lease();
  if (std::ranges::none_of(context_.roster->chain(), &ledger::Roster::is_last_resort)) return;
  for (const ledger::Member& former : context_.roster->former_members) {
    const bool has_made_way =
        std::ranges::count(context_.roster->members, former.address, &ledger::Member::address) > 0;
    if (!former.end ||
        (!has_made_way && (!former.end->trimmed || may_have_split_off(*context_.roster, former))))
      tell(former.id, now);
  }
}

void Rosters::encode_chain() {
  position_ = position_of(*context_.roster);
  digest_ = context_.roster->digest();
  confirmations_.clear();
  chain_.clear();
  failed_writes_.clear();
  for (const ledger::Roster* step : context_.roster->chain()) {
    Writer{chain_}.bytes(ledger::encode_step(*step));
    vote_offsets_[step->version] = chain_.size() - ledger::encode_votes(*step).size();
  }
}

// On the executor that appends to that store, so that no block reaches a disk before the roster that verifies
// it.
void Rosters::store_chain() {
  for (const store::Store store : std::exchange(unstored_, {})) {
    context_.run(
        store == store::Store::kOrigin ? Executor::kOriginLog : Executor::kReplicas,
        [&archive = context_.archive, chain = chain_, store] {
          const absl::Status status = archive.put(kRecord, chain, store);
          if (status.ok() && store == store::Store::kOrigin)
            archive.reserve(kRecord, chain.size() + kSpareBytes, store).IgnoreError();
          return status;
        },
        [this, store, position = position_](const absl::Status& status, Instant now) {
          if (absl::IsResourceExhausted(status)) unstored_.insert(store);
          if (status.ok()) stored_position_ = std::max(stored_position_, position);
          if (!status.ok() && position == position_) failed_writes_[store] = status;
          answer_applicants(now);
        });
  }
}

}  // namespace tallyrun::custody
