// Tagged values behind a packed layout, for where protobuf will not do: its bytes are signed, or scarce.
//
//   extensions = (tag length value)* 0
//
// Tags and lengths are varints, and tags rise.
#pragma once

#include "base/codec.h"

namespace tallyrun {

// `fill` is given a Writer of the value.
void write_extension(Writer& out, std::uint64_t tag, const auto& fill) {
  Bytes value;
  Writer writer{value};
  fill(writer);
  out.varint(tag);
  out.sized_bytes(value);
}

inline void end_extensions(Writer& out) { out.varint(0); }

// `take` is given each tag and a Reader of its value. What it leaves unread is skipped.
void read_extensions(Reader& in, const auto& take) {
  for (std::uint64_t last = 0, tag = in.varint(); tag != 0; last = std::exchange(tag, in.varint())) {
    Reader value{in.sized_bytes()};
    if (tag <= last || !in.ok()) return in.fail();
    take(tag, value);
    if (!value.ok()) return in.fail();
  }
}

inline void skip_extensions(Reader& in) {
  read_extensions(in, [](std::uint64_t, Reader&) {});
}

}  // namespace tallyrun
