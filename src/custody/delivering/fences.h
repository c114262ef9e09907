#pragma once

#include "custody/delivering/replicator.h"
#include "custody/keeping/keeper.h"
#include "custody/talking/message.h"
#include "custody/talking/roster_agreement.h"

namespace tallyrun::custody {

// This node's part in the starts of others. It keeps their attestations, and promises each new incarnation
// to take no more of the old ones than the new one adopts. Only a synced promise is answered.
class Fences {
 public:
  Fences(const Context& context, Kept<&Memory::peers> memory, const LastNotes& notes,
         const RosterAgreement& agreement, Replicator& replicator)
      : context_{context}, memory_{memory}, notes_{notes}, agreement_{agreement}, replicator_{replicator} {}

  void follow_roster(Instant now);
  // The disk is not what it was: nothing that it says of others can be relied on.
  void distrust(Instant now);
  void on_note(MemberId peer, const Note& note, Instant now);
  void on_chain_reply(MemberId peer, const ChainReply& reply, Instant now);

  // Fills in `promised`, `counter_synced`, `answer` and `kept`.
  void describe(MemberId peer, Note& note) const;
  Instant heard_at(MemberId peer) const { return at(peer).heard_at; }
  bool is_silent(MemberId peer, Instant now) const;
  // This node holds more than the peer adopted, and cannot tell yet whether the peer wrote it since.
  bool in_doubt(MemberId peer) const { return at(peer).in_doubt; }

 private:
  struct Peer {
    Instant heard_at;
    Instant promise_heard_at;  // when the promised incarnation last spoke
    ledger::Incarnation put_off = 0;
    Instant put_off_at;
    bool in_doubt = false;
    bool outbid = false;                // its last claim was below the promise
    bool has_gone_back = false;         // its last attestation was below the one that is kept
    bool wants_claim = false;           // once more, which an origin says to whoever answers it
    ledger::Incarnation confirmed = 0;  // the incarnation that has agreed with what this node holds
  };

  const Peer& at(MemberId peer) const { return peers_.at(index_of(peer)); }
  Peer& at(MemberId peer) { return peers_.at(index_of(peer)); }
  [[nodiscard]] bool puts_off(MemberId peer, const Claim& claim, Instant now);
  [[nodiscard]] bool hear_claim(MemberId peer, const Claim& claim, PeerMemory& memory, Instant now);
  void keep(MemberId peer, const Attestation& attestation, bool in_service, PeerMemory& memory) const;

  const Context& context_;
  Kept<&Memory::peers> memory_;
  const LastNotes& notes_;
  const RosterAgreement& agreement_;
  Replicator& replicator_;
  std::vector<Peer> peers_;
};

}  // namespace tallyrun::custody
