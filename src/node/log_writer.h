#pragma once

#include <memory>
#include <streambuf>

#include "base/time.h"

namespace tallyrun::node {

// Writes to a descriptor on a thread of its own, so that a journal or a terminal that has stopped reading
// holds up nobody. It takes each piece whole, or not at all once too much is waiting.
class LogWriter : public std::streambuf {
 public:
  static constexpr std::size_t kWaitingBytesMax = 1 << 20;

  explicit LogWriter(int descriptor);
  ~LogWriter() override;

 private:
  struct Queue;

  std::streamsize xsputn(const char* text, std::streamsize size) override;
  // Waits briefly for the last piece, unless the reader was behind already.
  int sync() override;

  const std::shared_ptr<Queue> queue_;  // the thread may be stuck in a write for longer than this lasts
};

}  // namespace tallyrun::node
