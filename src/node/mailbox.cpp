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

void Mailbox::post(custody::Completion completion, Urgency urgency) {
  std::unique_lock lock{mutex_};
  completions_.push_back(std::move(completion));
  ring(urgency, std::move(lock));
}

void Mailbox::wake() { ring(Urgency::kUrgent, std::unique_lock{mutex_}); }

void Mailbox::ring(Urgency urgency, std::unique_lock<std::mutex> lock) {
  news_ = std::max(news_, urgency);
  if (!wakes_for_ || urgency < *wakes_for_) return;
  wakes_for_.reset();
  lock.unlock();
  eventfd_write(bell_, 1);
}

std::vector<custody::Completion> Mailbox::take() {
  const std::lock_guard lock{mutex_};
  news_ = Urgency::kNone;
  return std::exchange(completions_, {});
}

void Mailbox::wait(Instant deadline, int descriptor, Urgency wakes_for) {
  const Instant now = std::chrono::steady_clock::now();
  std::unique_lock lock{mutex_};
  if (news_ >= wakes_for || deadline <= now) return;
  wakes_for_ = wakes_for;
  lock.unlock();

  const Duration span = deadline - now;
  const timespec timeout{span / 1s, (span % 1s).count()};
  pollfd watched[] = {{bell_, POLLIN}, {descriptor, POLLIN}};
  ppoll(watched, 2, &timeout, nullptr);
  if (eventfd_t rings; watched[0].revents != 0) eventfd_read(bell_, &rings);

  lock.lock();
  wakes_for_.reset();
}

}  // namespace tallyrun::node
