// The field types that frames and heartbeats share.
#pragma once

#include <cmath>

#include "base/codec.h"
#include "base/ids.h"
#include "base/rate.h"

namespace tallyrun::multicast {

// A quantity from 0 to 2^46 in two bytes, on a logarithmic scale with steps of 0.05%.
inline constexpr double kStepsPerDoubling = 1400;

inline void write_quantity(Writer& out, double value) {
  out.fixed(static_cast<std::uint16_t>(
      std::min(std::round(std::log2(1 + std::max(0.0, value)) * kStepsPerDoubling), 65535.0)));
}
inline double read_quantity(Reader& in) {
  return std::exp2(in.fixed<std::uint16_t>() / kStepsPerDoubling) - 1;
}

inline void write(Writer& out, Rate rate) { write_quantity(out, rate.bytes_per_second); }
inline Rate read_rate(Reader& in) { return {read_quantity(in)}; }

inline void write(Writer& out, Duration span) { write_quantity(out, to_seconds(span) * 1e6); }
inline Duration read_duration(Reader& in) { return from_seconds(std::min(read_quantity(in) * 1e-6, 60.0)); }

inline void write(Writer& out, MemberId member) { out.varint(index_of(member)); }
inline MemberId read_member(Reader& in) { return member_at(in.varint(UINT16_MAX)); }

inline void write(Writer& out, Range range) {
  out.varint(range.begin);
  out.varint(range.size());
}
inline Range read_range(Reader& in) {
  const Offset begin = in.varint(kOffsetMax);
  return {begin, begin + in.varint(kOffsetMax - begin)};
}

}  // namespace tallyrun::multicast
