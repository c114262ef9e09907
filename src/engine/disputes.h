// A peer's verified bytes that differ from those accepted are innocent if the origin has signed two
// histories. So they are proof only once the peer says that it holds this node's history. Its silence proves
// nothing.
#pragma once

#include <map>

#include "engine/parts.h"

namespace tallyrun::engine {

class Disputes {
 public:
  explicit Disputes(Parts& parts) : parts_{parts} {}

  void on_dispute(const multicast::Dispute& dispute);
  void on_chain_reply(MemberId peer, const custody::ChainReply& reply, Instant now);
  void tick(Instant now);

 private:
  struct Inquiry {
    multicast::Dispute dispute;
    custody::ChainQuery query;
  };

  Parts& parts_;
  std::map<std::pair<MemberId, MemberId>, Inquiry> inquiries_;  // by origin and peer
};

}  // namespace tallyrun::engine
