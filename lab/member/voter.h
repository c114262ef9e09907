// A stand-in's votes. It gives them to the node as often as a real voter would.
#pragma once

#include "lab/member/stream.h"
#include "quorum/vote_writer.h"

namespace tallyrun::lab::member {

class Voter {
 public:
  static constexpr Duration kPeriod = 50ms;

  // `streams`: by member, with the keys. The node's is null.
  Voter(const ledger::Roster& roster, std::span<const std::unique_ptr<Stream>> streams, MemberId self);

  // For the tips that have changed; perhaps nothing. `held`: of the node's stream.
  Bytes votes(const ledger::Tip& held);
  void on_heartbeat() { writer_.on_heartbeat(kNode); }

 private:
  const std::span<const std::unique_ptr<Stream>> streams_;
  const quorum::MacKey key_;
  quorum::VoteWriter writer_;
  std::vector<quorum::Height> voted_;  // by origin
};

}  // namespace tallyrun::lab::member
