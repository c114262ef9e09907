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
  // Answers the node's questions, as one that is current and holds nothing. Or the node would never vote.
  std::vector<Bytes> on_message(ByteView bytes);
  void on_heartbeat() { writer_.on_heartbeat(kNode); }

 private:
  const std::span<const std::unique_ptr<Stream>> streams_;
  const ledger::NetworkId network_;
  const ledger::SigningKey& own_key_;
  const quorum::MacKey key_;
  quorum::VoteWriter writer_;
  std::vector<quorum::Height> voted_;                        // by origin
  std::optional<quorum::ChangeLog::Serial> to_acknowledge_;  // the node's start, which is the only one
};

}  // namespace tallyrun::lab::member
