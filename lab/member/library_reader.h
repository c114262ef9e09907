// A subscription through the product's C++ library, as a ledger would read. It cannot say when a batch was
// still absent, so only `member` uses it.
#pragma once

#include <condition_variable>
#include <thread>

#include "clients/cpp/subscriber.h"
#include "lab/client/conversations.h"
#include "lab/load/clock.h"

namespace tallyrun::lab::member {

class LibraryReader {
 public:
  LibraryReader(const client::Node& node, Subscriber& subscriber, Clock clock, CommitSchedule schedule,
                Partition partition);
  ~LibraryReader() { stream_.cancel(); }

 private:
  void read();
  void take(const v1::Run& run, Moment now);
  void commit_now_and_then(const std::stop_token& stop, Duration period);

  const client::Node node_;
  Subscriber& subscriber_;
  const Clock clock_;
  const std::string consumer_;  // none for a tentative reader
  client::Subscriber stream_;
  std::mutex mutex_;
  ledger::Cursor cursor_;
  std::jthread reading_, committing_;
};

}  // namespace tallyrun::lab::member
