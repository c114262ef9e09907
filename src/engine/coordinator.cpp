#include "engine/coordinator.h"

#include "custody/trimming/consumer_bound.h"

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
    return parts_.commits.write_votes(occasion.peer, occasion.room, occasion.follows_heartbeat,
                                      occasion.is_thrifty, text);
  });
  const auto allows = [this](const ledger::Roster& next) {
    return parts_.beginning.allows_vote_for(next) && parts_.standstill.allows_vote_for(next);
  };
  parts_.succession.decide_with({std::bind_front(&custody::Freezes::propose, &parts_.freezes),
                                 std::bind_front(&custody::Freezes::agrees_to, &parts_.freezes), allows,
                                 std::bind_front(&custody::Standstill::on_moved, &parts_.standstill)});
  follow_roster(now);
  parts_.trimmer.recall_omissions();
  for (const MemberId origin : parts_.floors.take_overtrimmed()) parts_.trimmer.take_back_trim(origin);
  for (const MemberId origin : archive.origins()) on_growth(origin, archive.extent(origin).end);
  for (const auto& [origin, fork] : parts_.keeper.latest().forks) parts_.commits.halt(fork, now);
  parts_.commits.resume_halts(now);
  started_at_ = now;
  parts_.startup.begin(now);
  parts_.standings.begin(now);
  // In the same write that earns it a new mark. The start may yet be cut short.
  if (!parts_.standings.was_proven() && !parts_.is_first_start) parts_.ages.on_doubted(now);
}

Parts::Events Coordinator::events() {
  return {.on_synced =
              [this] {
                notes_.on_synced();
                parts_.attestations.on_stored();
                parts_.succession.wake();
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
              }};
}

void Coordinator::follow_roster(Instant now) {
  parts_.multicast.set_group(parts_.group(), now);
  service_.follow_roster();
  parts_.copies.follow_roster();
  parts_.spread.follow_roster();
  parts_.handover.follow_roster();
  parts_.floors.follow_roster();
  parts_.lists.follow_roster();
  parts_.floor_tally.follow_roster();
  parts_.replicator.follow_roster(now);
  parts_.commits.follow_roster();
  parts_.sweeper.follow_roster();
  parts_.standings.follow_roster();
  parts_.attestations.follow_roster(now);
  parts_.certifier.follow_roster();
  parts_.freezes.follow_roster(now);
  parts_.shortfalls.follow_roster();
  parts_.orderer.follow_roster();
  for (const ledger::Member* member : context_.roster->everybody()) follow_end(*member, now);
}

// What lies past the governors' end stays on the disk, so that they can still move it.
void Coordinator::follow_end(const ledger::Member& member, Instant now) {
  const ledger::StreamEnd* end = context_.end_of(member.id);
  parts_.feed.set(member.id, &custody::Feed::Stream::end,
                  end != nullptr ? std::optional{end->position()} : std::nullopt);
  if (end == nullptr) return;
  if (member.id == context_.self) {
    if (parts_.handover.beyond_end()) outbox_.alarm("roster", status({}, now).detail);
    return;
  }
  const std::optional<ledger::Boundary>& boundary = context_.withdrawals.of(member.id).removal;
  const bool is_dropped = boundary && boundary->tip == end->tip &&
                          parts_.commits.record().of(member.id).height <= end->tip.height;
  if (parts_.archive->extent(member.id).end.offset <= end->tip.offset || is_dropped) return;
  outbox_.alarm("roster", fmt::format("the roster ends the stream of {} before batches that this node holds; "
                                      "the governors should close it again, at this node",
                                      member.name));
}

void Coordinator::advance(Instant now) {
  if (now >= tick_at_) tick(now);
  parts_.succession.poll(now);
  parts_.standings.catch_up().set_log_incomplete(parts_.shortcut.is_underway());
  parts_.standings.poll(now);
  parts_.startup.poll(now);
  service_.poll(now);
  if (parts_.agreement.is_current(now) || now - started_at_ >= context_.periods.lease())
    parts_.replicator.trust_roster(now);
  parts_.attestations.poll();
  parts_.attester.poll(service_.was_leased() && service_.knows_roster(now), now);
  parts_.triage.set_door(service_.door(now));
  parts_.drafter.poll(now);
  parts_.saver.poll(now);
  offer_own_stream(now);  // before anybody is told that all hold a batch
  follow_commits(now);
  parts_.orderer.poll(service_.may_save_entries(now), now);
  gate_.poll(now);
  parts_.keeper.poll(now);
  parts_.floors.poll(now);
  parts_.syncer.poll(now);
  parts_.disks.poll(now);
  notes_.poll(now);
}

void Coordinator::follow_commits(Instant now) {
  parts_.commits.poll(now);
  if (!parts_.commits.moved().empty()) parts_.orderer.wake();
  hindsight_.poll(now);
  parts_.spread.on_committed(parts_.commits.point(context_.self).next_sequence);
  parts_.triage.on_committed(parts_.commits.point(context_.self).next_sequence);
  parts_.triage.poll(now);
  parts_.spread.poll(now);
  parts_.certifier.poll(now);
  parts_.signer.poll();
  if (parts_.feed.has_readers_of_commits() || parts_.spread.is_commit_awaited() ||
      parts_.certifier.is_awaited() || context_.is_voter(context_.self))
    commit_awaited_at_ = now;
  parts_.multicast.set_awaits_votes(now - commit_awaited_at_ < context_.periods.lease());
}

// A start may wait for long, and its own readers need not.
void Coordinator::offer_own_stream(Instant now) {
  const bool serves = service_.state(now) == custody::State::kServing;
  if (std::exchange(served_, serves) != serves)
    parts_.feed.set(context_.self, &custody::Feed::Stream::is_led_here, serves);
  if (service_.knows_log()) return parts_.feed.offer(context_.self, parts_.saver.published());
  if (!parts_.keeper.latest().own.recovering)
    parts_.feed.offer(context_.self, parts_.archive->extent(context_.self).durable.next_sequence);
}

void Coordinator::tick(Instant now) {
  parts_.context.periods = {parts_.multicast.heartbeat_period(), parts_.multicast.round_trip_max(),
                            parts_.multicast.heartbeat_period_vouched(now),
                            parts_.multicast.round_trip_vouched(now)};
  tick_at_ = now + context_.periods.heartbeat;
  parts_.shortcut.tick();
  parts_.archive->set_log_missing(log_missing() + parts_.shortcut.bytes_missing(),
                                  parts_.keeper.latest().own.recovering);
  parts_.replicator.tick(now);
  parts_.states.tick(now);
  parts_.commits.tick();
  parts_.signer.tick(now);
  parts_.mender.tick(now);
  parts_.downloads.tick(now);
  parts_.standbys.tick(now);
  parts_.rosters.tick(now);
  parts_.agreement.tick(now);
  parts_.lineages.tick();
  parts_.revocations.tick(now);
  parts_.branches.tick(now);
  parts_.sweeper.tick();
  parts_.freezes.tick(now);
  parts_.fork_detector.tick(now);
  parts_.remote_damage.tick(now);
  parts_.census.tick(now);
  parts_.handover.tick();
  parts_.shortfalls.tick(now);
  parts_.rescuer.tick(now);
  parts_.orphan_holder.tick(now);
  parts_.follower.tick(now);
  parts_.orderer.tick([this] { return health_.streams_behind(); }, now);
  parts_.beginning.tick();
  parts_.standstill.tick(now);
  parts_.allowances.tick(now);
  disputes_.tick(now);
  parts_.standings.tick(now);
  health_.tick(now);
  hindsight_.tick(now);
  parts_.feed.set_waiting(service_.failover().state() ? service_.failover().explain()
                                                      : health_.why_readers_wait(now));
  inbox_.tick();

  parts_.attestations.tick(now);
  parts_.consumers.tick(now);
  if (service_.has_begun()) parts_.replay_point.tick(now);
  trim(now);
  tell_of_absent(now);
}

// Until a quorum has told it, a node cannot tell whether it has lost consumers or announcements.
void Coordinator::trim(Instant now) {
  const bool knows_consumers = parts_.consumers.are_known();
  parts_.ages.tick(now);
  parts_.checkpoints.tick(haste_to_trim(now), now);
  bound_consumers(parts_.context, parts_.ages, parts_.floor_tally, parts_.checkpoints, parts_.consumers, now);
  parts_.floor_tally.tick(now);
  for (const ledger::Member* member : context_.roster->everybody())
    parts_.ages.on_voters_word(member->id, parts_.floor_tally.reached(member->id).ripe);
  const bool is_current = knows_consumers && service_.has_begun() && health_.streams_behind().empty();
  if (knows_consumers) {
    parts_.announcements.tick(is_current, now);
    parts_.watermark_signer.tick(parts_.startup.epoch(), now);
  }
  parts_.floor_signer.tick(parts_.startup.epoch(), knows_consumers, now);
  parts_.floor_taker.tick(now);
  parts_.erasures.tick(now);
  parts_.absences.tick(is_current, now);
  parts_.trimmer.tick(now);
  parts_.pins.tick(service_.failover().state().has_value(), now);
  parts_.lists.tick(now);
  parts_.copies.tick(now);
}

custody::Checkpoints::Haste Coordinator::haste_to_trim(Instant now) const {
  const auto awaits_floor = [&](MemberId peer) {
    return parts_.last_notes.of(peer).awaits_floor && parts_.multicast.is_live(peer, now);
  };
  return {.is_disk_full =
              parts_.replicator.is_full() || parts_.disks.is_nearly_full() || parts_.allowances.is_short(),
          .is_floor_awaited =
              parts_.floor_taker.awaits_proof() || std::ranges::any_of(context_.peers, awaits_floor)};
}

// At the least, a recovery has its epoch block to write.
std::uint64_t Coordinator::log_missing() const {
  if (!parts_.keeper.latest().own.recovering) return 0;
  const Offset had = std::max(parts_.archive->extent(context_.self).end.offset,
                              parts_.floors.known(context_.self).tip.offset);
  return std::max(parts_.standings.catch_up().end_vouched(), had + 1) - had;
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
       parts_.standings.next_deadline(), parts_.succession.next_deadline(), parts_.certifier.next_deadline(),
       parts_.orderer.next_deadline()});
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
  for (const MemberId former : actions.former_members_heard) parts_.rosters.tell(former, now);
}

void Coordinator::serve(multicast::Read read) {
  context_.run(
      context_.reads_of(read.origin),
      [this, read] { return parts_.archive->read_bytes(read.origin, read.range).value_or(Slice{}); },
      [this, id = read.id](Slice bytes, Instant now) {
        parts_.multicast.on_read(id, std::move(bytes), now);
      });
}

void Coordinator::on_note(MemberId peer, const custody::Note& note, Instant now) {
  // What has come of a block that the peer's last start left unfinished would spoil the next.
  const custody::Note before = std::exchange(parts_.last_notes[peer], note);
  if (before.pulse.epoch > 0 && before.pulse.epoch < note.pulse.epoch) parts_.replicator.wake(peer, now);
  parts_.standings.catch_up().on_heard(peer, now);
  parts_.rosters.on_heard_of({note.roster_version}, peer, now);
  if (note.roster_version <= context_.roster->version) parts_.agreement.on_note(peer, now);
  parts_.lists.on_note(peer, note, now);
  parts_.copies.on_note(peer, note);
  // A note that does not know of this start may be older than what was delivered before it.
  const bool is_fresh = note.echo.epoch == parts_.startup.epoch();
  if (note.saved && is_fresh) parts_.feed.on_announced(peer, *note.saved);
  if (is_fresh) end_inquiry_.on_note(peer, note);
  service_.on_note(peer, note, now);
  notes_.on_note(peer, note, now);
}

void Coordinator::on_growth(MemberId origin, const ledger::Tip& end) {
  parts_.commits.on_growth(origin, end);
  parts_.orderer.on_growth(origin, end);
  parts_.ages.on_end(origin, end.height);
  parts_.shortfalls.on_growth(origin, end);
  parts_.trimmer.on_growth(origin);
  if (origin != context_.self) parts_.syncer.on_growth(origin);
}

}  // namespace tallyrun::engine
