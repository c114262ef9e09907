// Prints in order on a thread of its own, for a caller that must not block however slowly the text is read.
#pragma once

#include <condition_variable>
#include <cstdio>
#include <deque>
#include <mutex>
#include <set>
#include <string>
#include <thread>

namespace tallyrun::cli {

class Printer {
 public:
  void print(std::FILE* stream, std::string text);
  // Until no more than that many texts are left to print.
  void await_backlog(std::size_t most);
  // Unlike ferror(), this does not wait for a write.
  bool has_failed(std::FILE* stream);

 private:
  void run(const std::stop_token& stop);

  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::deque<std::pair<std::FILE*, std::string>> backlog_;
  std::set<std::FILE*> failed_;
  std::jthread thread_{[this](const std::stop_token& stop) { run(stop); }};
};

}  // namespace tallyrun::cli
