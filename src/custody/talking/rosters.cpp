#include "custody/talking/rosters.h"

#include "base/try.h"
#include "ledger/hex.h"
#include "ledger/roster_chain.h"
#include "ledger/roster_changes.h"
#include "ledger/roster_codec.h"

namespace tallyrun::custody {
namespace {

using ledger::Standing;

constexpr std::size_t kFetchBytesMax = 4 << 20;
constexpr std::array kStores{store::Store::kOrigin, store::Store::kReplicas};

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
    if (!stored.ok()) continue;
    if (!newest || ledger::standing_of(**stored, *newest) == Standing::kNewer) newest = *stored;
  }
  return newest;
}

// The file may lack signatures that were added later.
Rosters::Shared with_stored_signatures(const Rosters::Shared& configured, std::span<const Bytes> records) {
  if (!configured->parent.roster) return configured;
  const auto merged = std::make_shared<ledger::Roster>(*configured);
  for (const Bytes& record : records) {
    const absl::StatusOr<Rosters::Shared> stored = ledger::parse_roster(record, configured->parent.roster);
    if (stored.ok() && (*stored)->digest() == configured->digest())
      merged->signatures.insert((*stored)->signatures.begin(), (*stored)->signatures.end());
  }
  return merged->signatures == configured->signatures ? configured : merged;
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
  const Shared stored = newest_stored(configured, records);
  if (stored == configured) return with_stored_signatures(configured, records);
  return !stored || ledger::standing_of(*configured, *stored) == Standing::kNewer ? configured : stored;
}

Rosters::Shared Rosters::in_force(const Shared& configured, const store::Archive& archive) {
  return in_force(configured, records_in(archive));
}

void Rosters::begin(const Shared& configured) {
  const std::vector<Bytes> records = records_in(context_.archive);
  if (const Shared stored = newest_stored(configured, records)) log_changes(*stored);
  if (ledger::standing_of(*configured, *context_.roster) == Standing::kConflict)
    report_conflict(configured).IgnoreError();
  encode_chain();
  for (std::size_t i = 0; i < kStores.size(); ++i) {
    if (records[i] != chain_) unstored_.insert(kStores[i]);
    if (records[i] == chain_) last_writes_[kStores[i]] = absl::OkStatus();
  }
  store_chain();
}

absl::Status Rosters::adopt(Shared roster, Instant now) {
  const Shared before = context_.roster;
  if (roster->digest() == digest_) return add_signatures(roster->signatures, now);
  TALLYRUN_TRY(ledger::check_chain(*roster, *before));
  switch (ledger::standing_of(*roster, *before)) {
    case Standing::kForeign:
      return absl::InvalidArgumentError("the roster does not descend from this network's first");
    case Standing::kKnown:
      return absl::FailedPreconditionError(
          fmt::format("roster {} is outdated; version {} is in force", roster->version, before->version));
    case Standing::kConflict:
      return report_conflict(std::move(roster));
    case Standing::kNewer:
      break;
  }
  put_in_force(std::move(roster), now);
  return absl::OkStatus();
}

void Rosters::put_in_force(Shared roster, Instant now) {
  const Shared before = context_.roster;
  on_change_(std::move(roster), now);
  log_changes(*before);
  if (rival_ && ledger::standing_of(*rival_, *context_.roster) == Standing::kKnown) {
    rival_ = nullptr;
    outbox_.inform("roster", "the conflict is resolved");
  }
  holders_.clear();
  encode_chain();
  unstored_ = {kStores.begin(), kStores.end()};
  store_chain();
}

// The roster may have come without some that another member needs in order to leave a void one.
absl::Status Rosters::add_signatures(const ledger::Signatures& signatures, Instant now) {
  const auto is_known = [&](const auto& entry) { return context_.roster->is_signed_by(entry.first); };
  if (std::ranges::all_of(signatures, is_known)) return absl::OkStatus();
  const auto merged = std::make_shared<ledger::Roster>(*context_.roster);
  merged->signatures.insert(signatures.begin(), signatures.end());
  TALLYRUN_TRY(ledger::check_step(*merged));
  put_in_force(merged, now);
  return absl::OkStatus();
}

// Step by step, so that a change that the next version took back is on record too.
void Rosters::log_changes(const ledger::Roster& before) {
  const ledger::Roster* const shared = ledger::common_ancestor(before, *context_.roster);
  if (shared->version != before.version) {
    outbox_.warn(kRosterChanged,
                 fmt::format("the rosters after {} that this node followed are overruled", shared->version));
  }
  for (const ledger::Roster* step : context_.roster->chain()) {
    if (step->version > shared->version) outbox_.warn(kRosterChanged, ledger::describe_step(*step));
  }
}

absl::Status Rosters::report_conflict(Shared rival) {
  const std::string text = fmt::format(
      "two validly signed rosters part ways after version {}: this node keeps version {} ({:.16}), and the "
      "other is version {} ({:.16}); the governors must settle it with `tallyrun roster overrule`",
      ledger::common_ancestor(*rival, *context_.roster)->version, context_.roster->version,
      ledger::to_hex(context_.roster->digest()), rival->version, ledger::to_hex(rival->digest()));
  if (!rival_ || rival->version > rival_->version) {
    rival_ = std::move(rival);
    outbox_.alarm("roster_conflict", text);
  }
  return absl::AbortedError(text);
}

void Rosters::on_heard_of(std::uint64_t version, MemberId holder, Instant now) {
  if (version > context_.roster->version) fetch(holder, now);
}

void Rosters::on_digest(MemberId holder, const RosterDigest& held, Instant now) {
  if (held.version > context_.roster->version) return fetch(holder, now);
  if (held.digest == digest_) return;
  // One that takes this node for removed reads none of its notes.
  if (held.version < context_.roster->version && !context_.carrier.is_live(holder, now))
    outbox_.send(holder, RosterDigest{context_.roster->version, digest_});
  if (context_.roster->descends_from(held.digest)) return;
  if (rival_ && (rival_->descends_from(held.digest) || rival_->digest() == held.digest)) return;
  holders_[holder].diverges = true;
  fetch(holder, now);
}

void Rosters::on_former_member_heard(MemberId former, Instant now) {
  Instant& told_at = former_told_at_.try_emplace(former, kLongAgo).first->second;
  if (now - told_at < context_.periods.heartbeat) return;
  told_at = now;
  outbox_.send(former, RosterDigest{context_.roster->version, digest_});
}

void Rosters::fetch(MemberId holder, Instant now) {
  auto& [asked_at, diverges] = holders_[holder];
  if (now - asked_at <= context_.periods.lease()) return;
  if (downloads_.fetch({Subject::Kind::kRoster}, holder, kFetchBytesMax, now,
                       diverges ? 0 : context_.roster->version))
    asked_at = now;
}

void Rosters::on_fragment_request(MemberId peer, const FragmentRequest& request) {
  const auto first = step_offsets_.upper_bound(request.since);
  if (first == step_offsets_.end()) return;
  downloads_.serve(peer, request, context_.roster->version, ByteView{chain_}.subspan(first->second));
}

void Rosters::on_fetched(MemberId holder, ByteView document, Instant now) {
  const absl::StatusOr<Shared> roster = ledger::parse_offered_roster(document, context_.roster);
  if (absl::IsNotFound(roster.status()) && !holders_[holder].diverges) {
    holders_[holder] = {.diverges = true};
    return fetch(holder, now);
  }
  const absl::Status status = roster.ok() ? adopt(*roster, now) : roster.status();
  if (absl::IsUnimplemented(status))
    return outbox_.alarm("upgrade_needed", "this node cannot follow the governors' next roster: " +
                                               std::string{status.message()});
  if (status.ok() || absl::IsFailedPrecondition(status) || absl::IsAborted(status)) return;
  ++outbox_.counters.malformed_messages;
  outbox_.warn("roster", holder,
               fmt::format("{} sent a bad roster: {}", context_.name_of(holder), status.ToString()));
}

// A note has room only for the version. The digest goes to one peer at a time; but in a conflict to all, for
// this node may be the only one on its side.
void Rosters::tick(Instant now) {
  store_chain();
  call_the_expelled(now);
  if (now < tell_at_) return;
  tell_at_ = now + (rival_ ? context_.periods.lease() : context_.periods.background());
  const std::optional<MemberId> drawn = context_.random_live_peer(random_, now);
  for (const MemberId peer : context_.peers) {
    if (rival_ || peer == drawn) outbox_.send(peer, RosterDigest{context_.roster->version, digest_});
  }
}

// One of them may follow a rival that has removed this node. Then neither would write to the other.
// Once its stream is trimmed it is an outsider, with which no keys are exchanged. A newcomer at its address
// would take each call for a refusal of its own key.
void Rosters::call_the_expelled(Instant now) {
  if (now < call_at_ || context_.roster->find(context_.self) == nullptr) return;
  call_at_ = now + context_.periods.lease();
  for (const ledger::Member& former : context_.roster->former_members) {
    const bool has_made_way =
        std::ranges::count(context_.roster->members, former.address, &ledger::Member::address) > 0;
    if (!former.end || (!former.end->trimmed && !has_made_way))
      outbox_.send(former.id, RosterDigest{context_.roster->version, digest_});
  }
}

void Rosters::encode_chain() {
  digest_ = context_.roster->digest();
  chain_.clear();
  step_offsets_.clear();
  last_writes_.clear();
  for (const ledger::Roster* step : context_.roster->chain()) {
    step_offsets_[step->version] = chain_.size();
    Writer{chain_}.bytes(ledger::encode_step(*step));
  }
}

// On the executor that appends to that store, so that no block reaches a disk before the roster that verifies
// it.
void Rosters::store_chain() {
  for (const store::Store store : std::exchange(unstored_, {})) {
    context_.run(
        store == store::Store::kOrigin ? Executor::kOriginLog : Executor::kReplicas,
        [&archive = context_.archive, chain = chain_, store] { return archive.put(kRecord, chain, store); },
        [this, store, digest = digest_](const absl::Status& status, Instant) {
          if (absl::IsResourceExhausted(status)) unstored_.insert(store);
          if (digest == digest_) last_writes_[store] = status;
          answer_the_waiting();
        });
  }
}

void Rosters::await_storing(OnDone on_done) {
  awaiting_.push_back(std::move(on_done));
  answer_the_waiting();
}

void Rosters::answer_the_waiting() {
  const bool is_stored = std::ranges::any_of(last_writes_, [](const auto& it) { return it.second.ok(); });
  if (!is_stored && last_writes_.size() < kStores.size()) return;
  for (OnDone& on_done : std::exchange(awaiting_, {})) {
    on_done(is_stored ? absl::OkStatus()
                      : absl::UnavailableError(fmt::format(
                            "roster {} is in force and is passed on, but this node cannot store it ({}); "
                            "apply it at another node too",
                            context_.roster->version, std::string{last_writes_.begin()->second.message()})));
  }
}

}  // namespace tallyrun::custody
