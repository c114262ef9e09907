#include "engine/parts.h"

namespace tallyrun::engine {
namespace {

multicast::Group group_of(const ledger::Roster& roster, MemberId self, const custody::Context* context) {
  multicast::Group group{.receiver_floor = roster.receiver_floor};
  for (const ledger::Member& member : roster.members) group.members.push_back({member.id, member.weight});
  // A removed node still calls on the members, which is how it hears of newer rosters.
  for (const ledger::Member& member : roster.former_members)
    member.id == self ? group.members.push_back({self, member.weight}) : group.former.push_back(member.id);
  group.pair_key = [context](MemberId peer) {
    const ledger::SigningKey* key = context->signing_key();
    const ledger::Member* member = context->roster->find(peer);
    const auto secret = key && member ? key->pair_secret(member->key(), context->network) : std::nullopt;
    // Without a shared secret nothing that is carried between the two is believed.
    return secret ? *secret
                  : *context->keys.front().pair_secret(context->keys.front().public_key(), context->network);
  };
  return group;
}

}  // namespace

Parts::Parts(const Settings& settings, Host host, std::unique_ptr<store::Archive> opened, Instant now)
    : archive{std::move(opened)},
      multicast{settings.multicast, group_of(*host.roster, settings.multicast.self, &context), host.seed,
                now},
      context{.settings = settings.custody,
              .self = settings.multicast.self,
              .network = host.roster->network,
              .archive = *archive,
              .carrier = multicast,
              .workers = host.workers,
              .random = Random{~host.seed},
              .keys = std::move(host.keys),
              .periods = {multicast.heartbeat_period(), multicast.round_trip_max()}},
      tick_at{now},
      choose_at{now} {
  context.use(std::move(host.roster));
  for (const store::Findings& findings : {archive->opening().origin, archive->opening().replicas}) {
    for (const std::string& warning : findings.warnings) context.warn("damage", warning);
  }
  follow_roster(now);
  for (const MemberId origin : archive->origins()) on_growth(origin, archive->extent(origin).end);
  for (const auto& [origin, fork] : keeper.latest().forks) halt(origin, now);
  startup.begin(now);
}

void Parts::follow_roster(Instant now) {
  multicast.set_group(group_of(*context.roster, context.self, &context), now);
  correspondents.resize(std::max(correspondents.size(), context.id_limit()));
  replicator.follow_roster(now);
  fences.follow_roster(now);
  for (const MemberId origin : context.origins) follow_catch_up(origin);
  for (const ledger::Member& former : context.roster->former_members) follow_end(former, now);
}

// What lies past the end stays on the disk, so that the governors can still move the end.
void Parts::follow_end(const ledger::Member& former, Instant now) {
  feed.set_end(former.id, former.end ? std::optional{ledger::Position::at(former.end->tip)} : std::nullopt);
  if (!former.end) return;
  if (former.id == context.self) {
    if (removals.beyond_end()) context.alarm("roster", status(now).detail);
    return;
  }
  if (former.end->trimmed) checkpoints.add({former.id, former.end->tip}, now);
  if (archive->extent(former.id).end.offset <= former.end->tip.offset) return;
  context.alarm("roster", fmt::format("the roster ends the stream of {} before batches that this node holds; "
                                      "the governors should close it again, at this node",
                                      former.name));
}

void Parts::advance(Instant now) {
  if (now >= tick_at) tick(now);
  jumps.poll();
  startup.poll(now);
  if (startup.settled()) keep_lease(now);
  consumers.confirm(std::min(renewal().counter, keeper.stored().counter), now);
  intake.set_door(door(now));
  intake.poll(now);
  saver.poll(now);
  spread.poll(now);
  keeper.poll(now);
  checkpoints.poll(now);
  disks.poll(now);
  post_headline(now);
  remind_silent_peers(now);
  // Were it read here and then lost with the disk, its sequence would be used again.
  if (service) feed.offer(context.self, std::min(saver.published(), spread.received_by_any()));
}

void Parts::tick(Instant now) {
  context.periods = {multicast.heartbeat_period(), multicast.round_trip_max()};
  tick_at = now + context.periods.heartbeat;
  replicator.tick(now);
  catch_up.tick(now);
  states.tick(now);
  mender.tick(now);
  downloads.tick(now);
  rosters.tick(now);

  fork_detector.tick(now);
  ages.tick(now);
  clearance.tick(service.has_value(), now);
  jumps.tick(now);
  if (service && door(now).closed != custody::Reason::kHalted) trimmer.tick(now);
  if (now >= choose_at) choose_prompt_peers(now);
  tell_of_absent(now);
  post_notes();
}

void Parts::keep_lease(Instant now) {
  if (!service) {
    service = Service{.base = startup.claim()->adopted, .raise_at = now + context.periods.background()};
    saver.begin(startup.incarnation(), archive->extent(context.self).end, startup.seal());
    lease.on_raised(keeper.latest().counter, now);
    feed.set_recovered(true);
  }
  if (consumers.take_hurry()) service->raise_at = awaited_at = now;
  if (now >= service->raise_at) {
    service->raise_at = now + context.periods.background();
    lease.on_raised(++keeper.change(now).counter, now);
  }
  service->was_leased |= renewal().at != kLongAgo;
}

Instant Parts::next_deadline() const {
  return std::min({tick_at, reminders.next_deadline(), service ? service->raise_at : kNever,
                   multicast.next_deadline(), startup.next_deadline(), intake.next_deadline(),
                   saver.next_deadline(), spread.next_deadline(), keeper.next_deadline(),
                   checkpoints.next_deadline(), disks.next_deadline()});
}

// Candidates come first, because a note may void them.
void Parts::carry_out(multicast::Actions& actions, Instant now) {
  replicator.on_candidates(std::move(actions.candidates));
  for (multicast::Extract& extract : actions.refetched) mender.on_refetched(std::move(extract));
  for (const multicast::Read& read : actions.reads) serve(read);
  for (const auto& [peer, text] : actions.notes) {
    const std::optional<custody::Note> note = custody::parse_note(text);
    if (note && context.is_peer(peer)) on_note(peer, *note, now);
    if (!note && !text.empty()) ++context.counters.malformed_messages;
  }
  for (const auto& [peer, text] : actions.messages) {
    const std::optional<custody::Message> message = custody::parse_message(text);
    if (message && context.is_peer(peer)) on_message(peer, *message, now);
    if (message && !context.is_peer(peer)) on_former_members_message(peer, *message);
    if (!message) ++context.counters.malformed_messages;
  }
  for (const MemberId former : actions.former_members_heard) removals.on_heard_from(former, now);
}

// It may have the rosters, and nothing else.
void Parts::on_former_members_message(MemberId former, const custody::Message& message) {
  const auto* request = std::get_if<custody::FragmentRequest>(&message);
  if (request != nullptr && !request->subject) rosters.on_fragment_request(former, *request);
}

void Parts::serve(const multicast::Read& read) {
  context.run(
      custody::Executor::kReads,
      [this, read] { return archive->read_bytes(read.origin, read.range).value_or(Slice{}); },
      [this, id = read.id](Slice bytes, Instant now) { multicast.on_read(id, std::move(bytes), now); });
}

void Parts::on_message(MemberId peer, const custody::Message& message, Instant now) {
  const bool is_download = std::holds_alternative<custody::FragmentRequest>(message) ||
                           std::holds_alternative<custody::Fragment>(message);
  if (!is_download && !fork_detector.has_time_for(peer)) return;
  if (const auto* query = std::get_if<custody::ChainQuery>(&message)) {
    // Until it has settled, this node cannot vouch for its own log.
    if (query->origin != context.self || service) fork_detector.on_chain_query(peer, *query);
  } else if (const auto* reply = std::get_if<custody::ChainReply>(&message)) {
    fork_detector.on_chain_reply(peer, *reply, now);
    if (context.roster->find_present_or_former(reply->query.origin))
      clearance.on_heard_of(reply->query.origin, reply->checkpoint, peer, now);
  } else if (const auto* confirmations = std::get_if<custody::Confirmations>(&message)) {
    if (service) clearance.on_confirmations(peer, *confirmations);
  } else if (const auto* query = std::get_if<custody::GapQuery>(&message)) {
    jumps.on_query(peer, *query);
  } else if (const auto* reply = std::get_if<custody::GapReply>(&message)) {
    jumps.on_reply(peer, *reply);
  } else if (const auto* fork = std::get_if<custody::Fork>(&message)) {
    if (!keeper.latest().forks.contains(fork->one.origin) && fork->is_proven(*context.roster))
      on_fork(*fork, now);
  } else if (const auto* removal = std::get_if<custody::Removal>(&message)) {
    rosters.on_heard_of(removal->roster_version, peer, now);
  } else if (const auto* held = std::get_if<custody::RosterDigest>(&message)) {
    rosters.on_digest(peer, *held, now);
  } else if (const auto* request = std::get_if<custody::FragmentRequest>(&message)) {
    request->subject ? checkpoints.on_fragment_request(peer, *request)
                     : rosters.on_fragment_request(peer, *request);
  } else if (const auto* fragment = std::get_if<custody::Fragment>(&message)) {
    const std::optional<Bytes> document = downloads.on_fragment(peer, *fragment, now);
    if (!document) return;
    fragment->subject ? on_checkpoint(*document, now) : rosters.on_fetched(peer, *document, now);
  }
}

void Parts::on_checkpoint(ByteView document, Instant now) {
  std::optional<ledger::Checkpoint> checkpoint = checkpoints.on_fetched(document, now);
  if (!checkpoint) return;
  jumps.on_checkpoint(*checkpoint, now);
  clearance.propose(*std::move(checkpoint), now);
}

void Parts::on_growth(MemberId origin, const ledger::Tip& end) {
  if (origin == context.self) return;
  feed.offer(origin, end.next_sequence);
  catch_up.on_held(origin, end.next_sequence);
  follow_catch_up(origin);
  if (index_of(origin) >= correspondents.size()) return;
  hurry_sync_for(origin);
  if (correspondents[index_of(origin)].wants_prompt) post_note(origin, true);
}

// A node that has never run has delivered nothing.
void Parts::follow_catch_up(MemberId origin) {
  feed.set_behind(origin, !first_start && !catch_up.is_current(origin));
}

// This node holds `fork.one`. If that is its own block on an old disk, the fork need not be a real one.
void Parts::on_contradiction(const custody::Fork& fork, Instant now) {
  if (fork.one.origin != context.self || !startup.yield_to_peers(now)) on_fork(fork, now);
}

void Parts::on_fork(const custody::Fork& fork, Instant now) {
  if (keeper.latest().forks.contains(fork.one.origin)) return;
  keeper.change(now).forks[fork.one.origin] = fork;
  multicast.send_message(fork.one.origin, custody::encode(fork));
  halt(fork.one.origin, now);
}

void Parts::halt(MemberId origin, Instant now) {
  const custody::Fork& fork = keeper.latest().forks.at(origin);
  context.alarm(
      "fork",
      fmt::format("{} has signed two histories, with block {} of incarnation {} and block {} of incarnation "
                  "{}: its stream is halted, and members may have delivered different batches of it",
                  context.name_of(origin), fork.one.height, fork.one.incarnation, fork.other.height,
                  fork.other.incarnation));
  feed.mark_forked(origin);
  if (context.roster->find_present_or_former(origin) != nullptr) replicator.set_open(origin, false, now);
}

}  // namespace tallyrun::engine
