#include "cli/printer.h"

#include "cli/hand_over.h"
#include "cli/stop.h"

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
    const bool had_failed = failed_.contains(stream);  // a line behind a gap would pass for another
    lock.unlock();
    const bool has_failed =
        had_failed || !await_output_or_stop(fileno(stream)).ok() || !write_lines(stream, text).ok();
    lock.lock();
    if (has_failed) failed_.insert(stream);
    backlog_.pop_front();
    changed_.notify_all();
  }
}

}  // namespace tallyrun::cli
