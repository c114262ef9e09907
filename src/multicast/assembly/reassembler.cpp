#include "multicast/assembly/reassembler.h"

#include "multicast/wire/fields.h"

namespace tallyrun::multicast {
namespace {

// How long a member that has altered a chunk is neither used as a relay nor believed.
constexpr Duration kDistrust = 30s;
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
  inflow.cut_blocks(context_.settings.block_bytes_max, context_.actions.candidates, now, memory_max);
  inflow.reserve_buffer(context_.memory_for_receiving() / 16 / streams_.size());
  memory_ += inflow.memory();
  if (was_whole && !inflow.is_whole()) unfinished_.insert(origin);
  if (!inflow.gaps().empty()) gap_due_ = std::min(gap_due_, now + patience_);
}

// A member that has been caught altering chunks is heard only when we have asked it to vouch for them.
bool Reassembler::is_credible(MemberId from, const Spliced& chunk, Instant now) const {
  if (from == chunk.origin || now >= context_.peer(from).misconduct.distrusted_until) return true;
  const Gap* gap = stream(chunk.origin).inflow.gaps().after(chunk.offset);
  return chunk.leg == Leg::kRepair && gap != nullptr && gap->asked == from;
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
  const Inflow::Room room = room_for(chunk);
  const bool is_favoured =
      favoured_ == chunk.origin && chunk.range().end <= stream(chunk.origin).inflow.head_end();
  Inflow::Taken taken;
  change(chunk.origin, now, [&](Inflow& inflow) {
    taken = inflow.add(chunk, from, room, now + patience_, now);
    if (VerifiedSource& source = stream(chunk.origin).source; taken.bytes > 0 && source.member == from)
      source.useful_at = now;
    if (taken.bytes > 0 && is_answer(chunk.leg)) stream(chunk.origin).scarcity.supplier = from;
    context_.counters.bytes_dropped_for_memory += taken.bytes_without_room;
    context_.counters.duplicate_bytes += chunk.bytes.size() - taken.bytes - taken.bytes_without_room;
  });
  if (is_favoured && taken.bytes > 0) favoured_since_ = now;
  if (is_favoured && taken.bytes_without_room > 0) make_room_for_favoured(now);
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
  const std::size_t before = memory_;
  change(*largest, now, [&](Inflow& inflow) { inflow.shed_all(now); });
  context_.counters.bytes_dropped_for_memory += before - std::min(before, memory_);
}

std::size_t Reassembler::room_for_live() const {
  // A quarter is left to the repairs that will turn live chunks into blocks.
  const std::size_t bytes = limit() / 4 * 3;
  return bytes - std::min(bytes, shared_memory());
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
  if (can_be_asked && end > stream(origin).inflow.gaps().first_missing()) stream(origin).claimant = from;
  change(origin, now, [&](Inflow& inflow) {
    // The origin's word comes straight, while its chunks make a detour and wait in a queue.
    inflow.extend(end, now + patience_ + (from == origin ? timing.round_trip_max / 2 : 0s), now);
    if (from_origin) inflow.on_origin_claim(end, timing.liveness() + patience_, now);
  });
}

void Reassembler::seek(MemberId origin, Offset offset, bool gathering, Instant now) {
  memory_ -= stream(origin).inflow.memory();
  stream(origin) = {new_inflow(origin, offset, now), gathering, std::nullopt, now};
  std::erase_if(context_.actions.candidates,
                [&](const Extract& candidate) { return candidate.origin == origin; });
}

Inflow::Verdict Reassembler::accept(MemberId origin, Offset end, Instant now) {
  Inflow::Verdict verdict;
  bool known = true;
  change(origin, now, [&](Inflow& inflow) { known = inflow.accept(end, verdict, now); });
  // Just after a fence, honest members may still have been passing on the history that it cut off.
  if (now - stream(origin).sought > context_.timing.liveness()) {
    for (const MemberId liar : verdict.liars) {
      Misconduct& misconduct = context_.peer(liar).misconduct;
      ++misconduct.altered_chunks;
      misconduct.unused_until = misconduct.distrusted_until = now + kDistrust;
    }
  }
  // What else has come of the stream is probably spoiled too.
  if (!verdict.liars.empty()) change(origin, now, [&](Inflow& inflow) { inflow.shed(now); });
  if (favoured_ == origin && stream(origin).inflow.memory() == 0) favoured_.reset();
  if (!known) seek(origin, end, stream(origin).gathering, now);
  return verdict;
}

void Reassembler::reject(MemberId origin, Instant now) {
  stream(origin).source = {};
  std::erase_if(context_.actions.candidates,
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
    const std::size_t before = memory_;
    change(origin, now, [&](Inflow& inflow) { inflow.shed(now); });
    context_.counters.bytes_dropped_for_memory += before - std::min(before, memory_);
    if (shared_memory() < limit() / 8 * 5) return;
  }
}

void Reassembler::offer_favour(MemberId origin, Instant now) {
  const Inflow* favoured = favoured_ ? &stream(*favoured_).inflow : nullptr;
  const bool had_its_turn =
      favoured == nullptr || favoured->is_whole() || favoured->accepted() != favoured_accepted_ ||
      now - std::max(favoured_since_, favoured->progressed()) > context_.timing.liveness();
  if (!had_its_turn || (favoured_ == origin && !context_.random.chance(0.1))) return;
  favoured_ = origin;
  favoured_accepted_ = stream(origin).inflow.accepted();
  favoured_since_ = now;
}

Offset Reassembler::room_end(MemberId origin, Instant now) {
  if (shared_memory() < limit() / 8 * 7) return kOffsetMax;
  offer_favour(origin, now);
  return favoured_ == origin ? stream(origin).inflow.head_end() : 0;
}

}  // namespace tallyrun::multicast
