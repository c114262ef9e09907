#include "custody/trimming/releaser.h"

namespace tallyrun::custody {

Duration Releaser::Lag::update(std::uint64_t reached, std::uint64_t wanted, Instant now) {
  if (reached >= std::min(goal, wanted)) *this = {wanted, now};
  return now - since;
}

std::uint64_t Releaser::Delayed::update(std::uint64_t value, Instant now, Duration delay) {
  if (now - since >= delay) *this = {later, value, now};
  return earlier;
}

// After a start, the same height may be of another history.
void Releaser::on_note(MemberId origin, const Note& note, Instant now) {
  const std::uint64_t height = note.proposal;
  std::optional<Proposal>& held = streams_[origin].proposal;
  if (std::exchange(streams_[origin].epoch, note.pulse.epoch) != note.pulse.epoch) held.reset();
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

// What is committed here it never denies, whatever the origin proposes: that would let others skip it.
Keeping Releaser::answer(MemberId peer, const KeepingQuery& query, ledger::Incarnation incarnation,
                         bool in_service) {
  const std::vector<store::Damage> damage = context_.archive.proven_damage();
  Keeping keeping{.incarnation = incarnation, .roster = keepers_.roster()};
  for (const MemberId origin : query.origins) {
    const bool is_sound = std::ranges::count(damage, origin, &store::Damage::origin) == 0 &&
                          !sources_.feed.stream(origin).halted;
    const ledger::Sequence released = in_service ? releases_.released(origin) : 0;
    // What it has released of a copy that it has lost may have been of another history.
    const ledger::Sequence reached =
        std::max(context_.archive.extent(origin).durable.next_sequence, releases_.floor_at(origin));
    const Range offered = offer(origin, damage);
    keeping.words[origin] = {
        .released =
            is_halted(origin) || is_astray(origin) ? 0 : std::min({released, reached, corroborated(origin)}),
        .kept = is_sound ? committed(origin) : ledger::kFirstSequence,
        .floor = floors_.height(origin),
        .is_willing = in_service && std::max(released, releasable(origin)) >= wanted(origin),
        .kept_from = is_sound && !is_astray(origin) ? kept_from(origin) : UINT64_MAX,
        .offered_from = offered.begin,
        .offered_until = offered.end,
        .may_be_astray = corroborated(origin) == 0};
    if (floors_.is_to_be_erased(origin)) keeping.words[origin].is_willing = false;
    if (sources_.erasures.is_through(origin))
      keeping.words[origin].released = context_.last_tip_of(origin).next_sequence;
  }
  if (in_service && keeping.words.contains(peer)) keeping.proposal = sign_proposal(peer);
  return keeping;
}

std::optional<Keeping::Signed> Releaser::sign_proposal(MemberId origin) {
  std::optional<Proposal>& proposal = streams_[origin].proposal;
  const ledger::SigningKey* key = context_.signing_key();
  if (!proposal || key == nullptr || !context_.is_voter(context_.self) ||
      !is_ripe(*proposal, signable(origin)))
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

Range Releaser::offer(MemberId origin, std::span<const store::Damage> damage) const {
  const store::Extent copy = context_.archive.extent(origin);
  if (!floors_.is_ordered(origin) || copy.whole_from().height >= floors_.height(origin) || is_halted(origin))
    return {};
  Range sound{copy.whole_from().offset, copy.durable.offset};
  for (const auto& [damaged, range] : damage) {
    if (damaged == origin) sound = sound.within({0, range.begin});
  }
  return sound;
}

// No more is released than somebody has use for, since a new consumer can hold only the rest.
ledger::Sequence Releaser::wanted(MemberId origin) const {
  const std::optional<Proposal>& proposal = streams_.of(origin).proposal;
  return std::max(proposal ? proposal->checkpoint.tip.next_sequence : 0, sources_.fetcher.shown(origin));
}

// The others erase a closed stream only once this node has had all of it.
bool Releaser::must_reach_end(MemberId origin) const {
  return floors_.is_to_be_erased(origin) &&
         context_.archive.extent(origin).end.height < context_.last_tip_of(origin).height;
}

bool Releaser::is_halted(MemberId origin) const {
  return sources_.keeper.has_forked(origin) || sources_.feed.stream(origin).halted;
}

// The origin has gone on with other batches than this copy has, so it is no copy of those.
bool Releaser::is_astray(MemberId origin) const {
  if (sources_.feed.stream(origin).halted) return true;
  const std::optional<Proposal>& proposal = streams_.of(origin).proposal;
  if (!proposal) return false;
  const ledger::Tip end = context_.archive.extent(origin).end, &proposed = proposal->checkpoint.tip;
  return proposed.height >= end.height && proposed.next_sequence <= end.next_sequence &&
         proposed.mark != end.mark;
}

// The batches before this one are known to be of the history that stands.
ledger::Sequence Releaser::corroborated(MemberId origin) const {
  if (!sources_.corroboration.is_in_doubt(origin)) return UINT64_MAX;
  const std::optional<Proposal>& proposal = streams_.of(origin).proposal;
  return proposal && proposal->place == Place::kOnChain ? proposal->checkpoint.tip.next_sequence : 0;
}

// Nobody waits for a suspended member's consumers, so they do not hold its signature back either.
ledger::Sequence Releaser::signable(MemberId origin) const {
  const ledger::Member* self = context_.roster->find(context_.self);
  if (self != nullptr && self->suspended && origin != context_.self && !is_halted(origin))
    return committed(origin);
  return std::min(releases_.released(origin), releasable(origin));
}

// A stream that has forked, or may have, is evidence, and stays as it is. A release names only sequences,
// which other batches may take until they are committed.
ledger::Sequence Releaser::releasable(MemberId origin) const {
  const std::optional<Proposal>& proposal = streams_.of(origin).proposal;
  const bool may_differ = proposal && proposal->place != Place::kOnChain &&
                          proposal->checkpoint.tip.height <= context_.archive.extent(origin).end.height;
  if (may_differ || is_astray(origin) || is_halted(origin)) return 0;
  return std::min(committed(origin), sources_.consumers.passed(origin));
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
  is_full_ = sources_.replicator.is_full();
  pinned_by_ = sources_.erasures.pinned_by();
  heirs_.clear();
  is_leaving_ = context_.is_leaving(context_.self);
  std::set<MemberId> pinned;
  for (const ledger::Member* member : context_.roster->everybody()) {
    advance(member->id, now);
    if (is_overdue(member->id, &Stream::backlog, UINT64_MAX, now)) pinned.insert(member->id);
  }
  context_.archive.set_pinned(std::move(pinned));
  for (const ledger::Member& member : context_.roster->members) {
    if (!member.suspended) find_who_pins(member.id, now);
  }
  name_the_seemingly_willing();
}

// While all members keep up, the floor comes within a moment, and until then every member keeps its copy.
void Releaser::advance(MemberId origin, Instant now) {
  Stream& stream = streams_[origin];
  if (releases_.is_inquiring(origin)) {
    for (const MemberId keeper : keepers_.in_touch(origin)) keepers_.ask(keeper, origin);
  }
  end_idle_doubt(origin, now);
  if (stream.proposal) compare_with_chain(stream);
  if (const ledger::Sequence goal = wanted(origin); goal > releases_.released(origin) && is_due(origin, goal))
    releases_.release(origin, std::min(goal, releasable(origin)), now);

  const ledger::Sequence released = releases_.released(origin), floor = releases_.floor_at(origin);
  const Duration lag = stream.floor.update(floor, released, now);
  take_back_if_needed(origin, now);
  is_leaving_ ? await_heirs(origin) : stream.bequest.reset();
  if (released <= floor) return;
  if (keepers_.is_keeper(origin)) keepers_.released_by_all(origin, released);  // so that it knows in time
  if (lag > context_.periods.lease() || keepers_.is_anybody_away()) leave_to_keepers(origin, released, now);
}

// A release is never taken back, so the origin's word that the retention is over will not do. A node that got
// the batches late goes by the keepers.
bool Releaser::is_due(MemberId origin, ledger::Sequence goal) {
  const std::optional<Proposal>& proposal = streams_.at(origin).proposal;
  if (!proposal || origin == context_.self || goal <= sources_.fetcher.shown(origin)) return true;
  const std::uint64_t last =
      std::min(proposal->checkpoint.tip.height, context_.archive.extent(origin).durable.height);
  if (last <= sources_.ages.height_past_retention(origin)) return true;
  goal = std::min(goal, releasable(origin));
  return goal > releases_.released(origin) && keepers_.has_another_released(origin, goal);
}

// The origin may name a floor that never comes.
void Releaser::end_idle_doubt(MemberId origin, Instant now) {
  const ledger::Member* self = context_.roster->find(context_.self);
  const bool lasts = releases_.is_in_doubt(origin) && origin != context_.self &&
                     keepers_.may_floor_rise(origin) && self != nullptr && !self->suspended;
  if (streams_.at(origin).doubt.update(0, lasts ? 1 : 0, now) > 2 * context_.periods.lease() &&
      keepers_.have_no_floor_above(origin, floors_.height(origin)))
    releases_.end_doubt(origin);
}

// The others have relied on all that it kept, whether or not its own consumers have passed that.
void Releaser::await_heirs(MemberId origin) {
  std::optional<ledger::Sequence>& bequest = streams_.at(origin).bequest;
  if (!bequest) bequest = committed(origin);
  const ledger::Sequence goal = std::max(*bequest, releases_.released(origin));
  if (goal <= releases_.floor_at(origin) || !keepers_.are_few() || is_halted(origin)) return;
  std::ranges::copy(keepers_.awaited_heirs(origin, kept_from(origin), goal),
                    std::inserter(heirs_, heirs_.end()));
}

// A node that lags has no use for the origin's checkpoints, and makes its own by a walk. If its disk is full
// too, it may never get to the next floor. So where others can keep, it then keeps only what is unreleased.
// A former member's stream gets no further floor from which anybody could begin it, so a whole copy stays.
void Releaser::leave_to_keepers(MemberId origin, ledger::Sequence released, Instant now) {
  Stream& stream = streams_.at(origin);
  const ledger::Checkpoint& base = floors_.base(origin);
  if (origin == context_.self || released <= base.tip.next_sequence) return;
  ledger::Sequence limit = keepers_.kept_above(origin, base.tip.next_sequence, released);
  if (is_full_ && (context_.is_peer(origin) ? keepers_.are_few() : must_reach_end(origin)))
    limit = std::max(limit, keepers_.released_by_all(origin, released));
  limit = std::min({limit, releasable(origin), corroborated(origin)});
  const Duration lag = stream.base.update(base.tip.next_sequence, released, now);
  if (stream.proposal && !floors_.is_to_be_erased(origin) && is_ripe(*stream.proposal, limit))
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

// Nothing if its copy is not needed. A floor that is on its way gets a moment. A keeper that is away gets
// longer, or each of its restarts would move all that it keeps.
std::optional<Duration> Releaser::grace_before_taking_back(MemberId origin) {
  constexpr int kLeasesForAFloor = 1, kLeasesForARestart = 3;
  const ledger::Sequence first = kept_from(origin);
  if (first == 0 || origin == context_.self || is_halted(origin)) return std::nullopt;
  const std::optional<int> turn = keepers_.turn_to_stand_in(origin);
  if (!turn || (keepers_.may_floor_rise(origin) && keepers_.released_by_all(origin, first) == first))
    return std::nullopt;
  const bool is_appointed = std::ranges::count(keepers_.appointed(origin), context_.self) > 0;
  return context_.periods.lease() * (is_appointed ? kLeasesForAFloor : kLeasesForARestart + *turn);
}

// Mending may use the disk's reserve, so it begins only what fits beside that.
bool Releaser::has_room_to_take_back(MemberId origin) const {
  const Offset begin = context_.archive.extent(origin).begin.offset;
  std::uint64_t bytes = begin - std::min(begin, floors_.stored(origin).checkpoint.tip.offset);
  for (const store::Damage& damage : context_.archive.damage()) bytes += damage.range.size();
  return !is_full_ && bytes <= context_.archive.usage(store::Store::kReplicas).room_bytes;
}

// A node that is behind catches up first.
void Releaser::take_back_if_needed(MemberId origin, Instant now) {
  const std::optional<Duration> grace = grace_before_taking_back(origin);
  const Duration vacant_for = streams_.at(origin).vacancy.update(0, grace ? 1 : 0, now);
  if (!grace || vacant_for <= *grace) return;
  const ledger::Sequence first = kept_from(origin);
  const ledger::Tip& floor = floors_.stored(origin).checkpoint.tip;
  if (wanted(origin) > context_.archive.extent(origin).end.next_sequence || must_reach_end(origin) ||
      !has_room_to_take_back(origin) || !keepers_.can_supply(origin, floor, first))
    return;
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

// An epoch block is trimmed only with the batch after it, and nobody is to blame for that.
bool Releaser::has_only_young_batches(MemberId origin) const {
  const ledger::Sequence first = floors_.base(origin).tip.next_sequence;
  const auto& [sequence, height] = streams_.of(origin).first_batch;
  return context_.archive.extent(origin).durable.next_sequence <= first ||
         (sequence == first && height > sources_.ages.height_past_retention(origin));
}

// If not, it finds out.
bool Releaser::knows_first_batch(MemberId origin) {
  Stream& stream = streams_.at(origin);
  const ledger::Sequence first = floors_.base(origin).tip.next_sequence;
  if (stream.first_batch.first == first) return true;
  if (std::exchange(stream.is_reading, true)) return false;
  context_.run(
      context_.reads_of(origin),
      [&archive = context_.archive, origin, first]() -> std::uint64_t {
        const auto blocks = archive.read_batches(origin, first, 1);
        return blocks.ok() && !blocks->empty() ? blocks->front().header.height : 0;
      },
      [&stream, first](std::uint64_t height, Instant) {
        stream.is_reading = false;
        stream.first_batch = {first, height};
      });
  return false;
}

// Where it has to keep, the others that have not released; or else this node itself; or else the origin,
// which has proposed nothing that will do.
void Releaser::find_who_pins(MemberId origin, Instant now) {
  const ledger::Sequence goal = std::min(wanted(origin), committed(origin));
  const ledger::Sequence older_goal =
      streams_.at(origin).goal.update(goal, now, context_.periods.lease() / 2);
  const std::uint64_t due = has_only_young_batches(origin) ? 0 : floors_.base(origin).tip.height + 1;
  if (!is_overdue(origin, &Stream::retention, due, now) || sources_.keeper.has_forked(origin) ||
      !knows_first_batch(origin))
    return;
  const bool holds_itself = sources_.consumers.passed(origin) < goal;
  std::vector<MemberId> members;
  if (const ledger::Sequence released = releases_.released(origin);
      keepers_.is_keeper(origin) ||
      (released > floors_.base(origin).tip.next_sequence &&
       keepers_.kept_above(origin, floors_.base(origin).tip.next_sequence, released) < released)) {
    keepers_.released_by_all(origin, std::max(released, wanted(origin)));  // so that their words are fresh
    // Beside a member that lags, one whose word is merely a moment old is not to blame.
    members = keepers_.holding_back(origin, std::min(older_goal, goal));
    if (members.empty() && !holds_itself) members = keepers_.holding_back(origin, goal);
  }
  if (members.empty() && holds_itself) members = {context_.self};
  if (members.empty() && origin != context_.self) members = {origin};
  pinned_by_[origin] = std::move(members);
}

// An origin may keep its proposal from a member, to have that blamed. But not this node, nor a weak quorum.
void Releaser::name_the_seemingly_willing() {
  std::map<MemberId, std::vector<MemberId>> held_back;  // by member
  for (const auto& [origin, members] : pinned_by_) {
    const ledger::Sequence floor = releases_.floor_at(origin);
    if (releases_.released(origin) <= floor || !keepers_.is_keeper(origin) ||
        !(members.empty() || members.front() == origin))
      continue;
    for (const MemberId member : keepers_.willing_in_vain(origin, floor)) held_back[member].push_back(origin);
  }
  for (const auto& [member, origins] : held_back) {
    if (origins.size() < context_.roster->weak_quorum() && std::ranges::count(origins, context_.self) == 0)
      continue;
    for (const MemberId origin : origins) {
      std::erase(pinned_by_[origin], origin);
      pinned_by_[origin].push_back(member);
    }
  }
}

}  // namespace tallyrun::custody
