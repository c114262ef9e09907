#include "custody/trimming/releaser.h"

namespace tallyrun::custody {

Duration Releaser::Lag::update(std::uint64_t reached, std::uint64_t wanted, Instant now) {
  if (reached >= std::min(goal, wanted)) *this = {wanted, now};
  return now - since;
}

// A start names none, since the same height may then be of another history.
void Releaser::on_note(MemberId origin, const Note& note, Instant now) {
  const std::uint64_t height = note.proposal;
  std::optional<Proposal>& held = streams_[origin].proposal;
  if (held && held->checkpoint.tip.height == height) return;
  if (height == 0) return held.reset();
  downloads_.fetch({Subject::Kind::kProposal, origin}, origin, floors_.size_max(origin), now);
}

void Releaser::on_fetched(MemberId origin, ByteView document) {
  const absl::StatusOr<ledger::Checkpoint> checkpoint = ledger::parse_checkpoint(document);
  if (checkpoint.ok() && checkpoint->origin == origin && checkpoint->is_sound(context_.network))
    return set_proposal(origin, &*checkpoint);
  ++outbox_.counters.malformed_messages;
}

void Releaser::set_proposal(MemberId origin, const ledger::Checkpoint* checkpoint) {
  std::optional<Proposal>& proposal = streams_[origin].proposal;
  if (checkpoint == nullptr) return proposal.reset();
  if (!proposal || proposal->checkpoint != *checkpoint) proposal = {*checkpoint};
}

Keeping Releaser::answer(MemberId peer, const KeepingQuery& query, ledger::Incarnation incarnation,
                         bool in_service) {
  const std::vector<store::Damage> damage = context_.archive.proven_damage();
  Keeping keeping{.incarnation = incarnation, .roster = keepers_.roster()};
  for (const MemberId origin : query.origins) {
    const bool is_sound = std::ranges::count(damage, origin, &store::Damage::origin) == 0;
    const ledger::Sequence released = in_service ? releases_.released(origin) : 0;
    keeping.words[origin] = {.released = sources_.keeper.has_forked(origin) ? 0 : released,
                             .kept = is_sound ? committed(origin) : ledger::kFirstSequence,
                             .floor = floors_.height(origin),
                             .is_willing = in_service && released >= wanted(origin),
                             .kept_from = is_sound ? kept_from(origin) : UINT64_MAX};
  }
  if (in_service && keeping.words.contains(peer)) keeping.proposal = sign_proposal(peer);
  return keeping;
}

std::optional<Keeping::Signed> Releaser::sign_proposal(MemberId origin) {
  std::optional<Proposal>& proposal = streams_[origin].proposal;
  const ledger::SigningKey* key = context_.signing_key();
  if (!proposal || key == nullptr || !context_.is_voter(context_.self) ||
      !is_ripe(*proposal, std::min({releases_.released(origin), releasable(origin), committed(origin)})))
    return std::nullopt;
  if (!proposal->signature || proposal->signature->first != context_.roster->version) {
    proposal->signature = {context_.roster->version,
                           key->sign(proposal->checkpoint.digest(context_.network))};
    ++outbox_.counters.checkpoints_signed;
  }
  return {{proposal->checkpoint.tip.mark, proposal->signature->second}};
}

ledger::Sequence Releaser::committed(MemberId origin) const {
  return std::clamp(sources_.feed.stream(origin).committed, ledger::kFirstSequence,
                    context_.archive.extent(origin).durable.next_sequence);
}

ledger::Sequence Releaser::kept_from(MemberId origin) const {
  const ledger::Sequence first = std::max(floors_.known_base(origin).tip.next_sequence,
                                          context_.archive.extent(origin).begin.next_sequence);
  return first > releases_.floor_at(origin) ? first : 0;
}

// No more is released than somebody has use for, since a new consumer can hold only the rest.
ledger::Sequence Releaser::wanted(MemberId origin) const {
  const std::optional<Proposal>& proposal = streams_.of(origin).proposal;
  return std::max(proposal ? proposal->checkpoint.tip.next_sequence : 0, sources_.fetcher.shown(origin));
}

// A stream that has forked, or may have, is evidence, and stays as it is.
ledger::Sequence Releaser::releasable(MemberId origin) const {
  const std::optional<Proposal>& proposal = streams_.of(origin).proposal;
  const bool may_differ = proposal && proposal->place != Place::kOnChain &&
                          proposal->checkpoint.tip.height <= context_.archive.extent(origin).end.height;
  if (may_differ || sources_.keeper.has_forked(origin)) return 0;
  return std::min(context_.archive.extent(origin).durable.next_sequence, sources_.consumers.passed(origin));
}

bool Releaser::is_ripe(const Proposal& proposal, ledger::Sequence limit) const {
  const ledger::Checkpoint& checkpoint = proposal.checkpoint;
  return proposal.place == Place::kOnChain && checkpoint.tip.next_sequence <= limit &&
         checkpoint.tip.height <= sources_.ages.height_past_retention(checkpoint.origin);
}

// Again if the stream has been cut since.
void Releaser::compare_with_chain(Stream& stream) {
  const ledger::Checkpoint& checkpoint = stream.proposal->checkpoint;
  const store::Extent extent = context_.archive.extent(checkpoint.origin);
  if (extent.end.height < checkpoint.tip.height) {
    stream.proposal->place = Place::kUnknown;
    return;
  }
  if (stream.proposal->place != Place::kUnknown || std::exchange(stream.is_reading, true)) return;
  context_.run(
      context_.reads_of(checkpoint.origin),
      [&archive = context_.archive, origin = checkpoint.origin, offset = checkpoint.tip.offset] {
        return archive.tip_at(origin, offset);
      },
      [this, &stream, tip = checkpoint.tip](const absl::StatusOr<ledger::Tip>& held, Instant) {
        stream.is_reading = false;
        // Until the damage is mended, or the disk reads again.
        if (absl::IsDataLoss(held.status()) || absl::IsUnavailable(held.status())) return;
        if (!stream.proposal || stream.proposal->checkpoint.tip != tip) return;
        stream.proposal->place = held.ok() && *held == tip ? Place::kOnChain : Place::kOffChain;
        if (stream.proposal->place == Place::kOffChain) on_mismatch_(stream.proposal->checkpoint.seal);
      });
}

void Releaser::tick(Instant now) {
  is_full_ =
      std::ranges::any_of(context_.origins, std::bind_front(&Replicator::cannot_store, &sources_.replicator));
  pinned_by_.clear();
  has_handed_over_ = context_.is_leaving(context_.self);
  std::set<MemberId> pinned;
  for (const ledger::Member* member : context_.roster->everybody()) {
    advance(member->id, now);
    if (is_overdue(member->id, &Stream::backlog, UINT64_MAX, now)) pinned.insert(member->id);
  }
  context_.archive.set_pinned(std::move(pinned));
  for (const ledger::Member& member : context_.roster->members) {
    if (!member.suspended) find_who_pins(member.id, now);
  }
}

// While all members keep up, the floor comes within a moment, and until then every member keeps its copy.
void Releaser::advance(MemberId origin, Instant now) {
  Stream& stream = streams_[origin];
  if (releases_.is_inquiring(origin)) {
    for (const MemberId keeper : keepers_.in_touch(origin)) keepers_.ask(keeper, origin);
  }
  if (stream.proposal) compare_with_chain(stream);
  if (const ledger::Sequence goal = wanted(origin); goal > releases_.released(origin))
    releases_.release(origin, std::min(goal, releasable(origin)), now);

  const ledger::Sequence released = releases_.released(origin), floor = releases_.floor_at(origin);
  const Duration lag = stream.floor.update(floor, released, now);
  take_back_if_appointed(origin, now);
  if (released <= floor) return;
  if (context_.is_leaving(context_.self) && keepers_.are_few())
    has_handed_over_ &= keepers_.are_whole(origin, released);
  if (keepers_.is_keeper(origin)) keepers_.released_by_all(origin, released);  // so that it knows in time
  if (lag > context_.periods.lease() || keepers_.is_anybody_away()) leave_to_keepers(origin, released, now);
}

// A node that lags has no use for the origin's checkpoints, and makes its own by a walk. If its disk is full
// too, it may never get to the next floor. So where others can keep, it then keeps only what is unreleased.
void Releaser::leave_to_keepers(MemberId origin, ledger::Sequence released, Instant now) {
  Stream& stream = streams_.at(origin);
  const ledger::Checkpoint& base = floors_.base(origin);
  if (origin == context_.self || released <= base.tip.next_sequence) return;
  ledger::Sequence limit =
      std::min(keepers_.kept_above(origin, base.tip.next_sequence, released), committed(origin));
  if (is_full_ && keepers_.are_few()) limit = std::max(limit, keepers_.released_by_all(origin, released));
  limit = std::min(limit, releasable(origin));
  const Duration lag = stream.base.update(base.tip.next_sequence, released, now);
  if (stream.proposal && is_ripe(*stream.proposal, limit))
    return floors_.add_base(stream.proposal->checkpoint, now);

  const Goal goal{.next_sequence = limit, .height = sources_.ages.height_past_retention(origin)};
  if (lag <= context_.periods.lease() || goal.is_reached_at(base.tip) ||
      std::exchange(stream.is_reading, true))
    return;
  walk_to(context_, origin, base, goal,
          [this, &stream, roster = context_.roster](absl::StatusOr<ledger::Checkpoint> reached, Instant at) {
            stream.is_reading = false;
            stream.base = {};
            if (reached.ok() && roster == context_.roster) floors_.add_base(*std::move(reached), at);
          });
}

// A stand-in does not, or every restart of a keeper would move all that it keeps. Nor does a node that is
// short of room or behind, and a floor that is on its way gets a moment.
void Releaser::take_back_if_appointed(MemberId origin, Instant now) {
  const ledger::Sequence first = kept_from(origin);
  const bool is_due = first > 0 && origin != context_.self && !is_full_ &&
                      std::ranges::count(keepers_.appointed(origin), context_.self) > 0 &&
                      wanted(origin) <= context_.archive.extent(origin).end.next_sequence &&
                      !sources_.keeper.has_forked(origin) && keepers_.released_by_all(origin, first) < first;
  if (streams_.at(origin).appointment.update(0, is_due ? 1 : 0, now) <= context_.periods.lease()) return;
  const ledger::Tip& floor = floors_.stored(origin).checkpoint.tip;
  outbox_.inform("keeper",
                 fmt::format("this node has become a keeper of the stream of {}, and fetches its batches "
                             "{} to {} again; until then they count as damaged",
                             context_.name_of(origin), floor.next_sequence, first - 1));
  floors_.drop_base(origin, now);
  context_.archive.untrim(origin, floor);
}

// For longer than a checkpoint takes to become a floor, it has kept a block up to `height` past its
// retention.
bool Releaser::is_overdue(MemberId origin, Lag Stream::*lag, std::uint64_t height, Instant now) {
  const Periods& periods = context_.periods;
  const std::uint64_t base = floors_.base(origin).tip.height;
  const std::uint64_t due = std::min(height, sources_.ages.height_past_retention(origin));
  return (streams_.at(origin).*lag).update(base, due, now) >=
         periods.checkpoint(context_.roster->retention, context_.roster->members.size()) + periods.lease();
}

// Where it has to keep, the others that have not released; or else this node itself; or else the origin,
// which has proposed nothing that will do.
void Releaser::find_who_pins(MemberId origin, Instant now) {
  if (!is_overdue(origin, &Stream::retention, floors_.base(origin).tip.height + 1, now) ||
      sources_.keeper.has_forked(origin))
    return;
  std::vector<MemberId> members;
  if (const ledger::Sequence released = releases_.released(origin);
      keepers_.is_keeper(origin) ||
      (released > floors_.base(origin).tip.next_sequence &&
       keepers_.kept_above(origin, floors_.base(origin).tip.next_sequence, released) < released)) {
    keepers_.released_by_all(origin, released);
    members = keepers_.holding_back(origin, wanted(origin));
  }
  if (members.empty() && sources_.consumers.passed(origin) < std::min(wanted(origin), committed(origin)))
    members = {context_.self};
  if (members.empty() && origin != context_.self) members = {origin};
  pinned_by_[origin] = std::move(members);
}

}  // namespace tallyrun::custody
