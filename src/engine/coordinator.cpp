#include "engine/coordinator.h"

namespace tallyrun::engine {

Coordinator::Coordinator(const Settings& settings, Host host, std::unique_ptr<store::Archive> opened,
                         Instant now)
    : parts_{settings, std::move(host), std::move(opened), events(), now},
      notes_{parts_, service_, now},
      tick_at_{now} {
  const store::Archive& archive = *parts_.archive;
  for (const store::Findings& findings : {archive.opening().origin, archive.opening().replicas}) {
    for (const std::string& warning : findings.warnings) outbox_.warn("damage", warning);
  }
  parts_.multicast.write_votes_with([this](const multicast::VoteOccasion& occasion, Bytes& text) {
    return parts_.commits.write_votes(occasion.peer, occasion.room, occasion.follows_heartbeat, text);
  });
  follow_roster(now);
  for (const MemberId origin : archive.origins()) on_growth(origin, archive.extent(origin).end);
  for (const auto& [origin, fork] : parts_.keeper.latest().forks) halt(origin, now);
  parts_.incarnation_ends.begin_start(now);
  parts_.startup.begin(now);
  parts_.standings.begin(now);
}

Parts::Events Coordinator::events() {
  return {.on_synced =
              [this] {
                notes_.on_synced();
                parts_.cutoffs.on_stored();
              },
          .on_roster =
              [this](std::shared_ptr<const ledger::Roster> roster, Instant now) {
                parts_.context.use(std::move(roster));
                follow_roster(now);
              },
          .on_growth = std::bind_front(&Coordinator::on_growth, this),
          .on_offered =
              [this](MemberId origin) {
                notes_.on_offered(origin);
                parts_.commits.on_synced(origin, parts_.syncer.synced(origin));
              },
          .on_contradiction = std::bind_front(&Coordinator::on_contradiction, this),
          .on_fork = std::bind_front(&Coordinator::on_fork, this)};
}

void Coordinator::follow_roster(Instant now) {
  parts_.multicast.set_group(parts_.group(), now);
  parts_.shared_ids.follow_roster();
  service_.follow_roster();
  parts_.revocations.follow_roster();
  parts_.keepers.follow_roster();
  parts_.spread.follow_roster();
  parts_.handover.follow_roster();
  parts_.floors.follow_roster();
  parts_.releases.follow_roster(now);
  parts_.floor_fetcher.follow_roster();
  parts_.replicator.follow_roster(now);
  parts_.fences.follow_roster(now);
  parts_.commits.follow_roster();
  parts_.standings.follow_roster();
  parts_.certifier.follow_roster();
  parts_.cutoffs.follow_roster(now);
  parts_.fork_detector.follow_roster(now);
  // A roster that removed a member may have turned out void.
  for (const ledger::Member* member : context_.roster->everybody()) follow_end(*member, now);
}

// What lies past the end stays on the disk, so that the governors can still move the end.
void Coordinator::follow_end(const ledger::Member& member, Instant now) {
  parts_.feed.set(member.id, &custody::Feed::Stream::end,
                  member.end ? std::optional{member.end->position()} : std::nullopt);
  if (!member.end) return;
  if (member.id == context_.self) {
    if (parts_.handover.beyond_end()) outbox_.alarm("roster", status({}, now).detail);
    return;
  }
  if (parts_.archive->extent(member.id).end.offset <= member.end->tip.offset) return;
  outbox_.alarm("roster", fmt::format("the roster ends the stream of {} before batches that this node holds; "
                                      "the governors should close it again, at this node",
                                      member.name));
}

void Coordinator::advance(Instant now) {
  if (now >= tick_at_) tick(now);
  parts_.startup.poll(now);
  service_.poll(now);
  parts_.standings.poll(now);
  parts_.continuity.update_mark();
  if (parts_.startup.has_ever_settled()) parts_.incarnation_ends.on_known_to_elders(now);
  if (service_.has_begun()) parts_.incarnation_ends.end_start(now);
  parts_.vouching.on_renewed(service_.renewal().at);
  parts_.consumers.confirm(std::min(service_.renewal().counter, parts_.keeper.stored().own.counter), now);
  parts_.triage.set_door(service_.door(now));
  parts_.drafter.poll(now);
  parts_.saver.poll(now);
  if (service_.knows_log()) offer_own_stream();  // before anybody is told that all hold a batch
  follow_commits(now);
  parts_.keeper.poll(now);
  parts_.floors.poll(now);
  parts_.syncer.poll(now);
  parts_.disks.poll(now);
  notes_.poll(now);
}

void Coordinator::follow_commits(Instant now) {
  parts_.commits.poll(now);
  parts_.spread.on_committed(parts_.commits.point(context_.self).next_sequence);
  parts_.spread.poll(now);
  parts_.certifier.poll(now);
  parts_.signer.poll();
  if (parts_.feed.has_readers_of_commits() || parts_.spread.is_commit_awaited() ||
      parts_.certifier.is_awaited() || context_.is_voter(context_.self))
    commit_awaited_at_ = now;
  parts_.multicast.set_awaits_votes(now - commit_awaited_at_ < context_.periods.lease());
}

// Were it read here and then lost with the disk, its sequence would be used again.
void Coordinator::offer_own_stream() {
  const ledger::Sequence published = parts_.saver.published();
  parts_.continuity.on_shared(std::min(published, parts_.spread.held_by_any()));
  parts_.continuity.update_mark();
  parts_.feed.offer(context_.self, std::min(published, parts_.continuity.shared()));
}

// A start may wait for long, and its own ledger need not: what a peer has synced of the log stands.
void Coordinator::offer_own_stream_while_waiting() {
  const ledger::Sequence held = parts_.startup.shared();
  const ledger::Sequence end = parts_.archive->extent(context_.self).durable.next_sequence;
  if (held > 0) parts_.feed.offer(context_.self, std::min(held, end));
}

void Coordinator::tick(Instant now) {
  parts_.context.periods = {parts_.multicast.heartbeat_period(), parts_.multicast.round_trip_max(),
                            parts_.multicast.heartbeat_period_vouched(now),
                            parts_.multicast.round_trip_vouched(now)};
  tick_at_ = now + context_.periods.heartbeat;
  parts_.replicator.tick(now);
  parts_.states.tick(now);
  parts_.commits.tick(now);
  parts_.signer.tick(now);
  parts_.mender.tick(now);
  parts_.downloads.tick(now);
  parts_.rosters.tick(now);
  parts_.shared_ids.tick();
  parts_.agreement.tick(now);
  parts_.lineages.tick(now);
  parts_.vouching.tick(now);
  parts_.revocations.tick(now);
  parts_.fork_detector.tick(now);
  parts_.dead_ends.tick(now);
  parts_.remote_damage.tick(now);
  parts_.census.tick(now);
  parts_.cutoffs.tick(now);
  parts_.hearings.tick(now);
  lift_void_halts(now);
  parts_.void_blocks.tick(service_.has_begun() ? std::optional{parts_.startup.incarnation()} : std::nullopt);
  parts_.buried_blocks.tick(now);
  parts_.handover.tick();
  parts_.retrieval.tick(now);
  disputes_.tick(now);
  parts_.standings.tick(now);
  health_.tick(now);
  inbox_.tick();

  recollect_if_halted(now);
  parts_.ages.tick(now);
  parts_.floor_fetcher.tick(now);
  parts_.trimmer.tick(now);
  if (service_.has_begun()) {
    parts_.releases.tick(now);
    parts_.checkpointer.tick(now);
    parts_.releaser.set_proposal(context_.self, parts_.checkpointer.proposal());
    parts_.releaser.tick(now);
    if (const auto own = parts_.releaser.sign_proposal(context_.self))
      parts_.checkpointer.on_signed(context_.self, *own, now);
  }
  parts_.keepers.tick(now);
  if (!service_.knows_log()) offer_own_stream_while_waiting();
  tell_of_absent(now);
}

// The recovery of a stream that has forked may never end, and the erasing of others need not wait for it.
void Coordinator::recollect_if_halted(Instant now) {
  if (parts_.consumers.are_known() || !parts_.keeper.has_forked(context_.self) ||
      !parts_.startup.has_heard_everybody(now))
    return;
  parts_.doubt_holds(parts_.recollection.consumers(), now);
  parts_.consumers.on_recollected();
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
    outbox_.warn("absent",
                 fmt::format("slower than the receiver floor, so the origins no longer wait for: {}",
                             context_.names_of(gone)));
  }
  if (!back.empty())
    outbox_.inform("absent", fmt::format("above the receiver floor again: {}", context_.names_of(back)));
}

Instant Coordinator::next_deadline() const {
  return std::min(
      {tick_at_, notes_.next_deadline(), service_.next_deadline(), parts_.multicast.next_deadline(),
       parts_.startup.next_deadline(), parts_.drafter.next_deadline(), parts_.saver.next_deadline(),
       parts_.spread.next_deadline(), parts_.keeper.next_deadline(), parts_.floors.next_deadline(),
       parts_.syncer.next_deadline(), parts_.disks.next_deadline(), parts_.commits.next_deadline(),
       parts_.standings.next_deadline(), parts_.certifier.next_deadline()});
}

// Candidates come first, because a note may void them.
void Coordinator::carry_out(multicast::Actions& actions, Instant now) {
  parts_.replicator.on_candidates(std::move(actions.candidates));
  for (multicast::Extract& extract : actions.refetched) {
    parts_.lineages.on_refetched(extract);
    parts_.mender.on_refetched(std::move(extract), now);
  }
  for (const multicast::Read& read : actions.reads)
    parts_.peer_jobs.on_behalf_of(read.client, PeerJobs::Purpose::kRepair, [&] { serve(read); });
  for (const multicast::Dispute& dispute : actions.disputes) disputes_.on_dispute(dispute);
  for (const multicast::PeerMessage& heard : actions.notes) {
    const MemberId peer = heard.from;
    const std::optional<custody::Note> note = custody::parse_note(heard.text);
    if (note && context_.is_peer(peer)) inbox_.hear_note(peer, [&] { on_note(peer, *note, now); });
    if (!note && !heard.text.empty()) ++outbox_.counters.malformed_messages;
  }
  for (const auto& [peer, text] : actions.messages) {
    const absl::StatusOr<custody::Message> message = custody::parse_message(text);
    if (message.ok()) inbox_.on_message(peer, *message, now);
    if (absl::IsInvalidArgument(message.status())) ++outbox_.counters.malformed_messages;
  }
  for (const auto& [peer, text] : actions.votes) parts_.commits.on_votes(peer, text, now);
  // Votes come in nearly every poll, and concern no other part.
  if (!actions.votes.empty()) follow_commits(now);
  for (const MemberId former : actions.former_members_heard)
    parts_.rosters.on_former_member_heard(former, now);
}

void Coordinator::serve(multicast::Read read) {
  if (read.origin == context_.self) read.range = read.range.within({0, parts_.startup.vouches_until()});
  context_.run(
      context_.reads_of(read.origin),
      [this, read] { return parts_.archive->read_bytes(read.origin, read.range).value_or(Slice{}); },
      [this, id = read.id](Slice bytes, Instant now) {
        parts_.multicast.on_read(id, std::move(bytes), now);
      });
}

void Coordinator::on_note(MemberId peer, const custody::Note& note, Instant now) {
  parts_.last_notes[peer] = note;
  parts_.standings.catch_up().on_heard(peer, now);
  parts_.fences.on_note(peer, note, now);
  parts_.rosters.on_heard_of(note.roster_version, peer, now);
  if (note.roster_version <= parts_.rosters.version_seen()) parts_.agreement.on_note(peer, now);
  parts_.floor_fetcher.on_heard_of(peer, note.floor, peer, now);
  parts_.floor_fetcher.on_heard_of(context_.self, note.floor_held, peer, now);
  parts_.keepers.on_note(peer, note);
  parts_.releaser.on_note(peer, note, now);
  parts_.startup.on_note(peer, note, now);
  // A note that does not know of this start may be older than what was delivered before it.
  const bool is_fresh = note.promised == parts_.startup.incarnation();
  if (!service_.has_begun()) parts_.recollection.on_note(peer, note, is_fresh);
  if (service_.has_begun() && is_fresh) parts_.releases.on_note(peer, note);
  if (parts_.recollection.take_rumour()) parts_.doubt_holds({custody::kAnyConsumer}, now);
  parts_.incarnation_ends.on_note(peer, note, (is_fresh || note.claim) && parts_.agreement.is_current(now),
                                  now);
  if (note.saved && is_fresh) parts_.feed.on_announced(peer, *note.saved);
  service_.on_note(peer, note, now);
  notes_.on_note(peer, note, now);
}

void Coordinator::on_growth(MemberId origin, const ledger::Tip& end) {
  parts_.commits.on_growth(origin, end);
  parts_.ages.on_end(origin, end.height);
  parts_.retrieval.on_growth(origin, end);
  parts_.trimmer.on_growth(origin);
  if (origin != context_.self) parts_.syncer.on_growth(origin);
}

// This node holds `fork.one`. If that is its own block on an old disk, the fork need not be a real one.
void Coordinator::on_contradiction(MemberId witness, const custody::Fork& fork, Instant now) {
  if (fork.one.origin != context_.self || !parts_.startup.yields(fork, now))
    parts_.hearings.open(witness, fork, now);
}

void Coordinator::on_fork(const custody::Fork& fork, Instant now) {
  if (parts_.fork_detector.record(fork, now)) halt(fork.one.origin, now);
}

void Coordinator::halt(MemberId origin, Instant now) {
  const custody::Fork& fork = parts_.keeper.latest().forks.at(origin);
  outbox_.alarm(
      custody::kFork,
      fmt::format("{} has signed two histories, with block {} of incarnation {} and block {} of incarnation "
                  "{}: its stream is halted, and members may have delivered different batches of it",
                  context_.name_of(origin), fork.one.height, fork.one.incarnation, fork.other.height,
                  fork.other.incarnation));
  parts_.feed.set(origin, &custody::Feed::Stream::forked, true);
  if (context_.roster->find_present_or_former(origin) != nullptr)
    parts_.replicator.set_open(origin, false, now);
}

// This node was cut off from all who had the certificate, when it had to judge.
void Coordinator::lift_void_halts(Instant now) {
  const auto& forks = parts_.keeper.latest().forks;
  const auto found =
      std::ranges::find_if(forks, [&](const auto& it) { return parts_.cutoffs.dismisses(it.second); });
  if (found == forks.end()) return;
  const auto [origin, fork] = *found;
  outbox_.warn(custody::kFork,
               fmt::format("the fork of {} was none, since one of its blocks is void: its stream goes on",
                           context_.name_of(origin)));
  parts_.fork_detector.forget(origin, now);
  parts_.feed.set(origin, &custody::Feed::Stream::forked, false);
  if (origin != context_.self && !parts_.commits.is_halted(origin))
    parts_.replicator.set_open(origin, true, now);
  parts_.hearings.open(context_.self, fork, now);
  parts_.hearings.tick(now);  // another may have waited for this
}

}  // namespace tallyrun::engine
