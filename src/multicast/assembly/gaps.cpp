#include "multicast/assembly/gaps.h"

namespace tallyrun::multicast {
namespace {

constexpr Duration kDueAlike = 5ms;  // a few polls
constexpr int kHastenedMax = 64;     // more than a train has datagrams; it bounds the work for one frame
// After so many, a gap is asked for in the usual order, so that a false Have cannot keep it open.
constexpr int kAttemptsOnHearsay = 5;

}  // namespace

void Gaps::extend(Offset end, Instant due) {
  if (end <= end_) return;
  Gap gap{{end_, end}, due};
  const Gap* last = gaps_.empty() || gaps_.rbegin()->first != end_ ? nullptr : &gaps_.rbegin()->second;
  // A fast stream that finds no room would otherwise leave a gap for each datagram.
  const bool is_alike =
      last != nullptr && last->attempts == 0 && std::chrono::abs(due - last->due) < kDueAlike;
  if (last != nullptr && (is_alike || gaps_.size() >= crowded_)) {
    // The last gap grows instead. It keeps its turn, or endless claims would put off the asking for ever.
    gap = gaps_.extract(end_).mapped();
    gap.range.end = end;
  }
  gaps_.emplace_hint(gaps_.end(), end, gap);
  end_ = end;
}

void Gaps::truncate(Offset end) {
  if (end >= end_) return;
  fill({end, end_}, [](const Gap&) { return true; });
  end_ = end;
}

bool Gaps::hasten(Range range, Instant due) {
  bool any = false;
  for (int visited = 0; visited < kHastenedMax; ++visited) {
    const Gap* gap = after(range.begin);
    const Range part = gap != nullptr ? gap->range.within(range) : Range{};
    if (part.empty()) break;
    any |= gap->attempts == 0;
    // Each part takes a request of its own, so no gap is split for nothing.
    if (gap->attempts == 0 && due < gap->due) change(part, [&](Gap& hastened) { hastened.due = due; });
    range.begin = part.end;
  }
  return any;
}

bool Gaps::name_holder(MemberId holder, Offset end, Instant due, Instant due_if_asked) {
  bool any = false;
  int visited = 0;
  change_while(
      {0, end}, [&](const Gap&) { return ++visited <= kHastenedMax; },
      [&](Gap& gap) {
        if (gap.holder || gap.was_asked_of(holder) || gap.attempts >= kAttemptsOnHearsay) return;
        gap.holder = holder;
        gap.due = std::min(gap.due, gap.asked ? due_if_asked : due);
        any = true;
      });
  return any;
}

void Gaps::advance_unasked(Duration sooner, Duration postponed_max) {
  for (auto& [end, gap] : gaps_) {
    if (gap.attempts > 0) continue;
    const Duration later = std::min(-sooner, postponed_max - gap.postponed);
    gap.due += later;
    gap.postponed += later;
  }
}

const Gap* Gaps::after(Offset offset) const {
  const auto at = gaps_.upper_bound(offset);
  return at == gaps_.end() ? nullptr : &at->second;
}

void Gaps::split(Offset at) {
  const auto gap = gaps_.upper_bound(at);
  if (gap == gaps_.end() || gap->second.range.begin >= at || gaps_.size() >= crowded_) return;
  Gap front = gap->second;
  front.range.end = gap->second.range.begin = at;
  gaps_.emplace_hint(gap, at, front);
}

Gaps::Map::iterator Gaps::remove(Map::iterator gap, Range part) {
  if (part.begin > gap->second.range.begin) {
    Gap front = gap->second;
    front.range.end = part.begin;
    gaps_.emplace_hint(gap, part.begin, front);
  }
  gap->second.range.begin = part.end;
  return gap->second.range.empty() ? gaps_.erase(gap) : std::next(gap);
}

}  // namespace tallyrun::multicast
