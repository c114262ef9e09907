#include "multicast/assembly/inflow.h"

#include "absl/container/inlined_vector.h"

namespace tallyrun::multicast {
namespace {

constexpr std::size_t kBlockBytesMin = 32;  // less than any header
// Joining a smaller block costs less than putting that off.
constexpr std::size_t kLazyBytesMin = 8 << 10;
// While it is being joined, a block takes its memory twice, and several threads may be at it. So one that is
// larger than both this and this part of the memory is joined at once.
constexpr std::size_t kLazyBytesMax = 4 << 20, kLazyPartOfMemory = 64;

// Below the first size, overhead is over a quarter. Up to the second, copying a piece again is cheap.
constexpr std::size_t kTinyBytes = 4 * Inflow::kPieceBytes, kJoinedBytesMax = 4 * kTinyBytes;

// A piece has waited long enough to leave the cache, and is too short for the processor to read ahead.
void join(std::span<const Slice> pieces, std::uint8_t* to) {
  constexpr std::size_t kLineBytes = 64, kAheadBytes = 1536;
  for (std::size_t i = 0; i < pieces.size(); ++i) {
    const ByteView next = i + 1 < pieces.size() ? pieces[i + 1].view() : ByteView{};
    for (std::size_t at = 0; at < std::min(next.size(), kAheadBytes); at += kLineBytes)
      __builtin_prefetch(&next[at]);
    to = std::copy_n(pieces[i].data(), pieces[i].size(), to);
  }
}

Slice joined(std::span<const Slice> pieces, std::size_t size) {
  return Slice::build(size, [&](MutableByteView to) { join(pieces, to.data()); });
}

}  // namespace

Inflow::Taken Inflow::add(const ChunkRun& chunk, MemberId from, Room room, Instant gap_due, Instant now) {
  Range range = chunk.range();
  if (chunk.leg != Leg::kRepair && from != origin_) range = range.within({wary_.end, range.end});
  Taken taken;
  if (is_answer(chunk.leg) && range.end > gaps_.known_end()) {
    taken.unasked = true;
    range = range.within({0, gaps_.known_end()});
  }
  if (range.empty()) return taken;
  if (is_whole()) progressed_ = now;
  const Offset missing_before = gaps_.first_missing();

  const Offset end = range.end;
  const auto fitting = [&](std::size_t bytes) { return range.begin + bytes - std::min(bytes, kPieceBytes); };
  range = range.within({0, std::max(fitting(room.for_asked), std::min(fitting(room.for_head), head_end()))});
  taken.bytes_without_room = end - range.end;

  const auto take = [&, memory_before = memory_](const Gap& gap) {
    if (is_answer(chunk.leg) && !gap.was_asked_of(from)) {
      taken.unasked = true;
      return false;
    }
    if (gap.range.begin < wary_.end && from != origin_ && gap.asked != from) return false;
    const std::size_t bytes_max = std::max(gap.attempts > 0 ? room.for_asked : room.for_unasked,
                                           gap.range.begin < head_end() ? room.for_head : 0);
    if (memory_ - memory_before + gap.range.size() + kPieceBytes > bytes_max) {
      taken.bytes_without_room += gap.range.size();
      return false;
    }
    // A part would keep the rest alive, uncounted.
    Slice bytes = chunk.bytes.part(gap.range.begin - chunk.offset, gap.range.size());
    if (bytes.size() < chunk.bytes.size()) bytes = Slice::copy_of(bytes.view());
    keep(gap.range.begin, std::move(bytes), from, assurance_of(chunk.leg), now);
    taken.bytes += gap.range.size();
    return true;
  };
  if (range.begin >= gaps_.known_end() && !range.empty()) {
    if (take(Gap{range})) gaps_.append(range, gap_due);
    grown_ = now;
  } else if (!range.empty()) {
    extend(range.end, gap_due, now);
    gaps_.fill(range, take);
  }
  extend(end, gap_due, now);
  if (gaps_.first_missing() != missing_before) progressed_ = now;
  return taken;
}

// A tiny piece is appended to the one before it, or the overhead of many could keep a block from ever
// fitting.
void Inflow::keep(Offset offset, Slice bytes, MemberId from, Assurance assurance, Instant now) {
  memory_ += bytes.size();
  if (offset < head_end()) {
    if (bytes.size() > head_bytes_shed_) head_grew_ = now;
    head_bytes_shed_ -= std::min(head_bytes_shed_, bytes.size());
  }
  if (const auto next = bytes.size() < kTinyBytes ? pieces_.lower_bound(offset) : pieces_.begin();
      next != pieces_.begin()) {
    auto& [begin, held] = *std::prev(next);
    if (begin + held.bytes.size() == offset && held.bytes.size() < kJoinedBytesMax && held.from == from &&
        held.assurance == assurance) {
      held.bytes = joined(std::array{held.bytes, bytes}, held.bytes.size() + bytes.size());
      return;
    }
  }
  pieces_.emplace_hint(pieces_.end(), offset, Held{std::move(bytes), from, assurance, now});
  memory_ += kPieceBytes;
}

void Inflow::extend(Offset end, Instant gap_due, Instant now) {
  if (end <= gaps_.known_end()) return;
  if (is_whole()) progressed_ = now;
  gaps_.extend(end, gap_due);
  grown_ = now;
}

void Inflow::on_origin_claim(Offset end, Duration moment, Instant now) {
  if (is_inside_head(end)) head_is_false_ = true;
  if (now - grown_ < moment || end >= gaps_.known_end()) return;
  // Whatever lies beyond the block in progress was made up, or belongs to a history that was cut off.
  const Offset credible = std::max({end, head_end(), gaps_.first_missing()});
  drop_pieces_from(credible);
}

void Inflow::drop_pieces_from(Offset offset) {
  const auto first = pieces_.lower_bound(offset);
  for (auto piece = first; piece != pieces_.end(); ++piece)
    memory_ -= piece->second.bytes.size() + kPieceBytes;
  pieces_.erase(first, pieces_.end());
  if (!pieces_.empty())
    offset = std::max(offset, pieces_.rbegin()->first + pieces_.rbegin()->second.bytes.size());
  gaps_.truncate(offset);
}

void Inflow::shed(std::size_t bytes, Offset kept_end, Instant now) {
  std::optional<Offset> from;
  std::size_t freed = 0;
  for (auto piece = pieces_.rbegin(); piece != pieces_.rend() && piece->first >= kept_end && freed < bytes;
       ++piece) {
    freed += piece->second.bytes.size() + kPieceBytes;
    if (piece->first < head_end()) head_bytes_shed_ += piece->second.bytes.size();
    from = piece->first;
  }
  if (!from) return;
  const Offset known_end = gaps_.known_end();
  drop_pieces_from(*from);
  gaps_.extend(known_end, now);
}

void Inflow::forget_pieces(Instant now) {
  if (!pieces_.empty()) beware_of({cut_, cut_ + kLengthBytes});
  drop_pieces_from(cut_);
  head_bytes_.reset();
  head_is_false_ = false;
  progressed_ = now;
}

void Inflow::doubt_length(Instant now) {
  const Range length{cut_, cut_ + kLengthBytes};
  for (const auto& [offset, held] : pieces_) {
    const Range sent = length.within({offset, offset + held.bytes.size()});
    if (sent.empty()) break;
    provenance_.record(offset, held.bytes.view(), {{sent, held.from, held.assurance, held.since}});
  }
  forget_pieces(now);
}

void Inflow::beware_of(Range block) { wary_ = {block.begin, std::max(wary_.end, block.end)}; }

void Inflow::copy_out(MutableByteView to) const {
  for (auto piece = pieces_.begin(); !to.empty(); ++piece) {
    const std::size_t size = std::min(to.size(), piece->second.bytes.size());
    std::memcpy(to.data(), piece->second.bytes.data(), size);
    to = to.subspan(size);
  }
}

void Inflow::cut_blocks(std::size_t block_bytes_max, std::vector<Extract>& candidates, Instant now,
                        std::size_t memory_max) {
  while (!halted_) {
    const std::size_t whole = gaps_.first_missing() - cut_;
    if (whole < kLengthBytes) return;
    if (!head_bytes_) {
      std::array<std::uint8_t, kLengthBytes> length{};
      copy_out(length);
      head_bytes_ = std::bit_cast<std::uint32_t>(length);
      head_began_ = now;
      head_is_false_ = *head_bytes_ < kBlockBytesMin || *head_bytes_ > block_bytes_max;
    }
    const bool splits_a_piece = *head_bytes_ < pieces_.begin()->second.bytes.size();
    if (splits_a_piece && memory_ + kPieceBytes > memory_max && !candidates_.empty()) return;
    // A false length goes to be verified by itself, and so is rejected in its turn like any false block.
    halted_ = head_is_false_;
    if (!halted_ && whole < *head_bytes_) return;
    cut(halted_ ? kLengthBytes : *head_bytes_, std::max(kLazyBytesMax, memory_max / kLazyPartOfMemory),
        candidates, now);
  }
}

void Inflow::cut(std::size_t size, std::size_t lazy_bytes_max, std::vector<Extract>& candidates,
                 Instant now) {
  const Offset end = cut_ + size;
  Candidate candidate{{origin_, cut_}, {}, now};
  absl::InlinedVector<Slice, 4> parts;
  while (!pieces_.empty() && pieces_.begin()->first < end) {
    auto piece = pieces_.extract(pieces_.begin());
    Held& held = piece.mapped();
    const Range used{piece.key(), std::min(end, piece.key() + held.bytes.size())};
    std::vector<Source>& sources = candidate.sources;
    if (!sources.empty() && sources.back().from == held.from && sources.back().assurance == held.assurance &&
        sources.back().range.end == used.begin) {
      sources.back().range.end = used.end;
      sources.back().since = std::min(sources.back().since, held.since);
    } else {
      sources.push_back({used, held.from, held.assurance, held.since});
    }
    if (used.size() == held.bytes.size()) {
      parts.push_back(std::move(held.bytes));
      memory_ -= kPieceBytes;
    } else {
      parts.push_back(held.bytes.part(0, used.size()));
      held.bytes = held.bytes.after(used.size());
      piece.key() = end;
      pieces_.insert(std::move(piece));
    }
  }
  if (size < kLazyBytesMin || size > lazy_bytes_max) {
    candidate.bytes = joined(parts, size);
  } else {
    candidate.bytes = {size, [parts = std::move(parts)](std::uint8_t* to, const auto&) { join(parts, to); }};
  }
  memory_ += candidate.overhead();
  candidates.push_back(candidate);
  candidates_.push_back(std::move(candidate));
  cut_ = end;
  head_bytes_shed_ = 0;
  head_bytes_.reset();
  head_is_false_ = false;
}

bool Inflow::accept(Offset end, Verdict& verdict, Instant now) {
  while (!candidates_.empty() && accepted_ + candidates_.front().bytes.size() <= end) {
    const Candidate& candidate = candidates_.front();
    provenance_.compare(candidate.offset, candidate.bytes.view(), verdict.wrong);
    verdict.bytes += candidate.bytes.size();
    verdict.waited = now - candidate.cut_at;
    accepted_ += candidate.bytes.size();
    memory_ -= candidate.bytes.size() + candidate.overhead();
    candidates_.pop_front();
  }
  // A false block may be far longer than the true one, and says nothing of those that follow.
  if (accepted_ > wary_.begin) wary_ = {};
  return accepted_ >= end;
}

void Inflow::reject(Instant now) {
  if (candidates_.empty()) return;
  const Candidate& wrong = candidates_.front();
  provenance_.record(wrong.offset, wrong.bytes.view(), wrong.sources);
  beware_of({wrong.offset, wrong.offset + wrong.bytes.size()});
  for (const Candidate& candidate : candidates_) memory_ -= candidate.bytes.size() + candidate.overhead();
  candidates_.clear();
  gaps_.reopen({accepted_, cut_}, now);
  cut_ = accepted_;
  head_bytes_.reset();
  head_is_false_ = halted_ = false;
  progressed_ = now;
}

void Inflow::for_each_held(Range range, const std::function<bool(Offset, const Slice&)>& visit) const {
  const auto offer = [&](Offset offset, const Slice& bytes) {
    const Range part = range.within({offset, offset + bytes.size()});
    return part.empty() || visit(part.begin, bytes.part(part.begin - offset, part.size()));
  };
  const auto overlaps = [&](Range other) { return !range.within(other).empty(); };
  if (range.begin < cut_) {
    for (const Candidate& candidate : candidates_) {
      if (overlaps({candidate.offset, candidate.offset + candidate.bytes.size()}) &&
          !offer(candidate.offset, candidate.bytes.slice()))
        return;
    }
  }
  auto piece = pieces_.upper_bound(range.begin);
  if (piece != pieces_.begin()) --piece;
  while (piece != pieces_.end() && piece->first < range.end && offer(piece->first, piece->second.bytes))
    ++piece;
}

}  // namespace tallyrun::multicast
