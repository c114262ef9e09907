#include "custody/trimming/trimmer.h"

#include "custody/talking/compare.h"

namespace tallyrun::custody {
namespace {

// The first damage below the floor. If there is none, it is empty and lies at the end of the copy.
Range first_hole(const store::Archive& archive, const ledger::Checkpoint& floor) {
  const Offset end = archive.extent(floor.origin).end.offset;
  Range first{end, end};
  for (const auto& [origin, range] : archive.proven_damage()) {
    if (origin == floor.origin && range.begin < std::min(floor.tip.offset, first.begin)) first = range;
  }
  return first;
}

// Where the copy is to begin: at the floor, or where its damage ends if that is before. NOT_FOUND if the
// floor is of another history. After any other failure, a later tick asks again.
absl::StatusOr<ledger::Tip> find_beginning(store::Archive& archive, MemberId origin, const ledger::Tip& floor,
                                           const Hole& hole) {
  const absl::Status astray = absl::NotFoundError("the floor does not lie on the copy");
  const ledger::Tip end = archive.extent(origin).end;
  if (floor.may_follow(end) && hole.end < end.offset)
    return tip_after_damage(archive, origin, hole, floor).value_or(floor);
  if (floor.offset > end.offset) return astray;
  const absl::StatusOr<ledger::Tip> held = archive.tip_at(origin, floor.offset);
  if (absl::IsUnavailable(held.status())) return held;
  if (held.ok() ? *held != floor : !absl::IsDataLoss(held.status())) return astray;
  const auto begin = hole.end < floor.offset ? tip_after_damage(archive, origin, hole, floor) : floor;
  if (absl::IsUnavailable(begin.status()) || absl::IsDataLoss(begin.status())) return begin;
  return begin.value_or(floor);
}

}  // namespace

void Trimmer::tick(Instant now) {
  damage_ = context_.archive.proven_damage();
  if (jobs_ > 0) return;
  for (const ledger::Member* member : context_.roster->everybody()) {
    const MemberId origin = member->id;
    if (states_.lacks_base(origin)) go_back_to(origin, floors_.stored(origin).tip);
    if (!states_.lacks_base(origin) && cramped_.erase(origin) > 0) tell_readers(origin, std::nullopt);
    trim_past_omission(origin, now);
    const ledger::Checkpoint& floor = floors_.stored(origin);
    const store::Extent extent = context_.archive.extent(origin);
    const bool is_empty = extent.begin == extent.end;
    // The log of an origin that has forked may be the only copy of its history.
    const bool is_evidence = origin == context_.self && memory_.keeper().has_forked(origin);
    const bool is_kept = (is_evidence || feed_.stream(origin).halted) && !is_closed_at(floor);
    // Peers keep what lies below the governors' floor, so a node that holds nothing must first ask them.
    const bool asks_first = is_empty && !may_leave_copy(origin) &&
                            !(is_closed_at(floor) && have_consumers_passed(origin, floor.tip.next_sequence));
    if (floor.tip.height <= extent.begin.height || is_kept || (asks_first && is_cut_off(now)) ||
        awaits_own_log(floor)) {
      forget_gap(origin);
      continue;
    }
    const std::uint64_t missing = bytes_missing(floor, extent.end, damage_);
    if (missing == 0) forget_gap(origin);
    const bool has_waited = missing > 0 && has_waited_in_vain(floor, now);
    if (floor.tip.may_follow(extent.end)) {
      if ((is_empty && (has_waited || !asks_first)) ||
          (may_leave_copy(origin) && (has_waited || may_hurry(origin)))) {
        jump(floor, extent.end);
      } else if (has_waited) {
        give_up_first_hole(floor);
      }
    } else if (floor.tip.height > extent.end.height) {
      on_other_history(floor, now);
    } else if ((may_erase(origin, floor.tip) &&
                floor.tip.height <= std::min(consumers_.ordered(origin), consumers_.archived(origin))) ||
               (has_waited && floor.tip.offset > extent.end.offset)) {
      if (absences_.lets_go(origin, floor.tip.height)) trim(floor, floor.tip.offset, floor.tip);
    } else if (has_waited) {
      give_up_first_hole(floor);
    }
  }
}

// The node has lost the checkpoint at which its copy begins, and can judge no block without one. So it takes
// its trim back, and the mender fetches what lies above the floor that it knows.
void Trimmer::go_back_to(MemberId origin, const ledger::Tip& floor) {
  const Offset begin = context_.archive.extent(origin).begin.offset;
  if (origin == context_.self || begin <= floor.offset) return;
  const bool fits = begin - floor.offset <= context_.archive.usage(store::Store::kReplicas).room_bytes;
  const std::string text = fmt::format(
      "this node has lost its checkpoint of the stream of {}, and goes on once it has "
      "fetched {} earlier bytes{}",
      context_.name_of(origin), begin - floor.offset, fits ? "" : ", for which it has no room");
  outbox_.warn("damage", origin, text);
  if (fits) return context_.archive.untrim(origin, floor);
  if (cramped_.insert(origin).second) tell_readers(origin, text, StreamFault::Kind::kStalled);
}

void Trimmer::take_back_trim(MemberId origin) {
  const ledger::Tip& floor = floors_.stored(origin).tip;
  const Offset begin = context_.archive.extent(origin).begin.offset;
  std::uint64_t bytes = begin - std::min(begin, floor.offset);
  if (bytes == 0 || floors_.is_to_be_erased(origin)) return;
  for (const store::Damage& damage : context_.archive.damage()) bytes += damage.range.size();
  if (bytes <= context_.archive.usage(store::Store::kReplicas).room_bytes)
    context_.archive.untrim(origin, floor);
}

// By the governors' order to trim a removed member's stream.
bool Trimmer::is_closed_at(const ledger::Checkpoint& floor) const {
  const ledger::StreamEnd* end = context_.end_of(floor.origin);
  return end != nullptr && end->trimmed && end->tip == floor.tip;
}

// One that has lost its position cannot commit another beyond the copy's end, until the node has jumped.
bool Trimmer::have_consumers_passed(MemberId origin, ledger::Sequence next) const {
  const bool must_jump =
      floors_.is_ordered(origin) && floors_.height(origin) > context_.archive.extent(origin).end.height;
  return consumers_.passed(origin) >= next || (must_jump && consumers_.are_beyond(origin, next));
}

// The order never gets past a hole that the governors have given up, so it cannot hold back what lies before.
bool Trimmer::may_erase(MemberId origin, const ledger::Tip& last) const {
  const bool is_given_up = floors_.is_ordered(origin) && !floors_.is_to_be_erased(origin);
  const std::uint64_t ordered = is_given_up ? UINT64_MAX : consumers_.ordered(origin);
  return last.offset <= context_.archive.extent(origin).begin.offset ||
         (have_consumers_passed(origin, last.next_sequence) &&
          last.height <= std::min(ages_.height_past_retention(origin), ordered));
}

// All between `intact` and `until` must be damage.
bool Trimmer::may_erase_until(const ledger::Checkpoint& floor, const ledger::Tip& intact,
                              Offset until) const {
  const Range hole = first_hole(context_.archive, floor);
  return may_erase(floor.origin, intact) &&
         (until == intact.offset || (hole.begin <= intact.offset && until <= hole.end));
}

// A time-out cannot tell a slow link from a block that is gone. The voters' floor proves that this node no
// longer needs what it lacks, or is not awaited. The governors' does not, so there it goes by what the peers
// say.
bool Trimmer::has_waited_in_vain(const ledger::Checkpoint& floor, Instant now) {
  const MemberId origin = floor.origin;
  const bool has_stalled = stalls_.has_stalled(floor, damage_, now);
  if (floors_.is_voted(origin) || is_closed_at(floor) || origin == context_.self) return has_stalled;
  if (is_cut_off(now)) return false;
  const Offset needed = first_hole(context_.archive, floor).begin;
  const std::optional<MemberId> holder = copies_.who_says(origin, [needed](const Keeping::Word& word) {
    return word.offered_from <= needed && needed < word.offered_until;
  });
  if (has_stalled && holder) outbox_.warn("floor", origin, describe_wait(context_, origin, *holder));
  return has_stalled && !holder;
}

// A lost log is fetched from below the governors' floor only if it can be had whole: a recovery cannot keep a
// part.
bool Trimmer::awaits_own_log(const ledger::Checkpoint& floor) {
  const MemberId origin = floor.origin;
  if (origin != context_.self || floors_.is_voted(origin) || is_closed_at(floor) || context_.awaited.empty())
    return false;
  const store::Extent log = context_.archive.extent(origin);
  if (!floor.tip.may_follow(log.end) || (log.bytes() > 0 && replicator_.grew_to(origin) != log.end.offset))
    return false;
  const auto offers_the_rest = [&](const Keeping::Word& word) {
    return word.offered_from <= log.end.offset && floor.tip.offset <= word.offered_until;
  };
  return copies_.who_says(origin, offers_the_rest) || !copies_.is_anybody_in_touch();
}

bool Trimmer::is_cut_off(Instant now) const {
  const auto is_live = [&](MemberId peer) { return context_.carrier.is_live(peer, now); };
  return !context_.peers.empty() && std::ranges::none_of(context_.peers, is_live);
}

// Below the voters' floor the retention is over, and no member needs anything, unless it was passed.
// A node's own log cannot wait for consumers, which are known only after the recovery, so it is set aside.
bool Trimmer::may_leave_copy(MemberId origin) const {
  const auto has_read_its_copy = [&] {
    const store::Extent extent = context_.archive.extent(origin);
    // The voters have trimmed the rest, so it may never commit here.
    const ledger::Sequence readable =
        std::max(commit_point_(origin).next_sequence, extent.begin.next_sequence);
    return extent.begin == extent.end ||
           consumers_.are_beyond(origin, std::min(readable, extent.end.next_sequence));
  };
  return origin == context_.self ||
         (floors_.is_voted(origin) && (has_read_its_copy() || !may_have_been_passed()));
}

// The voters may yet tell a member that they have passed that its last blocks are committed.
bool Trimmer::may_hurry(MemberId origin) const {
  const store::Extent extent = context_.archive.extent(origin);
  return ages_.has_short_memory() &&
         (origin == context_.self || extent.begin == extent.end || !may_have_been_passed() ||
          consumers_.are_beyond(origin, extent.end.next_sequence));
}

// By floors that did not wait for its watermark.
bool Trimmer::may_have_been_passed() const {
  return std::ranges::any_of(context_.roster->chain(), [&](const ledger::Roster* step) {
    return step->has_longest_lag() ||
           (step->find(context_.self) != nullptr && step->find(context_.self)->suspended);
  });
}

// The governors' order covers the whole stream, whichever history of it a node was given.
void Trimmer::on_other_history(const ledger::Checkpoint& floor, Instant now) {
  const MemberId origin = floor.origin;
  if (!is_closed_at(floor)) return on_mismatch_(floor);
  ledger::Tip last = context_.archive.extent(origin).end;
  last.next_sequence =
      std::min(last.next_sequence, floor.tip.next_sequence);  // nobody can read beyond the end
  if (!may_erase(origin, last) || !replicator_.idle(origin)) return;
  outbox_.warn("jump", fmt::format("erasing the stream of {}, as the roster orders; this node held another "
                                   "history of it than the one that the roster ends",
                                   context_.name_of(origin)));
  replicator_.jump(origin, floor.tip, now);
}

// What readers were told is about the copy's old end.
void Trimmer::on_growth(MemberId origin) {
  if (stalls_.watches(origin)) tell_readers(origin, std::nullopt);
}

void Trimmer::forget_gap(MemberId origin) {
  if (!stalls_.forget(origin)) return;
  feed_.set(origin, &Feed::Stream::given_up, std::nullopt);
  tell_readers(origin, std::nullopt);
}

// Of a closed stream, Shortfalls tells them.
void Trimmer::tell_readers(MemberId origin, std::optional<std::string> text, StreamFault::Kind kind) {
  if (context_.end_of(origin) != nullptr) return;
  std::optional<Feed::Stream::Stop> stop;
  if (text) stop = {.kind = kind, .why = *std::move(text)};
  if (stop && kind == StreamFault::Kind::kIncomplete) stop->until = floors_.stored(origin).tip.next_sequence;
  feed_.set(origin, &Feed::Stream::short_of_end, std::move(stop));
}

// A copy has one beginning, so the intact blocks before a hole go with it. One hole at a time, since readers
// get to the blocks behind it only then.
void Trimmer::give_up_first_hole(const ledger::Checkpoint& floor) {
  const MemberId origin = floor.origin;
  const Range hole = first_hole(context_.archive, floor);
  ++jobs_;
  context_.run(
      context_.reads_of(origin),
      [&archive = context_.archive, origin, hole] { return archive.tip_at(origin, hole.begin); },
      [this, floor, origin, hole](const absl::StatusOr<ledger::Tip>& intact, Instant) {
        --jobs_;
        if (!intact.ok() || hole != first_hole(context_.archive, floor)) return;
        const ledger::Tip end = context_.archive.extent(origin).end;
        const bool is_jump = floor.tip.may_follow(end) && hole.end == end.offset;
        if (!may_erase(origin, *intact)) {
          const std::string text = fmt::format(
              "nobody has supplied batch {} of {}, which lies below the floor; this node gives it up once "
              "its "
              "named consumers have passed the batches before it, and their retention is over",
              intact->next_sequence, context_.name_of(origin));
          outbox_.warn("floor", origin, text);
          feed_.set(origin, &Feed::Stream::given_up, intact->next_sequence);
          const bool may_omit = is_jump && hole.empty() && floors_.is_voted(origin);
          // A copy that is about to go on strands nobody, and its omission tells whoever comes to it.
          if (is_jump && !(may_omit && end_to_keep(origin))) tell_readers(origin, text);
          if (may_omit) jump(floor, *intact);
        } else if (is_jump) {
          jump(floor, *intact);
        } else if (!hole.empty()) {
          outbox_.warn("damage", fmt::format("giving up the stream of {} as far as its damage, which lies "
                                             "below the floor",
                                             context_.name_of(origin)));
          trim(floor, hole.end, *intact);
        }
      });
}

// No hash will lead from the floor to these blocks, so they must be known to be committed. Below the voters'
// floor the rest never will be.
std::optional<ledger::Tip> Trimmer::end_to_keep(MemberId origin) const {
  const store::Extent extent = context_.archive.extent(origin);
  if (extent.omitted)
    return extent.omitted->end == extent.end ? std::optional{extent.omitted->begin} : std::nullopt;
  const ledger::Tip committed = commit_point_(origin);
  if (committed.height <= extent.begin.height) return std::nullopt;
  return committed;
}

// The last seal is stored first, since by that a start tells the omission from damage.
void Trimmer::omit_up_to(const ledger::Checkpoint& floor, const absl::StatusOr<ledger::Seal>& last,
                         Instant now) {
  const MemberId origin = floor.origin;
  const std::optional<ledger::Tip> kept = end_to_keep(origin);
  // An omission is never filled. The voters' floor proves that the peers erase these blocks. Below
  // the governors' they keep what they have, and no time-out proves that they have nothing.
  if (!kept || !floors_.is_voted(origin) || is_closed_at(floor)) return;
  if (!context_.archive.extent(origin).omitted) {
    if (!last.ok()) return;
    memory_.change(now)[origin] = *last;
    if (!memory_.stored().contains(origin) || memory_.stored().at(origin) != *last) return;
  }
  forget_gap(origin);
  outbox_.warn("jump", origin,
               fmt::format("the stream of {} goes on from its floor, batch {}; this node keeps what it held "
                           "before batch {} for its named consumers and the retention",
                           context_.name_of(origin), floor.tip.next_sequence, kept->next_sequence));
  replicator_.jump_keeping(origin, *kept, floor.tip, last.ok() && last->incarnation < floor.seal.incarnation,
                           now);
}

void Trimmer::recall_omissions() {
  for (const auto& [origin, hole] : context_.archive.unreadable()) {
    const ledger::Tip& floor = floors_.stored(origin).tip;
    if (origin == context_.self || !memory_.latest().contains(origin) || hole.begin >= floor.offset) continue;
    const std::uint64_t last = memory_.latest().at(origin).height;
    if (last <= context_.archive.extent(origin).begin.height) continue;
    const absl::StatusOr<ledger::Tip> begin = context_.archive.tip_at(origin, hole.begin);
    if (!begin.ok()) continue;
    const Hole omitted{*begin, hole.end, context_.roster->order_from.has_value()};
    const auto end =
        hole.end < floor.offset ? tip_after_damage(context_.archive, origin, omitted, floor) : floor;
    if (!end.ok() || last < begin->height || end->height <= last) continue;
    context_.archive.omit(origin, {*begin, *end});
  }
}

// Below the voters' floor the retention is over. Below the governors', the commit that lets go gets a lease
// to be confirmed, or it would be called too late.
void Trimmer::trim_past_omission(MemberId origin, Instant now) {
  const std::optional<store::Omission> omitted = context_.archive.extent(origin).omitted;
  const bool may_go =
      omitted && !feed_.stream(origin).halted &&
      consumers_.are_beyond(origin, omitted->begin.next_sequence) &&
      (floors_.is_voted(origin) || omitted->begin.height <= ages_.height_past_retention(origin));
  if (!may_go) return void(let_go_at_.erase(origin));
  if (floors_.is_voted(origin) ||
      now - let_go_at_.try_emplace(origin, now).first->second >= context_.periods.lease())
    context_.archive.trim(origin, omitted->end);
}

// The job only looks. While it waits for the disk, a consumer may come.
void Trimmer::trim(const ledger::Checkpoint& floor, Offset until, const ledger::Tip& intact) {
  ++jobs_;
  context_.run(
      upkeep_of(context_.archive.store_of(floor.origin)),
      [&archive = context_.archive, origin = floor.origin, tip = floor.tip,
       hole = Hole{intact, until, context_.roster->order_from.has_value()}] {
        return find_beginning(archive, origin, tip, hole);
      },
      [this, floor, intact](const absl::StatusOr<ledger::Tip>& begin, Instant now) {
        --jobs_;
        const MemberId origin = floor.origin;
        if (floors_.stored(origin).tip.height < floor.tip.height) return;
        if (absl::IsNotFound(begin.status())) return on_other_history(floor, now);
        if (!begin.ok() || begin->offset > context_.archive.extent(origin).end.offset) return;
        if (may_erase_until(floor, intact, begin->offset)) context_.archive.trim(origin, *begin);
      });
}

void Trimmer::jump(const ledger::Checkpoint& floor, const ledger::Tip& intact) {
  ++jobs_;
  context_.run(
      context_.reads_of(floor.origin),
      [&context = context_, origin = floor.origin] {
        return read_seal(context.archive, context.network, origin, context.archive.extent(origin).end.height);
      },
      std::bind_front(&Trimmer::go_on_from, this, floor, intact));
}

void Trimmer::go_on_from(const ledger::Checkpoint& floor, const ledger::Tip& intact,
                         const absl::StatusOr<ledger::Seal>& last, Instant now) {
  --jobs_;
  if (absl::IsUnavailable(last.status())) return;
  if (last.ok() && floor.seal.height > 0 && Fork{*last, floor.seal}.is_contradiction())
    return on_mismatch_(floor);
  const MemberId origin = floor.origin;
  const ledger::Tip end = context_.archive.extent(origin).end;
  if (!floor.tip.may_follow(end) || !replicator_.idle(origin)) return;
  if (!may_leave_copy(origin) && !may_erase_until(floor, intact, end.offset))
    return omit_up_to(floor, last, now);
  // Only a recovery may move the end of the node's own log.
  const Keeper& keeper = memory_.keeper();
  if (origin == context_.self && !(keeper.latest().own.recovering && keeper.stored().own.recovering)) return;
  forget_gap(origin);
  if (last.ok()) memory_.change(now)[origin] = *last;
  if (end.height > 0) {
    outbox_.warn(
        "jump", origin,
        fmt::format("the stream of {} goes on from its floor, batch {}; what this node held before batch {} "
                    "cannot be verified against that history any more",
                    context_.name_of(origin), floor.tip.next_sequence, end.next_sequence));
  }
  const bool is_old =
      context_.archive.extent(origin).bytes() > 0 && replicator_.grew_to(origin) != end.offset;
  if (is_old && origin == context_.self) return leave_old_log(floor, last, now);
  // A member that was passed has missed the epoch block that would have told it of its orphans. So has a disk
  // that was out of use, as at a second site.
  const bool may_have_missed_epoch = origin != context_.self && (is_old || may_have_been_passed()) &&
                                     (!last.ok() || last->incarnation < floor.seal.incarnation);
  if (may_have_missed_epoch && commit_point_(origin).height < end.height)
    return replicator_.jump_from(origin, commit_point_(origin).height, floor.tip, now);
  replicator_.jump(origin, floor.tip, now);
}

// Only the voters' floor says that others have had its blocks, and only of those from which the stream went
// on: all, if one run wrote both, and otherwise those that are committed. The rest is set aside.
void Trimmer::leave_old_log(const ledger::Checkpoint& floor, const absl::StatusOr<ledger::Seal>& last,
                            Instant now) {
  const MemberId self = context_.self;
  if (!floors_.is_voted(self)) return replicator_.set_log_aside(floor.tip, now);
  const ledger::Tip committed = commit_point_(self), end = context_.archive.extent(self).end;
  const bool is_on_log = committed.height > 0 && committed.offset <= end.offset;
  if ((last.ok() && last->incarnation == floor.seal.incarnation) ||
      (is_on_log && committed.next_sequence == end.next_sequence))
    return replicator_.jump(self, floor.tip, now);
  if (is_on_log) context_.archive.trim(self, committed);
  replicator_.set_log_aside(floor.tip, now);
}

}  // namespace tallyrun::custody
