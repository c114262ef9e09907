#include "custody/trimming/checkpoints.h"

#include <bit>

namespace tallyrun::custody {
namespace {

// Of the producers' numbers in the noted checkpoints: of each stream, and of all together.
constexpr std::size_t kStreamBytesMax = 256 << 10, kBytesMax = 16 << 20;

bool is_within(const ledger::Tip& tip, const Goal& goal) {
  return tip.offset <= goal.offset && tip.next_sequence <= goal.next_sequence && tip.height <= goal.height;
}

// Only there can a stream begin. The node has made it, so only one after an epoch block is not sound.
bool can_be_floor(const ledger::Checkpoint& checkpoint, const ledger::NetworkId& network) {
  return checkpoint.last_read ? checkpoint.is_sound(network) : checkpoint.tip.height > 0;
}

int roundness(std::uint64_t height) { return std::countr_zero(height); }

// Each stands for the roundest height since the one before it. By its own height, those of a node's own
// stream would go at random, and leave wide gaps.
auto least_needed(const std::map<std::uint64_t, ledger::Checkpoint>& noted, std::uint64_t floor) {
  auto least = noted.begin();
  std::uint64_t least_step = UINT64_MAX, before = floor;
  for (auto it = noted.begin(); it != noted.end(); before = it++->first) {
    if (const std::uint64_t step = std::bit_floor(before ^ it->first); step < least_step)
      least = it, least_step = step;
  }
  return least;
}

}  // namespace

std::uint64_t Checkpoints::Stream::step_for(std::size_t count) const {
  return std::bit_floor(2 * (top - std::min(floor, top)) / std::max<std::size_t>(count, 1) | 1);
}

void Checkpoints::forget_from(MemberId origin, std::uint64_t height) {
  Stream& stream = streams_[origin];
  ++stream.cuts;
  stream.noted.erase(stream.noted.lower_bound(height), stream.noted.end());
  stream.marks.erase(stream.marks.lower_bound(height), stream.marks.end());
  for (Wish& wish : stream.wishes) {
    wish.goal = {};
    if (wish.given && wish.given->tip.height >= height) wish.given.reset();
  }
}

bool Checkpoints::on_block(MemberId origin, const ledger::Tip& tip) {
  Stream& stream = streams_[origin];
  if (std::exchange(stream.top, tip.height) >= tip.height) forget_from(origin, tip.height);
  return tip.height % stream.step() == 0;
}

void Checkpoints::note(ledger::Checkpoint checkpoint) {
  if (!can_be_floor(checkpoint, context_.network)) return;
  Stream& stream = streams_[checkpoint.origin];
  const std::size_t bytes_max = std::min(kStreamBytesMax, kBytesMax / context_.id_limit);
  stream.room = std::min(kNotedMax, bytes_max / (checkpoint.producers.size() + 1));
  stream.top = std::max(stream.top, checkpoint.tip.height);
  stream.noted[checkpoint.tip.height] = std::move(checkpoint);
  while (stream.noted.size() > stream.room) stream.noted.erase(least_needed(stream.noted, stream.floor));
}

void Checkpoints::tick(Haste haste, Instant now) {
  const bool rereads = now >= reread_at_;
  if (rereads) reread_at_ = now + context_.periods.lease();
  std::uint64_t bytes = 0;
  for (const ledger::Member* member : context_.roster->everybody()) {
    Stream& stream = streams_[member->id];
    stream.floor = floors_.height(member->id);
    stream.noted.erase(stream.noted.begin(), stream.noted.upper_bound(stream.floor));
    stream.marks.erase(stream.marks.begin(), stream.marks.lower_bound(stream.floor));
    if (rereads) std::erase_if(stream.marks, [](const auto& it) { return !it.second; });
    if (stream.marks.size() > 4 * context_.id_limit) stream.marks.clear();
    note_end(member->id, stream);
    read_marks(member->id, stream);
    bytes += context_.archive.extent(member->id).bytes();
  }
  const Periods& periods = context_.periods;
  const Duration retention = haste.is_disk_full ? Duration{} : context_.roster->retention;
  round_ = haste.is_disk_full
               ? periods.exchange()
               : periods.round(haste.is_floor_awaited ? Duration{} : retention, context_.id_limit, bytes);
  patience_ = 2 * std::max(round_, retention / Periods::kStepsInRetention);
}

// The node's own blocks pass no check, so of those it notes the end whenever that has gone on by a step.
void Checkpoints::note_end(MemberId origin, Stream& stream) {
  const std::uint64_t end = context_.archive.extent(origin).end.height;
  stream.top = std::max(stream.top, end);
  Wish& wish = stream.wish(Use::kEnd);
  const std::uint64_t last = stream.noted.empty() ? stream.floor : stream.noted.rbegin()->first;
  const bool stands_still = std::exchange(stream.end_seen, end) == end && wish.goal.height != end;
  const bool is_step = origin == context_.self && end >= last + stream.step() && wish.goal.height != end;
  if (end <= stream.floor || !(stands_still || is_step)) return;
  std::optional<ledger::Checkpoint> checkpoint = at_end_(origin);
  if (!checkpoint) return;
  wish.goal.height = origin == context_.self && !stands_still ? 0 : end;
  if (!can_be_floor(*checkpoint, context_.network)) return;
  wish.given = checkpoint;
  if (checkpoint->tip.height >= last + stream.step()) note(*std::move(checkpoint));
}

// Once the governors have ordered a stream erased, nothing can take the place of its last blocks.
std::uint64_t Checkpoints::settled(MemberId origin) {
  if (is_halted(origin)) return 0;
  std::uint64_t height = std::max(commit_point_(origin).height, floors_.voted(origin).tip.height);
  if (const ledger::StreamEnd* end = context_.end_of(origin)) {
    const bool is_final =
        end->trimmed && place_of(origin, end->tip.height, ledger::mark_of(end->tip.hash)) == Place::kOnCopy;
    height = is_final ? end->tip.height : std::min(height, end->tip.height);
  }
  return std::min(height, context_.archive.extent(origin).durable.height);
}

template <typename Visit>
void Checkpoints::visit(MemberId origin, Visit visitor) const {
  const ledger::Checkpoint& floor = floors_.known(origin);
  const Stream& stream = streams_.of(origin);
  visitor(floor);
  for (auto it = stream.noted.upper_bound(floor.tip.height); it != stream.noted.end(); ++it)
    visitor(it->second);
  for (const Wish& wish : stream.wishes) {
    if (wish.given && wish.given->tip.height > floor.tip.height) visitor(*wish.given);
  }
}

const ledger::Checkpoint* Checkpoints::last_within(MemberId origin, const Goal& goal) const {
  const ledger::Checkpoint& floor = floors_.known(origin);
  const Stream& stream = streams_.of(origin);
  const ledger::Checkpoint* last = is_within(floor.tip, goal) ? &floor : nullptr;
  const auto takes = [&](const ledger::Checkpoint& it) {
    const bool is_later = it.tip.height > (last != nullptr ? last : &floor)->tip.height;
    if (is_later && is_within(it.tip, goal)) last = &it;
    return last == &it;
  };
  // It is asked for several times in each tick, for every stream.
  for (std::reverse_iterator it{stream.noted.upper_bound(goal.height)}; it != stream.noted.rend(); ++it) {
    if (takes(it->second)) break;
  }
  for (const Wish& wish : stream.wishes) {
    if (wish.given) takes(*wish.given);
  }
  return last;
}

ledger::Tip Checkpoints::last_to_trim(MemberId origin, std::uint64_t height) const {
  if (const ledger::StreamEnd* end = context_.end_of(origin)) height = std::min(height, end->tip.height);
  const ledger::Checkpoint* last = last_within(origin, {.height = height});
  return last != nullptr ? last->tip : ledger::Tip{};
}

bool Checkpoints::has_waited(Use use, const Wish& wish, Instant now) const {
  return now - wish.since >= (use == Use::kAsked ? 2 * round_ : patience_);
}

const ledger::Checkpoint* Checkpoints::reach(MemberId origin, Use use, const Goal& goal, Instant now) {
  const ledger::Checkpoint* last = last_within(origin, goal);
  if (last == nullptr) return nullptr;
  ledger::Tip next = context_.archive.extent(origin).end;
  visit(origin, [&](const ledger::Checkpoint& it) {
    if (it.tip.height > last->tip.height && it.tip.height < next.height) next = it.tip;
  });
  // So that it stands still while the nearer of its two limits does.
  Goal near{.next_sequence = std::min(goal.next_sequence, next.next_sequence),
            .height = std::min(goal.height, next.height)};
  // With the order, a stream may go on for ever without a batch.
  if (context_.roster->order_from && goal.next_sequence >= next.next_sequence)
    near.next_sequence = UINT64_MAX;
  Stream& stream = streams_[origin];
  Wish& wish = stream.wish(use);
  if (std::exchange(wish.goal, near) != near) wish.since = now, wish.is_walked = false;
  if (!wish.given || wish.given->tip != last->tip) wish.given = *last;
  if (near.is_reached_at(last->tip) || wish.is_walked || now < stream.walk_at) return &*wish.given;

  // None is noted of the blocks that came before this start, and few or none where each is large. The goal of
  // a busy stream never stands still, so it walks to those that it would have noted.
  const std::uint64_t step = stream.step_for(kNotedMax);
  // Four steps can be an eighth of the retention. But if that is short, rounds decide the lag, and one tick
  // may bring several steps.
  const bool are_rounds_long = round_ > context_.roster->retention / Periods::kStepsInRetention;
  const std::uint64_t steps = stream.room < kNotedMax / 2 ? 1 : (are_rounds_long ? 4 : 2);
  const bool is_unnoted = near.height >= last->tip.height + steps * step;
  if (!has_waited(use, wish, now) && is_unnoted) near.height -= near.height % step;
  if (has_waited(use, wish, now) || is_unnoted) walk(origin, use, *wish.given, near);
  return &*wish.given;
}

// The intervals that a node asks for cover all heights. So one that is rounder than all near it is chosen by
// every node, whenever each may ask.
const ledger::Checkpoint* Checkpoints::reach_round(MemberId origin, Use use, std::uint64_t above,
                                                   const Goal& goal, Instant now) {
  const ledger::Checkpoint* chosen = reach(origin, use, goal, now);
  if (chosen == nullptr || has_waited(use, streams_.at(origin).wish(use), now) ||
      chosen->tip.next_sequence == context_.archive.extent(origin).end.next_sequence)
    return chosen;
  visit(origin, [&](const ledger::Checkpoint& it) {
    if (it.tip.height > above && is_within(it.tip, goal) &&
        roundness(it.tip.height) > roundness(chosen->tip.height))
      chosen = &it;
  });
  return chosen;
}

void Checkpoints::walk(MemberId origin, Use use, const ledger::Checkpoint& from, const Goal& goal) {
  Stream& stream = streams_.at(origin);
  stream.walk_at = kNever;
  walk_to(context_, origin, from, goal,
          [=, this, &stream, cuts = stream.cuts, wanted = stream.wish(use).goal](
              absl::StatusOr<ledger::Checkpoint> reached, Instant now) {
            stream.is_stuck = !reached.ok();
            stream.walk_at = reached.ok() ? now : now + context_.periods.exchange();
            if (!reached.ok() || cuts != stream.cuts) return;
            const ledger::Tip tip = reached->tip;
            const bool is_of_use = can_be_floor(*reached, context_.network);
            if (tip.height > from.tip.height && !is_of_use && tip.next_sequence < goal.next_sequence) {
              return walk(origin, use, from,
                          context_.roster->order_from ? Goal{.offset = tip.offset - 1}
                                                      : Goal{.next_sequence = tip.next_sequence});
            }
            Wish& wish = stream.wish(use);
            wish.is_walked =
                wish.goal == wanted && has_waited(use, wish, now) && goal.height >= wanted.height;
            if (tip.height <= from.tip.height || !is_of_use) return;
            wish.given = *reached;
            note(*std::move(reached));
          });
}

Checkpoints::Place Checkpoints::place_of(MemberId origin, std::uint64_t height, ledger::Mark mark) {
  const auto judge = [&](ledger::Mark held) { return held == mark ? Place::kOnCopy : Place::kElsewhere; };
  const store::Extent extent = context_.archive.extent(origin);
  if (height > extent.durable.height || height < extent.begin.height) return Place::kUnknown;
  for (const ledger::Tip& tip : {extent.begin, extent.whole_from(), extent.durable}) {
    if (tip.height == height && (height == 0 || tip.hash != ledger::Digest{}))
      return judge(ledger::mark_of(tip.hash));
  }
  Stream& stream = streams_[origin];
  if (const auto noted = stream.noted.find(height); noted != stream.noted.end())
    return judge(ledger::mark_of(noted->second.tip.hash));
  if (const auto read = stream.marks.find(height); read != stream.marks.end())
    return read->second ? judge(*read->second) : Place::kUnknown;
  constexpr std::size_t kReadsMax = 16;
  if (stream.to_read.size() < kReadsMax) stream.to_read.insert(height);
  return Place::kBeingRead;
}

void Checkpoints::read_marks(MemberId origin, Stream& stream) {
  if (stream.to_read.empty() || std::exchange(stream.is_reading, true)) return;
  context_.run(
      context_.reads_of(origin),
      [&archive = context_.archive, origin, heights = std::exchange(stream.to_read, {})] {
        decltype(Stream::marks) marks;
        for (const std::uint64_t height : heights) {
          const absl::StatusOr<store::StoredBlock> block = archive.read_block(origin, height);
          marks[height] = block.ok() ? std::optional{ledger::mark_of(block->hash)} : std::nullopt;
        }
        return marks;
      },
      [&stream, cuts = stream.cuts](decltype(Stream::marks) marks, Instant) {
        stream.is_reading = false;
        if (cuts == stream.cuts) stream.marks.merge(marks);
      });
}

}  // namespace tallyrun::custody
