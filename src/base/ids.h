#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

namespace tallyrun {

// A member's number in the roster. Numbers are small, and never reused after a member has left.
enum class MemberId : std::uint16_t {};

constexpr std::size_t index_of(MemberId member) { return static_cast<std::size_t>(member); }
constexpr MemberId member_at(std::size_t index) { return static_cast<MemberId>(index); }

// A stream is its origin's encoded blocks, back to back. An offset counts bytes from its beginning.
using Offset = std::uint64_t;
// Far beyond any stream, yet sums of a few cannot overflow.
inline constexpr Offset kOffsetMax = Offset{1} << 60;

// The bytes from `begin` up to, but without, `end`.
struct Range {
  Offset begin = 0;
  Offset end = 0;

  constexpr std::uint64_t size() const { return end - begin; }
  constexpr bool empty() const { return end <= begin; }
  constexpr Range within(Range other) const {
    const Offset first = std::max(begin, other.begin);
    return {first, std::max(first, std::min(end, other.end))};
  }
  constexpr bool operator==(const Range&) const = default;
};

}  // namespace tallyrun
