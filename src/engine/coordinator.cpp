#include "engine/coordinator.h"

namespace tallyrun::engine {

Coordinator::Coordinator(const Settings& settings, Host host, std::unique_ptr<store::Archive> opened,
                         Instant now)
    : parts_{settings, std::move(host), std::move(opened), events(), now},
      notes_{parts_, service_, now},
      tick_at_{now} {
  const store::Archive& archive = *parts_.archive;
  for (const store::Findings& findings : {archive.opening().origin, archive.opening().replicas}) {
    for (const std::string& warning : findings.warnings) context_.warn("damage", warning);
  }
  follow_roster(now);
  for (const MemberId origin : archive.origins()) on_growth(origin, archive.extent(origin).end);
  for (const auto& [origin, fork] : parts_.keeper.latest().forks) halt(origin, now);
  if (!service_.is_first_start()) parts_.incarnation_ends.begin_start(now);
  parts_.startup.begin(now);
}

Parts::Events Coordinator::events() {
  return {.on_stored = [this](const custody::Memory& before) { notes_.on_stored(before); },
          .on_synced = [this](Instant) { notes_.post_all(); },
          .on_roster = std::bind_front(&Coordinator::follow_roster, this),
          .on_growth = std::bind_front(&Coordinator::on_growth, this),
          .on_contradiction = std::bind_front(&Coordinator::on_contradiction, this)};
}

void Coordinator::follow_roster(Instant now) {
  parts_.multicast.set_group(parts_.group(), now);
  notes_.follow_roster();
  service_.follow_roster();
  parts_.replicator.follow_roster(now);
  parts_.fences.follow_roster(now);
  for (const MemberId origin : context_.origins) follow_catch_up(origin);
  for (const ledger::Member& former : context_.roster->former_members) follow_end(former, now);
}

// What lies past the end stays on the disk, so that the governors can still move the end.
void Coordinator::follow_end(const ledger::Member& former, Instant now) {
  parts_.feed.set_end(former.id,
                      former.end ? std::optional{ledger::Position::at(former.end->tip)} : std::nullopt);
  if (!former.end) return;
  if (former.id == context_.self) {
    if (parts_.removals.beyond_end()) context_.alarm("roster", status(now).detail);
    return;
  }
  if (former.end->trimmed) parts_.checkpoints.add({former.id, former.end->tip}, now);
  if (parts_.archive->extent(former.id).end.offset <= former.end->tip.offset) return;
  context_.alarm("roster",
                 fmt::format("the roster ends the stream of {} before batches that this node holds; "
                             "the governors should close it again, at this node",
                             former.name));
}

void Coordinator::advance(Instant now) {
  if (now >= tick_at_) tick(now);
  parts_.jumps.poll();
  parts_.startup.poll(now);
  service_.poll(now);
  if (service_.has_begun()) parts_.incarnation_ends.end_start(now);
  parts_.consumers.confirm(std::min(service_.renewal().counter, parts_.keeper.stored().counter), now);
  parts_.triage.set_door(service_.door(now));
  parts_.drafter.poll(now);
  parts_.saver.poll(now);
  parts_.spread.poll(now);
  parts_.keeper.poll(now);
  parts_.checkpoints.poll(now);
  parts_.disks.poll(now);
  if (parts_.spread.is_awaited()) service_.on_awaited(now);
  notes_.poll(now);
  // Were it read here and then lost with the disk, its sequence would be used again.
  if (service_.has_begun())
    parts_.feed.offer(context_.self, std::min(parts_.saver.published(), parts_.spread.received_by_any()));
}

void Coordinator::tick(Instant now) {
  context_.periods = {parts_.multicast.heartbeat_period(), parts_.multicast.round_trip_max()};
  tick_at_ = now + context_.periods.heartbeat;
  parts_.replicator.tick(now);
  parts_.catch_up.tick(now);
  parts_.states.tick(now);
  parts_.mender.tick(now);
  parts_.downloads.tick(now);
  parts_.rosters.tick(now);

  parts_.fork_detector.tick(now);
  parts_.ages.tick(now);
  parts_.clearance.tick(service_.has_begun(), now);
  parts_.jumps.tick(now);
  const std::optional<custody::Reason> closed = service_.door(now).closed;
  if (service_.has_begun() && closed != custody::Reason::kHalted && closed != custody::Reason::kLeft)
    parts_.trimmer.tick(now);
  tell_of_absent(now);
  notes_.tick(now);
}

void Coordinator::tell_of_absent(Instant now) {
  const std::vector<MemberId> before = std::exchange(absent_, parts_.multicast.absent_members(now));
  std::vector<MemberId> gone, back;
  std::ranges::set_difference(absent_, before, std::back_inserter(gone));
  std::ranges::set_difference(before, absent_, std::back_inserter(back));
  std::erase_if(back, [&](MemberId member) {
    return member != context_.self && !parts_.multicast.is_live(member, now);
  });
  if (!gone.empty()) {
    context_.warn("absent",
                  fmt::format("slower than the receiver floor, so the origins no longer wait for: {}",
                              context_.names_of(gone)));
  }
  if (!back.empty())
    context_.inform("absent", fmt::format("above the receiver floor again: {}", context_.names_of(back)));
}

Instant Coordinator::next_deadline() const {
  return std::min({tick_at_, notes_.next_deadline(), service_.next_deadline(),
                   parts_.multicast.next_deadline(), parts_.startup.next_deadline(),
                   parts_.drafter.next_deadline(), parts_.saver.next_deadline(),
                   parts_.spread.next_deadline(), parts_.keeper.next_deadline(),
                   parts_.checkpoints.next_deadline(), parts_.disks.next_deadline()});
}

// Candidates come first, because a note may void them.
void Coordinator::carry_out(multicast::Actions& actions, Instant now) {
  parts_.replicator.on_candidates(std::move(actions.candidates));
  for (multicast::Extract& extract : actions.refetched) parts_.mender.on_refetched(std::move(extract));
  for (const multicast::Read& read : actions.reads) serve(read);
  for (const auto& [peer, text] : actions.notes) {
    const std::optional<custody::Note> note = custody::parse_note(text);
    if (note && context_.is_peer(peer)) on_note(peer, *note, now);
    if (!note && !text.empty()) ++context_.counters.malformed_messages;
  }
  for (const auto& [peer, text] : actions.messages) {
    const std::optional<custody::Message> message = custody::parse_message(text);
    if (message && context_.is_peer(peer)) on_message(peer, *message, now);
    if (message && !context_.is_peer(peer)) on_former_members_message(peer, *message);
    if (!message) ++context_.counters.malformed_messages;
  }
  for (const MemberId former : actions.former_members_heard) parts_.removals.on_heard_from(former, now);
}

void Coordinator::serve(const multicast::Read& read) {
  context_.run(
      custody::Executor::kReads,
      [this, read] { return parts_.archive->read_bytes(read.origin, read.range).value_or(Slice{}); },
      [this, id = read.id](Slice bytes, Instant now) {
        parts_.multicast.on_read(id, std::move(bytes), now);
      });
}

void Coordinator::on_note(MemberId peer, const custody::Note& note, Instant now) {
  parts_.fences.on_note(peer, note, now);
  parts_.rosters.on_heard_of(note.roster_version, peer, now);
  if (note.claim && note.claim->settled) parts_.clearance.withdraw_above(peer, note.checkpoint);
  parts_.clearance.on_heard_of(peer, note.checkpoint, peer, now);
  parts_.jumps.on_note(peer, note);
  parts_.startup.on_note(peer, note, now);
  parts_.handover.on_note(
      peer, note, service_.has_begun() && note.promised == parts_.startup.incarnation() && !note.answer);
  // A note that does not know of this start may be older than what was delivered before it.
  const bool is_fresh = note.promised == parts_.startup.incarnation();
  parts_.incarnation_ends.on_note(peer, note, is_fresh, now);
  if (note.saved && is_fresh) {
    parts_.catch_up.on_announced(peer, *note.saved);
    follow_catch_up(peer);
  }
  service_.on_note(peer, note, now);
  notes_.on_note(peer, note, now);
}

void Coordinator::on_message(MemberId peer, const custody::Message& message, Instant now) {
  const bool is_download = std::holds_alternative<custody::FragmentRequest>(message) ||
                           std::holds_alternative<custody::Fragment>(message);
  if (!is_download && !parts_.fork_detector.has_time_for(peer)) return;
  if (const auto* query = std::get_if<custody::ChainQuery>(&message)) {
    // Until it has settled, this node cannot vouch for its own log.
    if (query->origin != context_.self || service_.has_begun())
      parts_.fork_detector.on_chain_query(peer, *query);
  } else if (const auto* reply = std::get_if<custody::ChainReply>(&message)) {
    parts_.fork_detector.on_chain_reply(peer, *reply, now);
    if (context_.roster->find_present_or_former(reply->query.origin))
      parts_.clearance.on_heard_of(reply->query.origin, reply->checkpoint, peer, now);
  } else if (const auto* confirmations = std::get_if<custody::Confirmations>(&message)) {
    if (service_.has_begun()) parts_.clearance.on_confirmations(peer, *confirmations);
  } else if (const auto* query = std::get_if<custody::GapQuery>(&message)) {
    parts_.jumps.on_query(peer, *query);
  } else if (const auto* reply = std::get_if<custody::GapReply>(&message)) {
    parts_.jumps.on_reply(peer, *reply);
  } else if (const auto* query = std::get_if<custody::IncarnationQuery>(&message)) {
    if (service_.has_begun()) parts_.incarnation_ends.on_query(peer, *query);
  } else if (const auto* reply = std::get_if<custody::IncarnationEnd>(&message)) {
    parts_.incarnation_ends.on_reply(peer, *reply, now);
  } else if (const auto* fork = std::get_if<custody::Fork>(&message)) {
    if (!parts_.keeper.latest().forks.contains(fork->one.origin) && fork->is_proven(*context_.roster))
      on_fork(*fork, now);
  } else if (const auto* removal = std::get_if<custody::Removal>(&message)) {
    parts_.rosters.on_heard_of(removal->roster_version, peer, now);
  } else if (const auto* held = std::get_if<custody::RosterDigest>(&message)) {
    parts_.rosters.on_digest(peer, *held, now);
  } else if (const auto* request = std::get_if<custody::FragmentRequest>(&message)) {
    request->subject ? parts_.checkpoints.on_fragment_request(peer, *request)
                     : parts_.rosters.on_fragment_request(peer, *request);
  } else if (const auto* fragment = std::get_if<custody::Fragment>(&message)) {
    const std::optional<Bytes> document = parts_.downloads.on_fragment(peer, *fragment, now);
    if (!document) return;
    fragment->subject ? on_checkpoint(*document, now) : parts_.rosters.on_fetched(peer, *document, now);
  }
}

// It may have the rosters, and nothing else.
void Coordinator::on_former_members_message(MemberId former, const custody::Message& message) {
  const auto* request = std::get_if<custody::FragmentRequest>(&message);
  if (request != nullptr && !request->subject) parts_.rosters.on_fragment_request(former, *request);
}

void Coordinator::on_checkpoint(ByteView document, Instant now) {
  std::optional<ledger::Checkpoint> checkpoint = parts_.checkpoints.on_fetched(document, now);
  if (!checkpoint) return;
  parts_.jumps.on_checkpoint(*checkpoint, now);
  parts_.clearance.propose(*std::move(checkpoint), now);
}

void Coordinator::on_growth(MemberId origin, const ledger::Tip& end) {
  if (origin == context_.self) return;
  parts_.feed.offer(origin, end.next_sequence);
  parts_.catch_up.on_held(origin, end.next_sequence);
  follow_catch_up(origin);
  notes_.on_growth(origin);
}

// A node that has never run has delivered nothing.
void Coordinator::follow_catch_up(MemberId origin) {
  parts_.feed.set_behind(origin, !service_.is_first_start() && !parts_.catch_up.is_current(origin));
}

// This node holds `fork.one`. If that is its own block on an old disk, the fork need not be a real one.
void Coordinator::on_contradiction(const custody::Fork& fork, Instant now) {
  if (fork.one.origin != context_.self || !parts_.startup.yield_to_peers(now)) on_fork(fork, now);
}

void Coordinator::on_fork(const custody::Fork& fork, Instant now) {
  if (parts_.keeper.latest().forks.contains(fork.one.origin)) return;
  parts_.keeper.change(now).forks[fork.one.origin] = fork;
  parts_.multicast.send_message(fork.one.origin, custody::encode(fork));
  halt(fork.one.origin, now);
}

void Coordinator::halt(MemberId origin, Instant now) {
  const custody::Fork& fork = parts_.keeper.latest().forks.at(origin);
  context_.alarm(
      "fork",
      fmt::format("{} has signed two histories, with block {} of incarnation {} and block {} of incarnation "
                  "{}: its stream is halted, and members may have delivered different batches of it",
                  context_.name_of(origin), fork.one.height, fork.one.incarnation, fork.other.height,
                  fork.other.incarnation));
  parts_.feed.mark_forked(origin);
  if (context_.roster->find_present_or_former(origin) != nullptr)
    parts_.replicator.set_open(origin, false, now);
}

}  // namespace tallyrun::engine
