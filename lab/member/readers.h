// The real member's ledger. It divides the streams between its subscriptions, each on a thread of its own.
#pragma once

#include <deque>

#include "lab/client/conversations.h"
#include "lab/load/loop.h"
#include "lab/member/library_reader.h"

namespace tallyrun::lab::member {

class Readers {
 public:
  Readers(const scenario::Scenario& scenario, std::size_t subscriptions, ReadMode mode, bool uses_library);

  void start(const sockaddr_in& api, Clock clock, CommitSchedule schedule);
  // Adds what they read, in order of time, and their complaints.
  void stop(SiteHistory& history);

  std::uint64_t batches() const;
  std::uint64_t bytes() const;

 private:
  std::deque<SiteHistory> histories_;
  std::deque<Subscriber> subscribers_;
  const bool uses_library_;
  std::deque<Loop> loops_;
  std::deque<LibraryReader> library_readers_;
};

}  // namespace tallyrun::lab::member
