#pragma once

#include "custody/trimming/floor_tally.h"
#include "custody/trimming/peer_copies.h"

namespace tallyrun::custody {

// Decides when this node takes the governors' order to erase a closed stream, which makes its end the floor.
// Until then the stream is kept, fetched and trimmed like any other.
//
// It takes the order once the voters' floors have reached that end. A copy that stays on another history, or
// whose rest no member that is not suspended may have, waits only until they have passed what it holds of the
// commits. A halted one does not wait.
//
// The seal of its last block outlasts it, so that cuts go on naming its end, as of any stream that is
// trimmed.
class Erasures {
 public:
  Erasures(const Context& context, Outbox& outbox, Random& random, Kept<&Memory::ends> memory,
           const FloorTally& tally, Checkpoints& checkpoints, PeerCopies& copies, Floors& floors)
      : context_{context},
        outbox_{outbox},
        random_{random},
        memory_{memory},
        tally_{tally},
        checkpoints_{checkpoints},
        copies_{copies},
        floors_{floors} {}

  void on_chain_reply(const ChainReply& reply, Instant now);
  void tick(Instant now);

  // Of a stream that is to be erased, or has been. Null if this node has none.
  const ledger::Seal* seal_of_end(MemberId origin) const;

 private:
  struct Lack {
    std::uint64_t bytes = 0;
    Instant since;
  };

  void find_seal(MemberId origin, const ledger::Tip& end);
  bool is_of_end(const ledger::Seal& seal) const;
  void keep(const ledger::Seal& seal, Instant now);
  bool may_take_order(MemberId origin, const ledger::Tip& end, Instant now);
  bool may_be_needed(MemberId origin, const ledger::Tip& end);
  bool has_waited_in_vain(MemberId origin, const ledger::Tip& end, std::uint64_t missing_bytes, Instant now);

  const Context& context_;
  Outbox& outbox_;
  Random& random_;
  Kept<&Memory::ends> memory_;
  const FloorTally& tally_;
  Checkpoints& checkpoints_;
  PeerCopies& copies_;
  Floors& floors_;
  Instant find_at_ = kLongAgo;
  std::map<MemberId, Lack> lacks_;  // by origin
};

}  // namespace tallyrun::custody
