#pragma once

#include "custody/trimming/ages.h"
#include "custody/trimming/consumers.h"

namespace tallyrun::custody {

// Decides when this node takes the governors' order to erase a closed stream, which makes its end the floor.
// Until then the stream is kept and fetched like any other, so a member that loses its copy can get it again.
//
//   - A whole copy waits for the retention, and until every member is through with the stream.
//   - Any other waits for as long as a member that is not suspended may have the rest.
//
// The seal of its last block outlasts it, so that cuts go on naming its end, as of any stream that is
// trimmed.
class Erasures {
 public:
  Erasures(const Context& context, Outbox& outbox, Random& random, Kept<&Memory::ends> memory,
           const Feed& feed, const Consumers& consumers, const Ages& ages, Releases& releases,
           Keepers& keepers, Floors& floors)
      : context_{context},
        outbox_{outbox},
        random_{random},
        memory_{memory},
        feed_{feed},
        consumers_{consumers},
        ages_{ages},
        releases_{releases},
        keepers_{keepers},
        floors_{floors} {}

  void on_chain_reply(const ChainReply& reply, Instant now);
  void tick(Instant now);

  // The stream is to be erased, and this node has released all of it.
  bool is_through(MemberId origin) const;
  // Of a stream that is to be erased, or has been. Null if this node has none.
  const ledger::Seal* seal_of_end(MemberId origin) const;
  // By origin: who keeps this node from erasing that stream, past its retention.
  const std::map<MemberId, std::vector<MemberId>>& pinned_by() const { return pinned_by_; }

 private:
  struct Lack {
    std::uint64_t bytes = 0;
    Instant since;
  };

  void find_seal(MemberId origin, const ledger::Tip& end);
  bool is_of_end(const ledger::Seal& seal) const;
  void keep(const ledger::Seal& seal, Instant now);
  void release_if_due(MemberId origin, const ledger::Tip& end, Instant now);
  bool may_take_order(MemberId origin, const ledger::Tip& end, Instant now);
  bool is_past_retention(MemberId origin, const ledger::Tip& end) const;
  bool are_all_through(MemberId origin, const ledger::Tip& end);
  bool has_waited_in_vain(MemberId origin, const ledger::Tip& end, std::uint64_t missing_bytes, Instant now);

  const Context& context_;
  Outbox& outbox_;
  Random& random_;
  Kept<&Memory::ends> memory_;
  const Feed& feed_;
  const Consumers& consumers_;
  const Ages& ages_;
  Releases& releases_;
  Keepers& keepers_;
  Floors& floors_;
  Instant find_at_ = kLongAgo;
  std::map<MemberId, Lack> lacks_;  // by origin
  std::map<MemberId, std::vector<MemberId>> pinned_by_;
};

}  // namespace tallyrun::custody
