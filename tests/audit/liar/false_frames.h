// Rewrites what the liar's engine sends, before it is sealed.
//
//   fields      Any field of a frame, heartbeat, note or message is false, and each victim hears another.
//   relay       It alters or withholds the others' bytes, and sends false ones before the true.
//   inventions  It makes up messages of every kind, and sends old frames again, to anybody.
//   commits     It calls each block committed on sight, with a true MAC. It tells a start that it is
//               current, and that there is nothing to fetch.
//   floors      Its signed lists say that nobody needs what it has seen, and that the retention is over.
#pragma once

#include "base/datagram.h"
#include "custody/talking/message.h"
#include "multicast/wire/frames.h"
#include "quorum/vote.h"
#include "sim/fault/adversary/mutator.h"
#include "tests/audit/liar/false_blocks.h"

namespace tallyrun::liar {

class FalseFrames {
 public:
  FalseFrames(Vices& vices, const node::Identity& identity, const FalseBlocks& blocks);

  void on_block(const ledger::HashedBlock& block);
  std::vector<Train> rewrite(std::span<const Train> trains, Instant now);

 private:
  struct Seen {
    quorum::Height height = 0;
    ledger::Digest hash{};
  };

  void rewrite(MemberId victim, multicast::Frame frame);
  void rewrite_chunk(MemberId victim, multicast::Chunk chunk);
  Bytes rewrite_body(MemberId victim, const multicast::ControlMessage& envelope);
  template <typename Value>
  void falsify(Value& value, MemberId victim);
  void forge_list(custody::Fragment& fragment);
  void invent(MemberId victim);
  void vouch(MemberId victim, MemberId origin, const Seen& block);
  void send(MemberId victim, const multicast::Frame& frame);

  Vices& vices_;
  const node::Identity& identity_;
  const FalseBlocks& blocks_;
  sim::fault::Timeline timeline_;
  sim::fault::Trace trace_{timeline_, sim::fault::Detail::kSilent};
  sim::fault::Mutator mutator_;
  sim::fault::Slant story_;
  Instant story_ends_ = kLongAgo;
  std::map<MemberId, Seen> seen_;                // by origin, since the last trains
  std::map<MemberId, ledger::Tip> tips_;         // after the last batches seen, with false offsets
  std::map<MemberId, quorum::VoteFrame> voted_;  // by victim
  std::array<Bytes, 200> old_frames_;
  std::vector<std::pair<MemberId, Bytes>> datagrams_;
};

}  // namespace tallyrun::liar
