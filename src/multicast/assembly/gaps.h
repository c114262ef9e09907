// The parts of a stream that are known to exist but are not here, and how the asking for each stands.
#pragma once

#include <map>
#include <optional>

#include "base/ids.h"
#include "base/time.h"

namespace tallyrun::multicast {

struct Gap {
  Range range;
  Instant due;  // when to ask, or ask again
  int attempts = 0;
  std::optional<MemberId> asked;  // whose answer is awaited
  Instant asked_at{};
  std::optional<MemberId> asked_before;  // whose answer is overdue, and still welcome
  std::optional<MemberId> holder;        // who has said, since the last request, that it has these bytes
  int excuses = 0;                       // attempts that did not count, because the holder was busy
  Duration postponed{};                  // before the first attempt

  bool was_asked_of(MemberId member) const { return asked == member || asked_before == member; }
};

class Gaps {
 public:
  static constexpr std::size_t kCrowded = 8192;

  // Once there are `crowded` gaps, words make no more. Only arriving bytes do, whose memory is counted.
  explicit Gaps(Offset end = 0, std::size_t crowded = kCrowded) : end_{end}, crowded_{crowded} {}

  // The stream is known to reach this far.
  Offset known_end() const { return end_; }
  Offset first_missing() const { return gaps_.empty() ? end_ : gaps_.begin()->second.range.begin; }
  std::size_t size() const { return gaps_.size(); }
  bool empty() const { return gaps_.empty(); }
  const Gap& first() const { return gaps_.begin()->second; }

  void extend(Offset end, Instant due);
  // For a range below known_end that has no gap in it.
  void reopen(Range range, Instant due) { gaps_.emplace(range.end, Gap{range, due}); }
  void truncate(Offset end);

  // Offers each missing part of the range to `take(const Gap&)`, and closes those for which it says true.
  template <typename Take>
  void fill(Range range, Take take) {
    for (auto at = gaps_.upper_bound(range.begin); at != gaps_.end() && at->second.range.begin < range.end;) {
      Gap part = at->second;
      part.range = part.range.within(range);
      at = take(part) ? remove(at, part.range) : std::next(at);
    }
  }
  // Bytes have come that begin at or after known_end.
  void append(Range range, Instant due) {
    extend(range.begin, due);
    end_ = range.end;
  }

  // For the parts that nobody has been asked for yet. True if the range has any.
  bool hasten(Range range, Instant due);
  // The holder has all below `end`. It is to be asked at `due`, or at `due_if_asked` where an answer from
  // another member is awaited. True if that is news for any gap.
  bool name_holder(MemberId holder, Offset end, Instant due, Instant due_if_asked);
  // Later, if `sooner` is negative, but in all by no more than `postponed_max`.
  void advance_unasked(Duration sooner, Duration postponed_max);
  // Calls `change(Gap&)` for exactly the missing parts of the range. When the gaps are crowded none is split,
  // and it is called for the whole of each gap that the range touches.
  template <typename Change>
  void change(Range range, Change change) {
    if (range.empty()) return;
    split(range.begin);
    split(range.end);
    for (auto at = gaps_.upper_bound(range.begin); at != gaps_.end() && at->second.range.begin < range.end;
         ++at) {
      change(at->second);
    }
  }
  // As change, but stops before the first gap that is not `wanted(const Gap&)`, and leaves that one whole.
  template <typename Wanted, typename Change>
  void change_while(Range range, Wanted wanted, Change apply) {
    for (const Gap* gap = after(range.begin); gap != nullptr && wanted(*gap); gap = after(range.begin)) {
      const Range part = gap->range.within(range);
      if (part.empty()) return;
      change(part, apply);
      range.begin = part.end;
    }
  }
  // The first gap that ends after `offset`.
  const Gap* after(Offset offset) const;

 private:
  // By their ends, so that a gap which fills from the front keeps its place.
  using Map = std::map<Offset, Gap>;

  void split(Offset at);
  Map::iterator remove(Map::iterator gap, Range part);

  Map gaps_;
  Offset end_;
  std::size_t crowded_;
};

}  // namespace tallyrun::multicast
