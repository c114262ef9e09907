// Fetches ranges again that a store has lost, a few at a time, from members who vouch for them.
#pragma once

#include <list>

#include "multicast/assembly/gaps.h"
#include "multicast/repair/holders.h"
#include "multicast/state/outbox.h"

namespace tallyrun::multicast {

class Refetcher {
 public:
  struct Job {
    MemberId origin{};
    Range range;
    Gaps gaps;
    Bytes bytes;
    Instant progressed;
    Suppliers suppliers;
    std::uint64_t bytes_fetched = 0;
    int refusals = 0;  // since it last progressed, by members that were not busy
  };

  Refetcher(const Context& context, Outbox& outbox) : context_{context}, outbox_{outbox} {}

  void add(MemberId origin, Range range);
  void cancel(MemberId origin, Range range);
  // True if it has taken any of the bytes.
  bool on_chunk(MemberId from, const Chunk& chunk, Instant now);
  // Sends the jobs that nobody can serve to the back of the line.
  void make_way(Instant now);
  // Starts waiting jobs. True if any started.
  bool poll(Instant now);

  std::list<Job>& running() { return running_; }
  std::uint64_t bytes_fetched(MemberId origin, Range range) const;
  std::size_t memory() const;

 private:
  const Context& context_;
  Outbox& outbox_;
  std::list<Job> running_, waiting_;
  // Of each stream's last job. If its bytes prove false, others are asked for, about as many.
  std::map<MemberId, SoleSupplier> next_tries_;
};

}  // namespace tallyrun::multicast
