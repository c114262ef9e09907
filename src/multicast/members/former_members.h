// A member that was removed takes no part in the multicast, but must be able to learn of its removal, and to
// hand over its last blocks. So one-off messages still pass directly between it and us, at a low rate. All
// else that it sends is dropped.
#pragma once

#include <map>

#include "multicast/interface/events.h"
#include "multicast/interface/settings.h"
#include "multicast/wire/quota.h"

namespace tallyrun::multicast {

class FormerMembers {
 public:
  explicit FormerMembers(std::size_t datagram_bytes) : datagram_bytes_{datagram_bytes} {}

  void set_group(const Group& group);
  bool contains(MemberId member) const { return members_.contains(member); }

  void on_datagram(const Arrival& arrival);
  void send(MemberId to, Bytes text);
  // Adds what has come from them, and what is to go to them.
  void poll(Actions& actions, Instant now);
  Instant next_deadline() const { return has_work_ ? kLongAgo : kNever; }

 private:
  struct Member {
    bool heard = false;
    std::vector<Bytes> inbox, outbox;
    Quota quota;
  };

  const std::size_t datagram_bytes_;
  std::map<MemberId, Member> members_;
  bool has_work_ = false;
};

}  // namespace tallyrun::multicast
