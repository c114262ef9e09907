// The chunks that wait at a relay, in the order in which they left their origins.
//
// Origins are unequally far away, so most chunks go in somewhere in the middle, and a fast relay holds tens
// of thousands. If that cost more the longer the queue was, a relay that had fallen behind would stay behind.
#pragma once

#include <map>

#include "multicast/wire/frames.h"

namespace tallyrun::multicast {

// By member: whom the express lane serves. Null if nobody.
using ServedFirst = std::shared_ptr<const std::vector<bool>>;

inline bool contains(const ServedFirst& members, MemberId member) {
  return members && index_of(member) < members->size() && (*members)[index_of(member)];
}

struct QueuedChunk {
  MemberId origin{};
  Offset offset = 0;
  Slice bytes;
  Instant at;       // when it left its origin, and later when it left us
  Range sequences;  // to be reported once these bytes are out
  bool late = false;
  ServedFirst served_first;  // as it was when the chunk came, so that a change leaves nobody out
};

class RelayQueue {
 public:
  // Behind all that are as old.
  void add(QueuedChunk chunk) { chunks_.emplace(chunk.at, std::move(chunk)); }

  bool empty() const { return chunks_.empty(); }
  std::size_t size() const { return chunks_.size(); }
  QueuedChunk& front() { return chunks_.begin()->second; }
  void pop_front() { chunks_.erase(chunks_.begin()); }

  // Both visit the oldest first.
  template <typename Visit>
  void for_each(Visit visit) const {
    for (const auto& [at, chunk] : chunks_) visit(chunk);
  }
  template <typename Predicate>
  void erase_if(Predicate goes) {
    for (auto entry = chunks_.begin(); entry != chunks_.end();)
      entry = goes(entry->second) ? chunks_.erase(entry) : std::next(entry);
  }

 private:
  std::multimap<Instant, QueuedChunk> chunks_;
};

}  // namespace tallyrun::multicast
