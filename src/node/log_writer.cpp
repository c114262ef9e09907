#include "node/log_writer.h"

#include <poll.h>
#include <unistd.h>

#include <condition_variable>
#include <deque>
#include <thread>

namespace tallyrun::node {
namespace {

constexpr Duration kSyncTimeMax = 20ms, kClosingTimeMax = 1s;

void write_whole(int descriptor, std::string_view text) {
  while (!text.empty()) {
    const ssize_t count = ::write(descriptor, text.data(), text.size());
    if (count >= 0) {
      text.remove_prefix(count);
      continue;
    }
    if (errno != EAGAIN && errno != EINTR) return;
    pollfd writable{.fd = descriptor, .events = POLLOUT};
    ::poll(&writable, 1, -1);
  }
}

}  // namespace

struct LogWriter::Queue {
  void drain_into(int descriptor) {
    pthread_setname_np(pthread_self(), "log");
    for (std::unique_lock lock{mutex};; changed.notify_all()) {
      changed.wait(lock, [this] { return closed || !pieces.empty(); });
      if (closed) return;
      const std::string_view piece = pieces.front();
      lock.unlock();
      write_whole(descriptor, piece);
      lock.lock();
      bytes -= piece.size();
      pieces.pop_front();
    }
  }

  std::mutex mutex;
  std::condition_variable changed;
  std::deque<std::string> pieces;  // the first is being written
  std::size_t bytes = 0;
  bool closed = false;
};

LogWriter::LogWriter(int descriptor) : queue_{std::make_shared<Queue>()} {
  std::thread{&Queue::drain_into, queue_, descriptor}.detach();
}

LogWriter::~LogWriter() {
  std::unique_lock lock{queue_->mutex};
  queue_->changed.wait_for(lock, kClosingTimeMax, [this] { return queue_->pieces.empty(); });
  queue_->closed = true;
  queue_->changed.notify_all();
}

std::streamsize LogWriter::xsputn(const char* text, std::streamsize size) {
  const std::lock_guard lock{queue_->mutex};
  if (queue_->bytes >= kWaitingBytesMax) return 0;
  queue_->bytes += queue_->pieces.emplace_back(text, size).size();
  queue_->changed.notify_all();
  return size;
}

int LogWriter::sync() {
  std::unique_lock lock{queue_->mutex};
  queue_->changed.wait_for(lock, kSyncTimeMax, [this] { return queue_->pieces.size() != 1; });
  return 0;
}

}  // namespace tallyrun::node
