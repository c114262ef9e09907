#pragma once

#include <google/protobuf/message_lite.h>

#include "base/bytes.h"

namespace tallyrun::api {

// One message, as pieces that the socket reads where they lie.
struct Encoded {
  std::vector<Slice> pieces;
  std::size_t bytes_kept = 0;  // the memory that the pieces keep alive, which may be far more than their size

  static Encoded of(Slice whole) { return {{whole}, whole.size()}; }

  std::size_t size() const {
    std::size_t sum = 0;
    for (const Slice& piece : pieces) sum += piece.size();
    return sum;
  }
};

inline Encoded serialize(const google::protobuf::MessageLite& message) {
  return Encoded::of(Slice::build(message.ByteSizeLong(), [&](MutableByteView to) {
    message.SerializeWithCachedSizesToArray(to.data());
  }));
}

}  // namespace tallyrun::api
