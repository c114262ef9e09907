#include "lab/client/helper.h"

#include "lab/wan/punctual.h"

namespace tallyrun::lab {

Helper::~Helper() {
  if (!thread_.joinable()) return;
  {
    const std::lock_guard lock{mutex_};
    ending_ = true;
  }
  changed_.notify_all();
  thread_.join();
}

void Helper::run(std::function<void()> job) {
  if (!thread_.joinable()) thread_ = std::thread{&Helper::work, this};
  std::unique_lock lock{mutex_};
  changed_.wait(lock, [this] { return jobs_.size() < kJobsMax; });
  ++unfinished_;
  jobs_.push_back(std::move(job));
  changed_.notify_all();
}

void Helper::work() {
  ::pthread_setname_np(::pthread_self(), "client-helpers");
  if (awaited_ == Awaited::kYes || !wan::roam_if_divided()) wan::ask_to_be_punctual(wan::Urgency::kHelpers);
  for (;;) {
    std::unique_lock lock{mutex_};
    changed_.wait(lock, [this] { return ending_ || !jobs_.empty(); });
    if (jobs_.empty()) return;
    const std::function<void()> job = std::move(jobs_.front());
    jobs_.pop_front();
    lock.unlock();
    changed_.notify_all();
    job();
    --unfinished_;
  }
}

}  // namespace tallyrun::lab
