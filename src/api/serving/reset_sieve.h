// gRPC resets a call that has expired behind a large request, even if it has not sent that call's headers. By
// the standard that ends the connection, and nghttp2 insists. So such a frame gets a type that it ignores.
#pragma once

#include "absl/functional/function_ref.h"
#include "base/bytes.h"

namespace tallyrun::api {

class ResetSieve {
 public:
  // Passes on all that a client sends, in whatever pieces. False as soon as `take` is.
  [[nodiscard]] bool pass(ByteView bytes, absl::FunctionRef<bool(ByteView)> take);

 private:
  static constexpr std::size_t kPrefaceBytes = 24;

  void judge_header();

  std::size_t until_header_ = kPrefaceBytes;
  std::array<std::uint8_t, 9> header_{};
  std::size_t header_bytes_ = 0;
  std::uint32_t last_opened_ = 0;
};

}  // namespace tallyrun::api
