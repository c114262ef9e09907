#include "node/mailbox.h"

#include <poll.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <utility>

#include "base/check.h"

namespace tallyrun::node {

Mailbox::Mailbox() : bell_{eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)} { TALLYRUN_CHECK(bell_ >= 0); }

Mailbox::~Mailbox() {
  // Dropping a completion may post another.
  while (!take().empty()) continue;
  close(bell_);
}

void Mailbox::post(custody::Completion completion) {
  std::unique_lock lock{mutex_};
  completions_.push_back(std::move(completion));
  ring(std::move(lock));
}

void Mailbox::wake() { ring(std::unique_lock{mutex_}); }

void Mailbox::ring(std::unique_lock<std::mutex> lock) {
  news_ = true;
  const bool was_asleep = std::exchange(asleep_, false);
  lock.unlock();
  if (was_asleep) eventfd_write(bell_, 1);
}

std::vector<custody::Completion> Mailbox::take() {
  const std::lock_guard lock{mutex_};
  news_ = false;
  return std::exchange(completions_, {});
}

void Mailbox::sleep(Instant deadline, int descriptor) {
  const Instant now = std::chrono::steady_clock::now();
  std::unique_lock lock{mutex_};
  if (news_ || deadline <= now) return;
  asleep_ = true;
  lock.unlock();

  const Duration span = deadline - now;
  const timespec timeout{span / 1s, (span % 1s).count()};
  pollfd watched[] = {{bell_, POLLIN}, {descriptor, POLLIN}};
  ppoll(watched, 2, &timeout, nullptr);
  if (eventfd_t rings; watched[0].revents != 0) eventfd_read(bell_, &rings);

  lock.lock();
  asleep_ = false;
}

}  // namespace tallyrun::node
