#include "custody/trimming/consumers.h"

#include "absl/strings/match.h"
#include "base/try.h"

namespace tallyrun::custody {
namespace {

constexpr std::size_t kNameBytesMax = 64;
constexpr std::size_t kCallsWaitingMax = 4096;

using quorum::kUnknownConsumers;

bool is_owner(const Caller& caller, const std::string& owner) {
  return is_same_owner(owner_named(caller.name), owner);
}

bool is_in_scope(const NamedCursor& consumer, MemberId origin) {
  return consumer.scope != Scope::kNamedStreams || consumer.cursor.positions.contains(origin);
}

bool holds_only(const NamedCursor& consumer, const std::vector<MemberId>& origins) {
  const auto is_among = [&](const auto& it) { return std::ranges::count(origins, it.first) > 0; };
  return consumer.scope == Scope::kNamedStreams && std::ranges::all_of(consumer.cursor.positions, is_among);
}

bool is_rewound(const NamedCursor& consumer) { return !consumer.in_doubt.empty() && !consumer.began_ahead; }

// Nothing if that is in doubt, or the stream is not the consumer's.
std::optional<ledger::Sequence> position_of(const NamedCursor& consumer, MemberId origin) {
  if (consumer.in_doubt.contains(origin) || !is_in_scope(consumer, origin)) return std::nullopt;
  return consumer.cursor.of(origin).next;
}

std::optional<ledger::Sequence> hold_of(const NamedCursor& consumer, MemberId origin) {
  if (consumer.in_doubt.contains(origin) || consumer.left_out.contains(origin)) return ledger::kFirstSequence;
  return position_of(consumer, origin);
}

// Some ledgers allow a rewind with each commit, and name only what has moved. A backup's cursor goes back
// somewhere, or else goes no further and lacks only later members.
std::set<MemberId> left_out_by(const ledger::Cursor& rewind, const ledger::Cursor& stored) {
  std::set<MemberId> unnamed;
  for (const auto& [origin, position] : stored.positions) {
    if (position.next > ledger::kFirstSequence && !rewind.positions.contains(origin)) unnamed.insert(origin);
  }
  const auto goes_back = [&](const auto& it) { return it.second.next < stored.of(it.first).next; };
  const auto stays_before_unnamed = [&](const auto& it) {
    return it.second.next == stored.of(it.first).next && unnamed.lower_bound(it.first) == unnamed.begin();
  };
  const bool may_be_backup = std::ranges::any_of(rewind.positions, goes_back) ||
                             std::ranges::all_of(rewind.positions, stays_before_unnamed);
  return may_be_backup ? unnamed : std::set<MemberId>{};
}

// To wait for a consumer in vain costs less than to erase what it needs. So case does not matter, and one
// whose name was lost with a disk may be meant.
bool may_be_exempt_by(const std::string& name, const std::string& entry) {
  return entry == "*" || absl::EqualsIgnoreCase(name, entry) || name == kUnknownConsumers ||
         (name.starts_with('~') && name == alias_of(entry));
}

absl::Status not_found(const std::string& name) {
  return absl::NotFoundError(fmt::format("there is no consumer '{}'", name));
}

absl::Status denial(const std::string& name, const std::string& owner) {
  return absl::PermissionDeniedError(
      owner == kUnknownOwner
          ? fmt::format("the owner of '{}' was lost with the disk; an operator must commit it once", name)
          : fmt::format(R"(the consumer '{}' belongs to "{}")", name, owner));
}

}  // namespace

Consumers::Consumers(const Context& context, Outbox& outbox, Kept<&Memory::consumers> memory,
                     const Feed& feed, const Replicator& replicator, const Floors& floors,
                     const Announcements& announcements, PeerCopies& copies, ChainOf chain_of,
                     HeightOf ordered)
    : context_{context},
      outbox_{outbox},
      memory_{memory},
      feed_{feed},
      replicator_{replicator},
      floors_{floors},
      announcements_{announcements},
      copies_{copies},
      chain_of_{std::move(chain_of)},
      ordered_{std::move(ordered)} {
  for (const std::uint32_t tag : std::exchange(memory_.change(kNever).lost, {}))
    memory_.change(kLongAgo).named[quorum::alias_of(tag)].in_doubt = all_streams();
}

std::string Consumers::key_of(const std::string& name) const {
  const auto& named = memory_.latest().named;
  return !named.contains(name) && named.contains(alias_of(name)) ? alias_of(name) : name;
}

bool Consumers::may_be_forgotten(const std::string& name) const {
  const auto& named = memory_.latest().named;
  return !named.contains(key_of(name)) && named.contains(std::string{kUnknownConsumers});
}

std::set<MemberId> Consumers::all_streams() const {
  std::set<MemberId> origins;
  for (const ledger::Member* member : context_.roster->everybody()) origins.insert(member->id);
  return origins;
}

absl::Status Consumers::check(const std::string& name, const ledger::Cursor& cursor) const {
  if (name.empty() || name.size() > kNameBytesMax || name == kUnknownConsumers) {
    return absl::InvalidArgumentError(fmt::format("a consumer's name has 1 to {} characters", kNameBytesMax));
  }
  if (!cursor.positions.empty() && index_of(cursor.positions.rbegin()->first) >= context_.id_limit) {
    // Until it has started, a node may have lost a newer roster with its disk.
    return {!has_started_ ? absl::StatusCode::kUnavailable : absl::StatusCode::kInvalidArgument,
            "the cursor names a member that is not in the roster"};
  }
  if (const auto& named = memory_.latest().named;
      named.size() >= kCountMax && !named.contains(key_of(name))) {
    return absl::ResourceExhaustedError(
        fmt::format("a node keeps at most {} consumers; an operator can remove one", kCountMax));
  }
  if (!memory_.latest().named.contains(key_of(name)) && !memory_.keeper().has_room_for_consumer())
    return absl::UnavailableError("the origin log's disk has no room for another consumer");
  return absl::OkStatus();
}

// A stream that is trimmed already or has forked, and that the commit does not name, is no news: its reader
// gets a fault.
absl::Status Consumers::check_hold(const std::string& name, const ledger::Cursor& committed) const {
  if (!announcements_.can_hold())
    return absl::UnavailableError("the node has not yet heard how far the streams are trimmed already");
  const auto found = memory_.latest().named.find(name);
  if (found == memory_.latest().named.end()) return absl::OkStatus();
  for (const MemberId origin : all_streams()) {
    const std::optional<ledger::Sequence> hold = position_of(found->second, origin);
    const ledger::Sequence safe_from = announcements_.holds_from(origin);
    if (!hold || *hold >= safe_from) continue;
    const bool is_reported =
        *hold < context_.archive.extent(origin).begin.next_sequence || memory_.keeper().has_forked(origin);
    if (is_reported && !committed.positions.contains(origin)) continue;
    return absl::OutOfRangeError(fmt::format(
        "'{}' is stored, but comes too late to hold the stream of {} before batch {}: the members "
        "have trimmed that, or may",
        name, context_.name_of(origin), safe_from));
  }
  return absl::OkStatus();
}

// All batches before this one will stand. A copy may never reach a floor, or a closed stream's end.
ledger::Sequence Consumers::commit_point(MemberId origin) const {
  const ledger::StreamEnd* closed = context_.end_of(origin);
  return std::max({feed_.stream(origin).committed, context_.archive.extent(origin).begin.next_sequence,
                   floors_.known(origin).tip.next_sequence,
                   closed != nullptr ? closed->tip.next_sequence : ledger::kFirstSequence});
}

bool Consumers::is_blocked(MemberId origin) const {
  return origin != context_.self &&
         (replicator_.cannot_store(origin) ||
          context_.archive.extent(origin).end.next_sequence < floors_.known(origin).tip.next_sequence);
}

bool Consumers::is_reached(MemberId origin, ledger::Sequence next) const {
  return next <= commit_point(origin) ||
         (is_blocked(origin) && copies_.committed_elsewhere(origin, next) == next);
}

bool Consumers::awaits_votes(const ledger::Cursor& cursor) const {
  return std::ranges::any_of(cursor.positions, [this](const auto& entry) {
    const auto& [origin, position] = entry;
    return !is_reached(origin, position.next) &&
           (position.next <= context_.archive.extent(origin).end.next_sequence || is_blocked(origin));
  });
}

absl::Status Consumers::check_move(const NamedCursor& consumer, MemberId origin,
                                   const ledger::Position& position, Rewind rewind) const {
  const ledger::Sequence next = position.next;
  const ledger::Sequence stands_at = hold_of(consumer, origin).value_or(ledger::kFirstSequence);
  const ledger::Sequence end = commit_point(origin);
  const auto refuse = [&](absl::StatusCode code, const std::string& why) {
    return absl::Status{code, fmt::format("position {} in the stream of {} is not stored: {}", next,
                                          context_.name_of(origin), why)};
  };
  if (next < stands_at && rewind == Rewind::kRefused) {
    return refuse(absl::StatusCode::kFailedPrecondition,
                  fmt::format("the consumer is at {} already; to go back, commit with `rewind`", stands_at));
  }
  if (next > ledger::kFirstSequence && next <= feed_.stream(origin).committed) {
    const quorum::Link* block = chain_of_(origin).find_batch(next - 1);
    if (block != nullptr && !position.may_be_after(block->tip.hash))
      return refuse(absl::StatusCode::kFailedPrecondition, "it comes from another history");
  }
  if (next <= stands_at || is_reached(origin, next)) return absl::OkStatus();
  const ledger::Sequence held = std::max(end, context_.archive.extent(origin).end.next_sequence);
  if (next <= held)
    return refuse(absl::StatusCode::kUnavailable, fmt::format("batch {} is not committed yet", end));
  if (origin == context_.self && has_started_)
    return refuse(absl::StatusCode::kFailedPrecondition, fmt::format("batch {} has not been saved", held));
  return refuse(absl::StatusCode::kUnavailable, fmt::format("this node does not have batch {} yet", held));
}

NamedCursor& Consumers::find_or_create(const std::string& name, Scope scope, Instant now) {
  const std::string key = key_of(name);
  const bool is_new = !memory_.latest().named.contains(key), is_doubted = may_be_forgotten(name);
  hurry_ |= is_new;
  auto& named = memory_.change(is_new ? now : now + context_.periods.background()).named;
  if (key != name) named[name] = std::move(named.extract(key).mapped());
  NamedCursor& consumer = named.try_emplace(name, NamedCursor{.scope = scope}).first->second;
  if (is_doubted) consumer.in_doubt = all_streams();
  Recent& recent = recent_.try_emplace(name, Recent{.is_new = is_new}).first->second;
  recent.last_change = ++last_change_;
  if (recent.began_anew == 0) recent.began_anew = last_change_;
  return consumer;
}

// A stream that has stopped at this node must not keep the consumer from releasing the others.
absl::Status Consumers::move(const std::string& name, NamedCursor& consumer, const ledger::Cursor& cursor,
                             Rewind rewind) {
  absl::Status objection;
  for (const auto& [origin, position] : cursor.positions) {
    ledger::Position& kept = consumer.cursor.positions[origin];  // so it holds that stream in any case
    const absl::Status verdict = check_move(consumer, origin, position, rewind);
    objection.Update(verdict);
    recent_.at(name).named.positions[origin] = position;
    if (!verdict.ok()) continue;
    kept = position;
    recent_.at(name).awaited.erase(origin);
    consumer.in_doubt.erase(origin);
    consumer.left_out.erase(origin);
    recent_.at(name).committed.insert(origin);
  }
  return objection;
}

// A reader may be ahead of the node, and waits then. Nobody hears of an objection here, so it is kept as
// doubt.
absl::Status Consumers::enrol(const std::string& name, const ledger::Cursor& cursor, Scope scope,
                              Instant now) {
  TALLYRUN_TRY(check(name, cursor));
  NamedCursor& consumer = find_or_create(name, scope, now);
  move(name, consumer, cursor, Rewind::kRefused).IgnoreError();
  const bool was_rewound = is_rewound(consumer);
  for (const auto& [origin, position] : cursor.positions) {
    if (consumer.cursor.of(origin).next >= position.next) continue;
    consumer.in_doubt.insert(origin);
    consumer.began_ahead = !was_rewound;
    recent_.at(name).committed.erase(origin);
    recent_.at(name).awaited[origin] = {
        .position = position,
        .was_saved = position.next <= context_.archive.extent(origin).end.next_sequence};
  }
  return absl::OkStatus();
}

void Consumers::check_exemptions() {
  if (!are_known_ || is_empty()) return;
  std::vector<std::string> in_vain;
  for (const std::string& entry : context_.settings.exempt_consumers) {
    const auto is_meant = [&](const auto& it) { return may_be_exempt_by(it.first, entry); };
    if (std::ranges::none_of(memory_.latest().named, is_meant)) in_vain.push_back(entry);
  }
  if (std::exchange(exempt_in_vain_, in_vain) == in_vain || in_vain.empty()) return;
  outbox_.warn("consumers", fmt::format("consumers.exempt names {}, but this node has no such consumer",
                                        fmt::join(in_vain, ", ")));
}

// A reader that waits gets nothing, so it has no reason to commit again.
void Consumers::tick(Instant now) {
  check_exemptions();
  for (const auto& [name, recent] : recent_) {
    ledger::Cursor due;
    for (const auto& [origin, awaited] : recent.awaited) {
      if ((awaited.was_saved || is_blocked(origin)) && is_reached(origin, awaited.position.next))
        due.positions[origin] = awaited.position;
    }
    if (due.positions.empty()) continue;
    for (const auto& [origin, position] : due.positions) recent_.at(name).awaited.erase(origin);
    move(name, find_or_create(name, Scope::kAllStreams, now), due, Rewind::kRefused).IgnoreError();
  }
}

void Consumers::commit(const std::string& name, const ledger::Cursor& cursor, Scope scope, Rewind rewind,
                       OnDone on_done, Instant now) {
  if (const absl::Status status = check(name, cursor); !status.ok()) return on_done(status);
  NamedCursor& consumer = find_or_create(name, scope, now);
  if (rewind == Rewind::kAllowed) consumer.left_out.merge(left_out_by(cursor, consumer.cursor));
  const absl::Status objection = move(name, consumer, cursor, rewind);
  if (rewind == Rewind::kAllowed) {
    recent_.at(name).began_anew = last_change_;
    std::erase_if(recent_.at(name).awaited, [&](const auto& it) {
      return cursor.positions.contains(it.first) && cursor.of(it.first).next < it.second.position.next;
    });
  }
  auto on_confirmed = [=, this, serial = last_change_,
                       on_done = std::move(on_done)](absl::Status status) mutable {
    // Usually the batches that were missing have committed meanwhile.
    const auto stands = [this](const auto& entry) { return is_reached(entry.first, entry.second.next); };
    if (status.ok() && absl::IsUnavailable(objection) && recent_.contains(name) &&
        recent_.at(name).began_anew <= serial && std::ranges::all_of(cursor.positions, stands))
      return commit(name, cursor, scope, rewind, std::move(on_done), now);
    status.Update(objection);
    on_done(status.ok() ? check_hold(name, cursor) : status);
  };
  await(last_change_, /*holds=*/true, std::move(on_confirmed), now,
        absl::IsUnavailable(objection) ? cursor : ledger::Cursor{});
}

// For all its consumers at once, since an owner in two forms would be attested twice.
void Consumers::spell_out(const std::string& short_form, const std::string& owner, Instant now) {
  if (short_form.empty() || short_form == owner) return;
  for (auto& [name, consumer] : memory_.change(now + context_.periods.background()).named) {
    if (consumer.owner == short_form) consumer.owner = owner;
  }
}

absl::Status Consumers::act_as(const Caller& caller, const std::string& name,
                               const std::function<void()>& act, Instant now) {
  const auto& named = memory_.latest().named;
  const auto found = named.find(may_be_forgotten(name) ? std::string{kUnknownConsumers} : key_of(name));
  const bool exists = found != named.end() && !name.empty();
  std::string owner = exists ? found->second.owner : "";
  const bool is_anothers = !owner.empty() && !is_owner(caller, owner) && !caller.is_operator;
  // An operator who puts a lost consumer back must not lock its ledger out.
  const bool takes_it =
      owner.empty() && !name.empty() && !caller.name.empty() && !(caller.is_operator && exists);
  const std::uint64_t mark = exists ? found->second.mark : 0;
  const bool brings_new_mark = caller.mark != 0 && caller.mark != mark;
  if ((takes_it || is_anothers || brings_new_mark) && !are_known_)
    return absl::UnavailableError(fmt::format("the node does not know yet whose '{}' is", name));
  if (is_anothers) return denial(name, owner);
  if (brings_new_mark && mark != 0)
    return absl::AlreadyExistsError(fmt::format("the consumer {} belongs to another reader", name));
  if (takes_it || is_owner(caller, owner)) {
    spell_out(owner, owner_named(caller.name), now);
    owner = owner_named(caller.name);
  }
  if (owner == kUnknownOwner) owner.clear();
  act();
  if (named.contains(name) && named.at(name).owner != owner)
    find_or_create(name, Scope::kAllStreams, now).owner = owner;
  if (caller.mark != 0 && named.contains(name) && named.at(name).mark == 0)
    find_or_create(name, Scope::kAllStreams, now).mark = caller.mark;
  if (caller.mark != 0 && named.contains(name)) note_heights(name, caller.heights, now);
  return absl::OkStatus();
}

void Consumers::note_heights(const std::string& name, const std::map<MemberId, std::uint64_t>& heights,
                             Instant now) {
  const NamedCursor& consumer = memory_.latest().named.at(name);
  std::map<MemberId, ArchivedUpTo> archived;
  for (const auto& [origin, position] : consumer.cursor.positions) {
    if (heights.contains(origin)) archived[origin] = {position.next, heights.at(origin)};
  }
  if (archived != consumer.archived)
    find_or_create(name, Scope::kAllStreams, now).archived = std::move(archived);
}

void Consumers::remove(const std::string& name, OnDone on_done, Instant now) {
  if (!are_known_) {
    auto again = [=, this, on_done = std::move(on_done)](const absl::Status& status) mutable {
      status.ok() ? remove(name, std::move(on_done), now) : on_done(status);
    };
    hurry_ = true;
    return await(last_change_, /*holds=*/false, std::move(again), now);
  }
  if (const std::string key = key_of(name); memory_.latest().named.contains(key)) {
    memory_.change(now).named.erase(key);
    recent_.erase(key);
  } else if (last_removal_ <= confirmed_) {
    return on_done(not_found(name));
  } else {
    // That may have been of this name, and a crash could take it back.
    auto on_confirmed = [name, on_done = std::move(on_done)](const absl::Status& status) mutable {
      on_done(status.ok() ? not_found(name) : status);
    };
    return await(last_removal_, /*holds=*/false, std::move(on_confirmed), now);
  }
  hurry_ = true;
  last_removal_ = ++last_change_;
  await(last_removal_, /*holds=*/false, std::move(on_done), now);
}

void Consumers::resume(const std::string& name, const Interest& interest, OnResumed on_resumed, Instant now) {
  if (!are_known_) {
    auto again = [=, this](const absl::Status& status) {
      status.ok() ? resume(name, interest, on_resumed, now) : on_resumed(status);
    };
    hurry_ = true;
    return await(last_change_, /*holds=*/false, std::move(again), now);
  }
  const auto found =
      memory_.latest().named.find(may_be_forgotten(name) ? std::string{kUnknownConsumers} : key_of(name));
  if (found == memory_.latest().named.end()) return on_resumed(not_found(name));
  const NamedCursor& kept = found->second;

  ledger::Cursor cursor = interest.cursor, restored;
  std::vector<MemberId> unknown;
  const auto& wanted = interest.origins;
  for (const MemberId origin : wanted.empty() ? all_streams() : std::set(wanted.begin(), wanted.end())) {
    const auto [place, is_ours] = cursor.positions.try_emplace(origin, kept.cursor.of(origin));
    if (!kept.in_doubt.contains(origin)) continue;
    if (is_ours) unknown.push_back(origin);
    restored.positions.insert(*place);
  }
  if (!unknown.empty()) {
    return on_resumed(absl::FailedPreconditionError(
        fmt::format("{}, so it cannot tell how far '{}' has read the streams of {}; "
                    "commit or bring a position for each, or have an operator remove '{}'",
                    !is_rewound(kept) ? "the consumer began ahead of this node"
                    : context_.roster->find(context_.self) != nullptr
                        ? "this node's disk was lost or rewound"
                        : "no voter tells a removed node whether its disk has gone back",
                    name, context_.names_of(unknown), found->first)));
  }
  if (!restored.positions.empty()) {
    const absl::Status status = enrol(name, restored, interest.scope(), now);
    if (!status.ok()) return on_resumed(status);
  }

  // What is not confirmed yet, a crash could take back.
  const Serial serial = recent_.contains(name) ? recent_.at(name).last_change : before_recent_;
  if (serial <= confirmed_) return on_resumed(std::move(cursor));
  hurry_ = true;
  auto on_confirmed = [=, this, loss = last_loss_](const absl::Status& status) {
    if (!status.ok()) return on_resumed(status);
    loss == last_loss_ ? on_resumed(cursor)
                       : on_resumed(absl::UnavailableError("the node's disk has turned out old"));
  };
  await(serial, /*holds=*/false, std::move(on_confirmed), now);
}

void Consumers::await(Serial serial, bool holds, OnDone on_done, Instant now, ledger::Cursor refused) {
  if (unconfirmed_.size() >= kCallsWaitingMax) return on_done(absl::UnavailableError("too many calls wait"));
  unconfirmed_.push_back(
      {serial, holds, now + context_.periods.lease(), std::move(on_done), std::move(refused)});
}

void Consumers::poll(bool has_started, Instant now) {
  has_started_ = has_started;
  for (; !unconfirmed_.empty(); unconfirmed_.pop_front()) {
    Change& change = unconfirmed_.front();
    const bool waits = change.serial > confirmed_ || (change.holds && !announcements_.can_hold()) ||
                       awaits_votes(change.refused);
    if (waits && now < change.deadline) return;
    change.on_done(
        change.serial <= confirmed_
            ? absl::OkStatus()
            : absl::UnavailableError(
                  "this node's disk and a quorum of the voters have not confirmed its consumers yet"));
  }
}

std::vector<Consumer> Consumers::list() const {
  std::vector<Consumer> consumers;
  for (const auto& [name, consumer] : memory_.stored().named)
    consumers.push_back({name,
                         consumer.cursor,
                         is_rewound(consumer),
                         consumer.scope == Scope::kNamedStreams,
                         consumer.mark != 0,
                         {consumer.left_out.begin(), consumer.left_out.end()}});
  return consumers;
}

// If the node has to start again, even what it has done in this run may be out of date.
void Consumers::set_known(bool are_known, bool is_disk_intact) {
  is_disk_intact_ = is_disk_intact;
  if (!std::exchange(are_known_, are_known) || are_known) return;
  confirmed_ = last_removal_ = 0;
  disown_recent();
}

void Consumers::disown_recent() {
  recent_.clear();
  before_recent_ = last_change_;
  for (Change& change : std::exchange(unconfirmed_, {}))
    change.on_done(absl::UnavailableError("the node no longer knows whether its disk is current"));
}

void Consumers::confirm_once_stored(Instant now) {
  if (memory_.stored() == memory_.latest()) return on_confirmed(last_change_);
  memory_.change(now);
}

// A tag may also be that of a consumer on the old disk, which another client has made.
std::string Consumers::key_of(const quorum::AttestedConsumer& lost) const {
  const auto& named = memory_.latest().named;
  const auto same = std::ranges::find_if(named, [&](const auto& it) {
    return alias_of(it.first) == lost.name &&
           (it.second.owner.empty() || is_same_owner(it.second.owner, lost.owner));
  });
  return named.contains(lost.name) || same == named.end() ? lost.name : same->first;
}

// Until the node had heard the voters, the member's other node may have served, and confirmed later calls.
void Consumers::on_superseded(const std::vector<quorum::AttestedConsumer>& attested, Instant now) {
  if (confirmed_ == 0 && !context_.roster->find(context_.self)->other_addresses.empty()) {
    disown_recent();
    taken_over_at_ = now;
  }
  std::map<std::string, std::vector<MemberId>> streams_of;
  for (const quorum::AttestedConsumer& lost : unpack(attested)) streams_of[key_of(lost)] = lost.streams;
  if (streams_of.contains(std::string{kUnknownConsumers})) return;
  auto& named = memory_.change(now).named;
  std::erase_if(named, [&](const auto& entry) {
    if (recent_.contains(entry.first)) return false;
    const auto found = streams_of.find(entry.first);
    // One of named streams is made anew, lest it keep the streams of an earlier namesake.
    return found == streams_of.end() || (!found->second.empty() && !holds_only(entry.second, found->second));
  });
}

void Consumers::on_gone_back(const std::vector<quorum::AttestedConsumer>& attested, Instant now) {
  auto& named = memory_.change(now).named;
  last_loss_ = ++last_change_;
  hurry_ = true;
  for (const quorum::AttestedConsumer& lost : unpack(attested)) {
    const std::string name = key_of(lost);
    // A client that came before the node knew better has not created it.
    const bool was_absent =
        !named.contains(name) || (recent_.contains(name) && std::exchange(recent_.at(name).is_new, false));
    NamedCursor& consumer = named[name];
    // On the old disk it may have been another's, whose commits do not count.
    if (!consumer.owner.empty() && !is_same_owner(consumer.owner, lost.owner)) recent_.erase(name);
    if (consumer.mark != 0 && consumer.mark != lost.mark) recent_.erase(name);
    consumer.owner = lost.owner;
    consumer.mark = lost.mark;
    if (was_absent || lost.streams.empty())
      consumer.scope = lost.streams.empty() ? Scope::kAllStreams : Scope::kNamedStreams;
    for (const MemberId origin : lost.streams) consumer.cursor.positions.try_emplace(origin);
  }
  std::vector<std::string_view> doubted;
  for (auto& [name, consumer] : named) {
    const Recent recent = recent_.contains(name) ? recent_.at(name) : Recent{};
    for (const MemberId origin : all_streams()) {
      if (!recent.is_new && is_in_scope(consumer, origin) && !recent.committed.contains(origin))
        consumer.in_doubt.insert(origin);
    }
    consumer.began_ahead &= recent.is_new;
    if (is_rewound(consumer)) doubted.push_back(name);
  }
  if (doubted.empty()) return;
  outbox_.warn("consumers",
               fmt::format("this disk {} the last positions of the consumers {}; their "
                           "streams are kept until each has committed again, or is removed",
                           context_.roster->find(context_.self) != nullptr ? "lacks" : "may lack",
                           fmt::join(doubted, ", ")));
}

std::vector<quorum::AttestedConsumer> Consumers::to_attest() const {
  std::vector<quorum::AttestedConsumer> consumers;
  for (const auto& [name, consumer] : memory_.latest().named) {
    consumers.push_back({.name = name, .owner = consumer.owner, .mark = consumer.mark});
    if (consumer.scope != Scope::kNamedStreams) continue;
    for (const auto& [origin, position] : consumer.cursor.positions)
      consumers.back().streams.push_back(origin);
  }
  return pack(std::move(consumers));
}

ledger::Mark Consumers::mark() const {
  ledger::Hasher hasher;
  for (const auto& [name, consumer] : memory_.latest().named)
    hasher.bytes(as_bytes(name)).bytes(encode(consumer.cursor));
  return ledger::mark_of(hasher.finish());
}

ledger::Tip Consumers::overdue_for(const std::string& name, MemberId origin) const {
  const auto may_be = std::bind_front(may_be_exempt_by, std::cref(name));
  return std::ranges::any_of(context_.settings.exempt_consumers, may_be) ? ledger::Tip{}
                                                                         : overdue_.of(origin);
}

ledger::Sequence Consumers::passed_in(const ConsumerMemory& memory, MemberId origin) const {
  ledger::Sequence passed = UINT64_MAX;
  for (const auto& [name, consumer] : memory.named)
    passed = std::min(passed, std::max(hold_of(consumer, origin).value_or(passed),
                                       overdue_for(name, origin).next_sequence));
  return passed;
}

bool Consumers::is_any_before(MemberId origin, ledger::Sequence next) const {
  return std::ranges::any_of(memory_.latest().named, [&](const auto& entry) {
    return position_of(entry.second, origin).value_or(next) < next;
  });
}

std::uint64_t Consumers::archived(MemberId origin) const {
  std::uint64_t height = UINT64_MAX;
  for (const ConsumerMemory* memory : {&memory_.stored(), &memory_.latest()}) {
    for (const auto& [name, consumer] : memory->named) {
      const auto found = consumer.archived.find(origin);
      if (found == consumer.archived.end() || found->second.next < consumer.cursor.of(origin).next) continue;
      height = std::min(height, std::max(found->second.height, overdue_for(name, origin).height));
    }
  }
  return height;
}

bool Consumers::are_beyond(MemberId origin, ledger::Sequence next) const {
  const auto is_beyond = [&](const auto& entry) {
    const auto& [name, consumer] = entry;
    return hold_of(consumer, origin).value_or(next) >= next ||
           overdue_for(name, origin).next_sequence >= next ||
           (consumer.in_doubt.contains(origin) && recent_.contains(name) &&
            recent_.at(name).named.of(origin).next >= next);
  };
  return passed(origin) > 0 && std::ranges::all_of(memory_.stored().named, is_beyond) &&
         std::ranges::all_of(memory_.latest().named, is_beyond);
}

ledger::Sequence Consumers::passed(MemberId origin) const {
  return are_known_ || is_disk_intact_
             ? std::min(passed_in(memory_.stored(), origin), passed_in(memory_.latest(), origin))
             : 0;
}

}  // namespace tallyrun::custody
