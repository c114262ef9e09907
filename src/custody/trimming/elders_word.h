#pragma once

#include "custody/talking/message.h"
#include "custody/trimming/ages.h"
#include "custody/trimming/floors.h"

namespace tallyrun::custody {

// The floor of a founder that was alone has one signature, and needs two once it has company. Among up to
// three voters, none is hostile if under a third are. So a voter that has joined since begins at that floor
// all the same, and adds its signature, if nobody is left who could know better:
//
//   - every voter that was there before it has signed the floor;
//   - every other member has signed it, or says that it holds nothing of the stream;
//   - a removed origin has signed it, since it may be the only one to hold the stream;
//   - the stream is not its own, it has never held any of it, and has lost no disk that may have.
//
// Among more, too few signatures may all be hostile, and nothing shows that the floor is older than the
// growth.
class EldersWord {
 public:
  EldersWord(const Context& context, const Ages& ages, Floors& floors)
      : context_{context}, ages_{ages}, floors_{floors} {}

  // Its signatures are valid, but too few.
  void on_shown(const ledger::Floor& floor);
  void on_chain_reply(MemberId peer, const ChainReply& reply);
  void follow_roster() { candidates_.clear(); }
  // Only in service, since until then the disk may be old.
  void tick(Instant now);

 private:
  struct Candidate {
    ledger::Floor floor;
    std::set<MemberId> empty_handed;
  };

  bool is_signed_by_all_elders(const ledger::Floor& floor) const;

  const Context& context_;
  const Ages& ages_;
  Floors& floors_;
  std::map<MemberId, Candidate> candidates_;  // by origin
};

}  // namespace tallyrun::custody
