#include "engine/engine.h"

#include "custody/delivering/inventory.h"
#include "custody/delivering/walk.h"
#include "custody/keeping/migration.h"
#include "custody/ordering/order_reader.h"
#include "engine/coordinator.h"
#include "ledger/roster_chain.h"

namespace tallyrun::engine {

absl::Status format(store::FileSystem& files, const store::Settings& settings) {
  TALLYRUN_TRY(store::Archive::check_unused(files, settings));
  const absl::StatusOr<std::unique_ptr<store::Archive>> archive = store::Archive::open(files, settings);
  TALLYRUN_TRY(archive);
  return custody::Keeper::format(**archive);
}

absl::StatusOr<std::unique_ptr<Engine>> Engine::open(const Settings& settings, Host host, Instant now) {
  const MemberId self = settings.multicast.self;
  TALLYRUN_CHECK(settings.custody.block_bytes_max() <= settings.multicast.block_bytes_max);
  store::Settings store_settings = settings.store;
  store_settings.owner = {host.roster->network, self};
  store_settings.migrate_record = custody::migrate_record;
  absl::StatusOr<std::unique_ptr<store::Archive>> archive = store::Archive::open(host.files, store_settings);
  TALLYRUN_TRY(archive);
  TALLYRUN_TRY(custody::Rosters::check_format(**archive));

  const auto configured = host.roster;
  host.roster = custody::Rosters::in_force(configured, **archive);
  if (host.roster->find_present_or_former(self) == nullptr) {
    return absl::FailedPreconditionError(
        fmt::format("this member is not in roster version {}", host.roster->version));
  }
  auto coordinator = std::make_unique<Coordinator>(settings, std::move(host), *std::move(archive), now);
  Parts& parts = coordinator->parts();
  if (parts.context.signing_key() == nullptr &&
      coordinator->service().state(now) != custody::State::kRemoved) {
    return absl::FailedPreconditionError("the roster lists none of this node's keys");
  }
  parts.rosters.begin(configured);
  std::unique_ptr<Engine> engine{new Engine{std::move(coordinator), configured}};
  if (const absl::Status taken = engine->take_roster_file(configured, now); !taken.ok())
    parts.outbox.warn("roster", "in the roster file: " + std::string{taken.message()});
  return engine;
}

Engine::Engine(std::unique_ptr<Coordinator> coordinator, std::shared_ptr<const ledger::Roster> configured)
    : coordinator_{std::move(coordinator)},
      parts_{coordinator_->parts()},
      announced_roster_{std::move(configured)} {}
Engine::~Engine() = default;

void Engine::on_datagram(const Arrival& arrival, Instant now) { parts_.multicast.on_datagram(arrival, now); }

void Engine::on_burst(const multicast::Burst& burst, Instant now) { parts_.multicast.on_burst(burst, now); }

Output Engine::poll(Instant now) {
  Output output;
  // What a peer has said may call for a reply, or let a batch in.
  for (bool heard = true; heard;) {
    coordinator_->advance(now);
    multicast::Actions actions = parts_.multicast.poll(now);
    heard = !actions.notes.empty() || !actions.messages.empty();
    coordinator_->carry_out(actions, now);
    std::move(actions.trains.begin(), actions.trains.end(), std::back_inserter(output.trains));
  }
  parts_.feed.wake_subscribers();
  output.notices = take_notices();
  output.restarting = coordinator_->service().failover().take_restarting();
  output.outdated = coordinator_->service().failover().take_outdated();
  if (announced_roster_ != parts_.context.roster) {
    output.roster = announced_roster_ = parts_.context.roster;
  }
  return output;
}

std::vector<custody::Notice> Engine::take_notices() { return parts_.outbox.take_notices(); }

void Engine::on_sent(Instant now) { parts_.multicast.on_sent(now); }

Instant Engine::next_deadline() const { return coordinator_->next_deadline(); }

const multicast::Pace& Engine::pace() const { return parts_.multicast.pace(); }

void Engine::on_verdict(MemberId peer, const Verdict& verdict, Instant now) {
  coordinator_->service().failover().on_verdict(peer, verdict, now);
}

void Engine::on_turned_away(MemberId peer, Candidacy candidacy, Instant now) {
  parts_.standbys.on_turned_away(peer, candidacy, now);
}

Candidacy Engine::candidacy() const { return coordinator_->service().failover().candidacy(); }

absl::Status Engine::check_not_replaced(Instant now) const {
  if (!coordinator_->service().may_be_replaced(now)) return absl::OkStatus();
  return absl::UnavailableError("the node is out of touch, and this member's other node may have taken over");
}

Duration Engine::lease() const { return parts_.context.periods.own_lease(); }

void Engine::submit(ledger::Batch batch, Instant deadline, custody::OnOutcome on_outcome, Instant now) {
  custody::Submission submission{.batch = std::move(batch), .arrived = now, .deadline = deadline};
  submission.callbacks.push_back(std::move(on_outcome));
  parts_.triage.submit(std::move(submission), now);
}

void Engine::await(const ledger::Receipt& receipt, custody::Level level, Instant deadline,
                   custody::OnDone on_done, Instant now, std::function<bool()> has_left, bool knows_commit) {
  const Service& service = coordinator_->service();
  if (!service.has_begun() && !(service.knows_log() && state(now) == custody::State::kRemoved))
    return on_done(absl::UnavailableError("the node is still starting"));
  auto answer = [this, may_be_old = service.may_be_old(), sequence = receipt.sequence,
                 doubt = check_not_replaced(now),
                 on_done = std::move(on_done)](const absl::Status& status) mutable {
    if (may_be_old && !parts_.spread.is_beyond_end(sequence) &&
        (absl::IsNotFound(status) || absl::IsFailedPrecondition(status)))
      return on_done(
          absl::UnavailableError("this member was removed, and its disk may be old; ask another member"));
    if (absl::IsNotFound(status) && !doubt.ok()) return on_done(doubt);
    if (!absl::IsNotFound(status) || !parts_.keeper.has_forked(parts_.context.self)) return on_done(status);
    on_done(absl::FailedPreconditionError(
        "this member's stream has forked, and the other history may have the batch"));
  };
  parts_.spread.await(receipt, level, {deadline, std::move(answer), std::move(has_left), knows_commit}, now);
}

void Engine::follow(const ledger::Receipt& receipt, ledger::Number number, Instant deadline,
                    custody::OnReceipt on_receipt, Instant now, std::function<bool()> has_left) {
  parts_.follower.follow({receipt, number, deadline, std::move(on_receipt), std::move(has_left)}, now);
}

void Engine::certify(const ledger::Receipt& receipt, Instant deadline, custody::OnCertificate on_certificate,
                     Instant now, std::function<bool()> has_left) {
  custody::Certifier::Waiter waiter{deadline, std::move(on_certificate), has_left};
  auto on_commit = [this, sequence = receipt.sequence,
                    waiter = std::move(waiter)](const absl::Status& status) mutable {
    status.ok() ? parts_.certifier.certify(sequence, std::move(waiter)) : waiter.on_certificate(status);
  };
  await(receipt, custody::Level::kCommitted, deadline, std::move(on_commit), now, std::move(has_left));
}

void Engine::certify_cut(Instant deadline, custody::OnCertificate on_certificate, Instant now,
                         std::function<bool()> has_left) {
  if (const absl::Status status = may_claim(Claim::kCut, now); !status.ok()) return on_certificate(status);
  parts_.certifier.certify_cut({deadline, std::move(on_certificate), std::move(has_left)});
}

absl::StatusOr<std::uint64_t> Engine::high_water(ledger::ProducerId producer) const {
  if (!coordinator_->service().has_begun()) return absl::UnavailableError("the node is still starting");
  if (parts_.keeper.has_forked(parts_.context.self))
    return absl::FailedPreconditionError(
        "this member's stream has forked, and each history has its own numbers");
  return parts_.retries.numbers().highest(producer).value_or(0);
}

// The key's last user may have left batches under way. If the next one gave such a number to an equal
// payload, nobody could tell the two apart after a restart.
std::uint64_t Engine::fresh_number(ledger::ProducerId producer) const {
  // A batch that waits may be forged, and must not use up the numbers.
  constexpr std::uint64_t kLeadMax = 1 << 20;
  const std::uint64_t taken =
      std::max(parts_.fresh_numbers.of(producer) - 1, parts_.saver.highest_saving(producer));
  return parts_.triage.room().highest_within({producer, taken}, {producer, taken + kLeadMax}).second + 1;
}

custody::Delivery& Engine::delivery() { return parts_.feed; }

std::unique_ptr<custody::OrderedSubscription> Engine::subscribe_in_order(const custody::OrderPosition& after,
                                                                         std::function<void()> wake) {
  return std::make_unique<custody::OrderReader>(*parts_.archive, parts_.feed, parts_.cuts, after,
                                                std::move(wake));
}

absl::StatusOr<ledger::Cursor> Engine::cursor_after_cut(std::uint64_t number) const {
  const absl::StatusOr<std::vector<order::Milestone>> cuts = parts_.cuts.read(number);
  TALLYRUN_TRY(cuts);
  if (cuts->empty()) return absl::UnavailableError(fmt::format("this node has yet to reach cut {}", number));
  ledger::Cursor cursor;
  for (std::size_t index = 0; index < cuts->front().batches.size(); ++index)
    cursor.positions[member_at(index)] = {ledger::kFirstSequence +
                                          cuts->front().batches.of(member_at(index))};
  return cursor;
}

absl::StatusOr<custody::OrderPosition> Engine::position_after_cut(std::uint64_t number) const {
  const absl::StatusOr<std::vector<order::Milestone>> cuts = parts_.cuts.read(number);
  TALLYRUN_TRY(cuts);
  if (cuts->empty()) return absl::UnavailableError(fmt::format("this node has yet to reach cut {}", number));
  return custody::OrderPosition{number, cuts->front().digest};
}

std::shared_ptr<const custody::Inventory> Engine::inventory() const {
  MemberMap<ledger::Tip> committed;
  MemberMap<ledger::Sequence> released;
  std::set<MemberId> stranded, halted, unmended;
  for (const ledger::Member* member : roster()->everybody()) {
    committed[member->id] = parts_.commits.point(member->id);
    released[member->id] = std::max(parts_.announcements.confirmed(member->id),
                                    parts_.floors.voted(member->id).tip.next_sequence);
    const auto stop = parts_.feed.stream(member->id).short_of_end;
    if (parts_.context.end_of(member->id) == nullptr && stop &&
        stop->kind == custody::StreamFault::Kind::kIncomplete)
      stranded.insert(member->id);
    if (parts_.commits.is_halted(member->id)) halted.insert(member->id);
    if (parts_.feed.stream(member->id).unmended) unmended.insert(member->id);
  }
  return std::make_shared<const custody::Inventory>(
      parts_.context.archive, roster(), std::move(committed), std::move(stranded), std::move(halted),
      parts_.feed.trusts_ends(), std::move(unmended), std::move(released));
}

absl::Status Engine::check_keeps_consumers(Instant now) const {
  if (!stands_by(state(now))) return absl::OkStatus();
  return absl::UnavailableError(coordinator_->service().failover().explain());
}

void Engine::commit(const std::string& consumer, const ledger::Cursor& cursor, custody::OnDone on_done,
                    Instant now, custody::Scope scope, custody::Rewind rewind) {
  if (const absl::Status status = check_keeps_consumers(now); !status.ok()) return on_done(status);
  parts_.consumers.commit(consumer, cursor, scope, rewind, std::move(on_done), now);
}

absl::Status Engine::enrol(const std::string& consumer, const ledger::Cursor& cursor, custody::Scope scope,
                           Instant now) {
  TALLYRUN_TRY(check_keeps_consumers(now));
  return parts_.consumers.enrol(consumer, cursor, scope, now);
}

absl::Status Engine::act_as(const custody::Caller& caller, const std::string& consumer,
                            const std::function<void()>& act, Instant now) {
  if (!consumer.empty()) TALLYRUN_TRY(check_keeps_consumers(now));
  return parts_.consumers.act_as(caller, consumer, act, now);
}

void Engine::remove_consumer(const std::string& consumer, custody::OnDone on_done, Instant now) {
  if (const absl::Status status = check_keeps_consumers(now); !status.ok()) return on_done(status);
  if (!coordinator_->service().has_begun() && !parts_.consumers.are_known())
    return on_done(absl::UnavailableError("the node does not know yet which consumers it has had"));
  parts_.consumers.remove(consumer, std::move(on_done), now);
}

void Engine::resume(const std::string& consumer, const custody::Interest& interest,
                    custody::OnResumed on_resumed, Instant now) {
  if (const absl::Status status = check_keeps_consumers(now); !status.ok()) return on_resumed(status);
  if (!coordinator_->service().has_begun() && state(now) != custody::State::kRemoved)
    return on_resumed(absl::UnavailableError("the node does not know yet whether its disk is current"));
  const auto is_brought = [&](MemberId origin) { return interest.cursor.positions.contains(origin); };
  const bool brings_all = interest.origins.empty() ? is_brought(parts_.context.self) &&
                                                         std::ranges::all_of(parts_.context.peers, is_brought)
                                                   : std::ranges::all_of(interest.origins, is_brought);
  if (const absl::Status status = check_not_replaced(now); !brings_all && !status.ok())
    return on_resumed(status);
  parts_.consumers.resume(consumer, interest, std::move(on_resumed), now);
}

std::vector<custody::Consumer> Engine::consumers() const { return parts_.consumers.list(); }

Instant Engine::consumers_taken_over_at() const { return parts_.consumers.taken_over_at(); }

absl::Status Engine::declare_current(Instant) {
  if (const Failover& failover = coordinator_->service().failover(); failover.has_rival())
    return absl::FailedPreconditionError(failover.explain());
  TALLYRUN_TRY(parts_.startup.declare_current());
  parts_.outbox.warn("recovery", "the operator has declared that this disk has not gone back");
  return absl::OkStatus();
}

absl::StatusOr<ledger::Checkpoint> Engine::checkpoint(MemberId origin, bool at_end) const {
  const custody::Context& context = parts_.context;
  if (!context.roster->find_present_or_former(origin)) return absl::NotFoundError("there is no such member");
  const ledger::Checkpoint& floor = parts_.floors.stored(origin);
  const ledger::Tip end = parts_.archive->extent(origin).end;
  const bool is_floor_sound = floor.is_sound(context.network);
  if (is_floor_sound && !at_end) return floor;
  if (const auto last = parts_.checkpoint_at_end(origin);
      last && last->last_read && last->is_sound(context.network))
    return *last;
  if (is_floor_sound && floor.tip.next_sequence >= end.next_sequence) return floor;
  if (end.next_sequence == ledger::kFirstSequence)
    return absl::FailedPreconditionError("this node holds nothing of that stream");
  if (origin == context.self && coordinator_->service().has_begun()) return parts_.saver.checkpoint();

  if (const auto checkpoint = parts_.states.checkpoint_at(origin, end))
    return custody::before_epoch_blocks(*parts_.archive, context.network, *checkpoint);
  const bool is_damaged =
      std::ranges::count(parts_.archive->proven_damage(), origin, &store::Damage::origin) > 0;
  return absl::UnavailableError(
      is_damaged ? "this node cannot tell which numbers the damaged batches used; ask another that holds them"
                 : "this node cannot vouch for the end of that stream now; ask again, or ask another");
}

const ledger::Seal& Engine::seal_at_floor(MemberId origin) const { return parts_.floors.stored(origin).seal; }

void Engine::compare_copies(MemberId origin, custody::OnCopies on_copies, Instant now) {
  parts_.census.take(origin, std::move(on_copies), now);
}

absl::Status Engine::set_roster(const std::shared_ptr<const ledger::Roster>& roster, Instant now) {
  TALLYRUN_TRY(parts_.check_start_of_order(*roster));
  parts_.succession.wake();
  return parts_.rosters.adopt(roster, ledger::Source::kOperator, now);
}

absl::Status Engine::take_roster_file(const std::shared_ptr<const ledger::Roster>& roster, Instant now) {
  if (roster == parts_.context.roster) return absl::OkStatus();
  const absl::Status taken = set_roster(roster, now);
  return standing_of(*roster, *parts_.context.roster) == ledger::Standing::kKnown ? absl::OkStatus() : taken;
}

void Engine::apply_roster(std::shared_ptr<const ledger::Roster> roster, custody::OnDone on_done,
                          Instant now) {
  if (const absl::Status start = parts_.check_start_of_order(*roster); !start.ok()) return on_done(start);
  parts_.succession.wake();
  parts_.rosters.apply(std::move(roster), std::move(on_done), now);
}

std::shared_ptr<const ledger::Roster> Engine::roster() const { return parts_.context.roster; }

ledger::SigningKey Engine::member_key() const {
  const ledger::SigningKey* const key = parts_.context.signing_key();
  return key != nullptr ? *key : parts_.context.keys.front();
}

void Engine::add_key(const ledger::SigningKey& key, Instant now) {
  parts_.context.keys.push_back(key);
  coordinator_->follow_roster(now);
}

void Engine::set_memory(const Memory& memory) {
  parts_.multicast.set_memory(memory.multicast_bytes);
  parts_.context.settings.memory_bytes = memory.custody_bytes;
  parts_.archive->set_cache_bytes(memory.cache_bytes);
}

void Engine::retire(Instant now, Farewell farewell) {
  if (farewell == Farewell::kRestarting) coordinator_->service().failover().announce_restart(now);
  coordinator_->service().retire();
  parts_.multicast.retire(now);
  parts_.keeper.flush(now);
  parts_.states.stop();
}

bool Engine::retired(Instant now) const {
  return parts_.startup.is_stopped() && (parts_.keeper.is_idle() || parts_.keeper.is_failing()) &&
         parts_.states.is_stored() && parts_.multicast.retired(now);
}

absl::Status Engine::may_claim(Claim claim, Instant now, std::span<const MemberId> origins) const {
  return coordinator_->gate().check(claim, origins, now);
}

std::optional<ledger::Position> Engine::find_new(MemberId origin, NewSearch& search, Instant now) const {
  const std::optional<ledger::Position> place = coordinator_->gate().find_new(origin, search, now);
  const std::optional<store::Omission> omitted = parts_.archive->extent(origin).omitted;
  if (place && omitted && !search.is_recalled && place->next < omitted->end.next_sequence)
    return ledger::Position{omitted->end.next_sequence};
  return place;
}

bool Engine::has_gone_back() const { return parts_.standings.has_gone_back(); }

bool Engine::may_lag(MemberId origin) const { return parts_.standings.may_lag(origin); }

bool Engine::is_catching_up(Instant) const { return coordinator_->health().owes_anything(); }

bool Engine::is_not_committing(Instant now) const {
  return std::ranges::count(coordinator_->health().streams_not_committing(now), parts_.context.self) > 0;
}

custody::State Engine::state(Instant now) const { return coordinator_->service().state(now); }

Status Engine::status(Instant now, bool brief) const {
  Status status{.multicast = parts_.multicast.status(now)};
  std::set<MemberId> origins;
  for (const multicast::MemberStatus& member : status.multicast.members) {
    if (!brief || member.relay_share > 0) origins.insert(member.id);
  }
  for (const ledger::Member& former : parts_.context.roster->former_members) {
    if (!brief) origins.insert(former.id);
  }
  status.custody = coordinator_->status(std::vector(origins.begin(), origins.end()), now);
  return status;
}

}  // namespace tallyrun::engine
