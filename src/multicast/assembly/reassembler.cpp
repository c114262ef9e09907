#include "multicast/assembly/reassembler.h"

#include <numeric>

#include "multicast/wire/fields.h"

namespace tallyrun::multicast {
namespace {

// The favoured stream keeps its turn while it gains this part of its block in each span of liveness.
constexpr std::size_t kFavouredSteps = 256;
// By then neighbours, the origin, a claimant and a stranger have all been asked.
constexpr int kAttemptsOfEveryKind = 6;

}  // namespace

// A member that has left keeps its stream: whatever one node holds of it, all still get.
void Reassembler::on_group(Instant now) {
  while (streams_.size() < context_.peers.size())
    streams_.push_back({new_inflow(member_at(streams_.size()), 0, now)});
}

// A peer's mere words can make gaps in every stream, and each costs memory, and time in every scan.
Inflow Reassembler::new_inflow(MemberId origin, Offset from, Instant now) const {
  constexpr std::size_t kGapsInAll = 65'536;
  return {origin, from, now,
          std::clamp<std::size_t>(kGapsInAll / context_.peers.size(), 256, Gaps::kCrowded)};
}

template <typename Change>
void Reassembler::change(MemberId origin, Instant now, Change apply) {
  Inflow& inflow = stream(origin).inflow;
  const bool was_whole = inflow.is_whole();
  memory_ -= inflow.memory();
  const std::size_t share = context_.memory_for_receiving();
  const std::size_t memory_max = share - std::min(share, memory_);
  apply(inflow);
  inflow.cut_blocks(context_.settings.block_bytes_max, outbox_.actions.candidates, now, memory_max);
  inflow.reserve_buffer(context_.memory_for_receiving() / 16 / streams_.size());
  memory_ += inflow.memory();
  if (was_whole && !inflow.is_whole()) unfinished_.insert(origin);
  if (!inflow.gaps().empty()) gap_due_ = std::min(gap_due_, now + patience_);
}

template <typename Shed>
void Reassembler::drop(MemberId origin, Instant now, Shed shed) {
  const std::size_t before = memory_;
  change(origin, now, shed);
  outbox_.counters.bytes_dropped_for_memory += before - std::min(before, memory_);
}

// A member that has sent false bytes is heard only when we have asked it for verified ones.
bool Reassembler::is_credible(MemberId from, const Spliced& chunk, Instant now) const {
  if (from == chunk.origin || chunk.leg == Leg::kRepair) return true;
  const Suppliers& suppliers = stream(chunk.origin).suppliers;
  return now >= context_.peer(from).misconduct.distrusted_until && !suppliers.altered.contains(from, now) &&
         !(chunk.leg == Leg::kUnverifiedRepair && suppliers.passed_on.contains(from, now));
}

// What the pieces of the largest block cost besides their bytes is kept free for the favoured stream.
std::size_t Reassembler::limit() const {
  const std::size_t share = context_.memory_for_receiving();
  return share - std::min(share / 2, context_.settings.block_bytes_max / 4);
}

// Without what the favoured stream has of the allowance, or one huge block would hold up all other streams.
std::size_t Reassembler::shared_memory() const {
  if (!favoured_) return memory_;
  const std::size_t allowance =
      context_.allowance_left() + memory_ - std::min(memory_, context_.memory_for_receiving());
  return memory_ - std::min(stream(*favoured_).inflow.memory(), allowance);
}

Inflow::Room Reassembler::room_for(const Spliced& chunk) const {
  // What still comes unasked to a muted member is scattered, and far ahead of what it can use.
  Inflow::Room room{context_.report.muted ? 0 : room_for_live(),
                    limit() - std::min(limit(), shared_memory())};
  if (favoured_ == chunk.origin) {
    const std::size_t share = context_.memory_for_receiving();
    room.for_head = share - std::min(share, memory_) + context_.allowance_left();
  }
  return room;
}

void Reassembler::on_chunk(MemberId from, const Spliced& chunk, Instant now) {
  if (!is_gathered(chunk.origin) || !is_credible(from, chunk, now)) return;

  if (stream(chunk.origin).inflow.head_bytes() > limit() / 4) offer_favour(chunk.origin, now);
  make_room_for(chunk, now);
  const Inflow::Room room = room_for(chunk);
  const bool is_favoured =
      favoured_ == chunk.origin && chunk.range().end <= stream(chunk.origin).inflow.head_end();
  Inflow::Taken taken;
  change(chunk.origin, now, [&](Inflow& inflow) {
    taken = inflow.add(chunk, from, room, now + patience_, now);
    outbox_.counters.bytes_dropped_for_memory += taken.bytes_without_room;
    outbox_.counters.duplicate_bytes += chunk.bytes.size() - taken.bytes - taken.bytes_without_room;
  });
  if (taken.bytes > 0) stream(chunk.origin).suppliers.on_useful(from, is_answer(chunk.leg), now);
  if (taken.unasked) conduct_.of(from).on_false_bytes(/*vouched=*/false);
  if (is_favoured) favoured_bytes_ += taken.bytes;
  if (is_favoured && favoured_bytes_ > stream(chunk.origin).inflow.head_bytes() / kFavouredSteps) {
    favoured_since_ = now;
    favoured_bytes_ = 0;
  }
  if (is_favoured && taken.bytes_without_room > 0) make_room_for_favoured(now);
}

void Reassembler::make_room_for(const Spliced& chunk, Instant now) {
  const std::size_t wanted = shared_memory() + chunk.bytes.size() + Inflow::kPieceBytes;
  const std::size_t most = is_answer(chunk.leg) ? limit() : live_limit();
  if (wanted <= most || (context_.report.muted && !is_answer(chunk.leg))) return;

  // Any member can send bytes in this stream's name that lie too far ahead ever to be verified.
  MemberId victim = chunk.origin;
  Offset kept_end = std::max(chunk.range().end + equal_share(), stream(victim).inflow.head_end());
  if (stream(victim).inflow.memory() < equal_share()) {
    const MemberId largest =
        unfinished_.empty() ? victim : *std::ranges::max_element(unfinished_, {}, [&](MemberId origin) {
          return origin == favoured_ ? stream(origin).inflow.memory() - (memory_ - shared_memory())
                                     : stream(origin).inflow.memory();
        });
    const Inflow& inflow = stream(largest).inflow;
    if (inflow.memory() > equal_share()) {
      // A large block is given time to end. Several would otherwise keep pushing each other out.
      const bool keeps_head =
          largest == favoured_ || now - inflow.head_began() < 3 * context_.timing.liveness();
      victim = largest;
      kept_end = keeps_head ? inflow.head_end() : 0;
    }
  }
  drop(victim, now, [&](Inflow& inflow) { inflow.shed_tail(wanted - most, kept_end, now); });
}

// Streams that were favoured before may have left unfinished blocks behind, and then none could end.
void Reassembler::make_room_for_favoured(Instant now) {
  const auto weight = [&](MemberId origin) {
    return origin == favoured_ ? 0 : stream(origin).inflow.memory();
  };
  const auto largest =
      std::max_element(unfinished_.begin(), unfinished_.end(),
                       [&](MemberId one, MemberId other) { return weight(one) < weight(other); });
  if (largest == unfinished_.end() || *largest == favoured_) return;
  drop(*largest, now, [&](Inflow& inflow) { inflow.shed_all(now); });
}

// A quarter is left to the repairs that will turn live chunks into blocks.
std::size_t Reassembler::live_limit() const { return limit() / 4 * 3; }

std::size_t Reassembler::room_for_live() const {
  return live_limit() - std::min(live_limit(), shared_memory());
}

std::uint64_t Reassembler::bytes_surely_behind(Instant now) const {
  std::vector<std::uint64_t> behind;
  for (const Peer& origin : context_.peers) {
    const Offset end = context_.is_live(origin, now) ? origin.report.stream_end : 0;
    behind.push_back(end - std::min(end, stream(origin.id).inflow.gaps().first_missing()));
  }
  const auto honest = behind.begin() + static_cast<std::ptrdiff_t>(context_.group.hostile_max());
  std::ranges::nth_element(behind, honest, std::greater{});
  return std::accumulate(honest, behind.end(), std::uint64_t{0});
}

void Reassembler::on_sent(const Sent& sent, Instant now) {
  if (sent.range.size() <= kTrainBytesMax) on_lost(sent.origin, sent.range, now);
}

void Reassembler::on_lost(MemberId origin, Range range, Instant now) {
  if (!is_gathered(origin) || range.end <= stream(origin).inflow.gaps().first_missing()) return;
  const Instant due = now + context_.timing.reordering();
  change(origin, now, [&](Inflow& inflow) {
    inflow.extend(range.end, now + patience_, now);
    inflow.gaps().change(range, [&](Gap& gap) {
      if (gap.attempts > 0) return;
      gap.due = std::min(gap.due, due);
      gap_due_ = std::min(gap_due_, due);
    });
  });
}

// When the relays' queues leap, what is missing is stuck in them, and asking for it would lengthen them.
void Reassembler::set_patience(Duration patience, Instant now) {
  const Duration round_trip_max = context_.timing.round_trip_max;
  if (patience > std::max(patience_ + round_trip_max / 4, 3 * round_trip_max)) revise_patience(patience, now);
  patience_ = patience;
}

void Reassembler::revise_patience(Duration patience, Instant now) {
  const Duration sooner = std::exchange(patience_, patience) - patience;
  for (const MemberId origin : unfinished_) {
    stream(origin).inflow.gaps().change({0, kOffsetMax}, [&](Gap& gap) {
      if (gap.attempts == 0) gap.due -= sooner;
    });
  }
  gap_due_ = now;
}

void Reassembler::on_claim(MemberId from, MemberId origin, Offset end, Instant now) {
  if (!is_gathered(origin)) return;
  const Timing& timing = context_.timing;
  const bool from_origin = from == origin && !context_.peer(from).report.gathering;
  const bool can_be_asked = context_.is_direct(context_.peer(from), now);
  if (can_be_asked && end > stream(origin).inflow.gaps().first_missing())
    stream(origin).suppliers.claimant = from;
  change(origin, now, [&](Inflow& inflow) {
    // The origin's word comes straight, while its chunks make a detour and wait in a queue.
    inflow.extend(end, now + patience_ + (from == origin ? timing.round_trip_max / 2 : 0s), now);
    if (from_origin) inflow.on_origin_claim(end, timing.liveness() + patience_, now);
  });
}

void Reassembler::seek(MemberId origin, Offset offset, bool gathering, Instant now) {
  memory_ -= stream(origin).inflow.memory();
  stream(origin) = {new_inflow(origin, offset, now), gathering, now};
  std::erase_if(outbox_.actions.candidates,
                [&](const Extract& candidate) { return candidate.origin == origin; });
}

Inflow::Verdict Reassembler::accept(MemberId origin, Offset end, Instant now) {
  Inflow::Verdict verdict;
  bool known = true;
  change(origin, now, [&](Inflow& inflow) { known = inflow.accept(end, verdict, now); });
  // Just after a fence, honest members may still have been passing on the history that it cut off.
  if (now - stream(origin).sought > context_.timing.liveness()) {
    for (const Source& source : verdict.wrong) blame(origin, source, now);
  }
  // What else has come of the stream is probably spoiled too.
  if (!verdict.wrong.empty()) change(origin, now, [&](Inflow& inflow) { inflow.shed(now); });
  if (favoured_ == origin && stream(origin).inflow.memory() == 0) favoured_.reset();
  if (!known) seek(origin, end, stream(origin).gathering, now);
  return verdict;
}

void Reassembler::blame(MemberId origin, const Source& source, Instant now) {
  Misconduct& misconduct = conduct_.of(source.from);
  Suppliers& suppliers = stream(origin).suppliers;
  misconduct.on_false_bytes(source.vouched);
  (source.vouched ? suppliers.altered : suppliers.passed_on).add(source.from, now);
  // Not all of so many origins can have framed it.
  const auto spoiled = std::ranges::count_if(
      streams_, [&](const Stream& it) { return it.suppliers.altered.contains(source.from, now); });
  if (std::cmp_greater(spoiled, context_.group.hostile_max()))
    misconduct.distrust_until(now + Offenders::kTermFirst);
}

void Reassembler::reject(MemberId origin, Instant now) {
  stream(origin).suppliers.sole.reset();
  std::erase_if(outbox_.actions.candidates,
                [&](const Extract& candidate) { return candidate.origin == origin; });
  change(origin, now, [&](Inflow& inflow) { inflow.reject(now); });
  gap_due_ = now;
}

void Reassembler::forget_hopeless(Instant now) {
  const Duration hope = 3 * context_.timing.liveness();
  std::erase_if(unfinished_, [&](MemberId origin) {
    const Inflow& inflow = stream(origin).inflow;
    const bool tried = inflow.gaps().empty() || inflow.gaps().first().attempts >= kAttemptsOfEveryKind;
    if (!inflow.is_whole() && tried && now - inflow.progressed() > hope) {
      change(origin, now, [&](Inflow& stuck) { stuck.forget_pieces(now); });
    }
    return inflow.is_whole();
  });
}

void Reassembler::shed(Instant now) {
  if (shared_memory() < limit() / 8 * 7) return;
  for (const MemberId origin : unfinished_) {
    if (stream(origin).inflow.memory() > equal_share())
      drop(origin, now, [&](Inflow& inflow) { inflow.shed(now); });
    if (shared_memory() < limit() / 8 * 5) return;
  }
}

void Reassembler::offer_favour(MemberId origin, Instant now) {
  const Inflow* favoured = favoured_ ? &stream(*favoured_).inflow : nullptr;
  const bool had_its_turn = favoured == nullptr || favoured->is_whole() ||
                            favoured->accepted() != favoured_accepted_ ||
                            now - favoured_since_ > context_.timing.liveness();
  if (!had_its_turn || (favoured_ == origin && !random_.chance(0.1))) return;
  favoured_ = origin;
  favoured_accepted_ = stream(origin).inflow.accepted();
  favoured_since_ = now;
}

Offset Reassembler::room_end(MemberId origin, Instant now) {
  if (shared_memory() < limit() / 8 * 7 || stream(origin).inflow.memory() < equal_share() / 2)
    return kOffsetMax;
  offer_favour(origin, now);
  return favoured_ == origin ? stream(origin).inflow.head_end() : 0;
}

}  // namespace tallyrun::multicast
