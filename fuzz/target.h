// Each other file here is one libFuzzer program, and defines these two.
#pragma once

#include "base/bytes.h"

namespace tallyrun::fuzz {

// Valid inputs to start from.
std::vector<Bytes> examples();
// Must survive any input.
void check(ByteView input);

// The memory that `check` may take, however short its input. A target that needs more says so in `examples`.
inline std::size_t bytes_for_any_input = 64 << 10;

inline Bytes bytes_of(std::string_view text) { return {text.begin(), text.end()}; }

// Whatever a decoder accepts must come through encoding and decoding unchanged.
template <typename Decode>
void check_round_trip(ByteView input, Decode decode) {
  const auto holds_value = [](const auto& result) {
    if constexpr (requires { result.ok(); }) {
      return result.ok();
    } else {
      return result.has_value();
    }
  };
  const auto first = decode(input);
  if (!holds_value(first)) return;
  const Bytes encoded = encode(*first);
  const auto second = decode(encoded);
  TALLYRUN_CHECK(holds_value(second) && encode(*second) == encoded);
}

}  // namespace tallyrun::fuzz
