#include "cli/printer.h"

namespace tallyrun::cli {

void Printer::print(std::FILE* stream, std::string text) {
  const std::lock_guard lock{mutex_};
  backlog_.emplace_back(stream, std::move(text));
  changed_.notify_all();
}

void Printer::await_backlog(std::size_t most) {
  std::unique_lock lock{mutex_};
  changed_.wait(lock, [&] { return backlog_.size() <= most; });
}

bool Printer::has_failed(std::FILE* stream) {
  const std::lock_guard lock{mutex_};
  return failed_.contains(stream);
}

void Printer::run(const std::stop_token& stop) {
  std::unique_lock lock{mutex_};
  while (changed_.wait(lock, stop, [&] { return !backlog_.empty(); })) {
    const auto& [stream, text] = backlog_.front();
    lock.unlock();
    std::fputs(text.c_str(), stream);
    std::fflush(stream);
    const bool has_failed = std::ferror(stream) != 0;
    lock.lock();
    if (has_failed) failed_.insert(stream);
    backlog_.pop_front();
    changed_.notify_all();
  }
}

}  // namespace tallyrun::cli
