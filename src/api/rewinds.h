// Keeps a commit that was sent before a consumer's rewind or removal from undoing that. Even a dead process's
// kernel goes on sending, but only on a connection that it had. So from then on, only younger connections may
// commit that consumer, and the one that asked. No connection outlives the node, so nothing is stored.
//
// A proxy may open a connection for each call. So a client may also name a fence, which changes with each
// rewind and each start. Only a living client can learn the new one.
#pragma once

#include <map>

#include "custody/interface/caller.h"

namespace tallyrun::api {

class Rewinds {
 public:
  explicit Rewinds(Instant now) : started_at_{now} {}

  void add(const std::string& consumer, const custody::Caller& caller, Instant now);
  // Any consumer may have been rewound until then, at the member's other node.
  void add_all(Instant at);
  bool may_precede_one(const std::string& consumer, const custody::Caller& caller) const;
  std::uint64_t fence(const std::string& consumer) const;

 private:
  struct Rewind {
    Instant at, connection;
  };

  const Instant started_at_;
  std::map<std::string, Rewind> last_;
  Instant forgotten_until_ = kLongAgo;
};

}  // namespace tallyrun::api
