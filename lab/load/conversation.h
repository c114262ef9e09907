// A client's protocol on one TCP connection, without the I/O. After a lost connection a new one is made.
#pragma once

#include <functional>
#include <memory>

#include "absl/status/statusor.h"
#include "base/bytes.h"
#include "lab/history/history.h"

namespace tallyrun::lab {

class Conversation {
 public:
  virtual ~Conversation() = default;

  // Where the next bytes are best read to, if not to `spare`.
  virtual MutableByteView room(MutableByteView spare) { return spare; }
  // An error ends the connection.
  virtual absl::Status hear(ByteView bytes, Sighting sighting) = 0;
  // Appends what is to be sent. Called about every millisecond, but only when all earlier bytes have left.
  virtual void speak(Bytes& out, Moment now) = 0;
  // Called after each speak(), for what follows those bytes and is too large to copy.
  virtual Slice lend() { return {}; }
};

using Opener = std::function<std::unique_ptr<Conversation>()>;

}  // namespace tallyrun::lab
