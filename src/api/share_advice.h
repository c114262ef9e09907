// When a subscriber should divide the streams between several calls. One call has one thread at each end,
// and one that reads the stores (journal/one-fast-reader.md).
#pragma once

#include <algorithm>

#include "base/time.h"

namespace tallyrun::api {

class ShareAdvice {
 public:
  explicit ShareAdvice(std::size_t threads) : share_count_{std::min(threads, kSharesMax)} {}

  // How many shares to advise with this response. One is no advice.
  std::size_t on_response(bool is_full, Instant now) {
    if (!is_full || now > since_ + kTimeMax) full_ = 0, since_ = now;
    return is_full && ++full_ == kFullInARow ? share_count_ : 1;
  }

 private:
  static constexpr std::size_t kSharesMax = 4;
  // Of a megabyte each. A slower reader is held back by something else.
  static constexpr std::size_t kFullInARow = 64;
  static constexpr Duration kTimeMax = 500ms;

  std::size_t share_count_;
  std::size_t full_ = 0;
  Instant since_ = kLongAgo;
};

}  // namespace tallyrun::api
