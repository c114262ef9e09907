#include "lab/member/voter.h"

#include "quorum/configuration.h"

namespace tallyrun::lab::member {
namespace {

constexpr std::size_t kFrameBytesMax = 1000;

quorum::MacKey key_with_node(const ledger::Roster& roster, const ledger::SigningKey& own) {
  const ledger::PublicKey& nodes = roster.members[index_of(kNode)].keys.front();
  return quorum::mac_key(own.pair_secret(nodes, roster.network).value(),
                         quorum::Configuration::of(roster).digest());
}

}  // namespace

Voter::Voter(const ledger::Roster& roster, std::span<const std::unique_ptr<Stream>> streams, MemberId self)
    : streams_{streams},
      key_{key_with_node(roster, streams[index_of(self)]->keys().member)},
      writer_{self},
      voted_(streams.size()) {}

Bytes Voter::votes(const ledger::Tip& held) {
  for (std::size_t origin = 0; origin < streams_.size(); ++origin) {
    const ledger::Tip tip = streams_[origin] ? streams_[origin]->sent() : held;
    if (std::exchange(voted_[origin], tip.height) < tip.height) writer_.vote(member_at(origin), tip, false);
  }
  Bytes text;
  writer_.write(kNode, key_, kIncarnation, kFrameBytesMax, text);
  return text;
}

}  // namespace tallyrun::lab::member
