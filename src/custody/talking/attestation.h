// A node's signed word on what its own disk has synced. Peers keep the latest and hand it back at its next
// start, which is how a node learns that its disk is old. They can withhold it, but not invent it.
#pragma once

#include "base/struct_codec.h"
#include "ledger/roster.h"

namespace tallyrun::custody {

inline constexpr std::size_t kConsumersMax = 64;
// Of a consumer's name: 28 bits of its hash, which take four bytes.
using ConsumerTag = std::uint32_t;
// Stands for consumers whose names, if there were any, nobody can tell.
inline constexpr ConsumerTag kAnyConsumer = 0;

struct Attestation {
  ledger::Incarnation incarnation = 0;
  std::uint64_t counter = 0;
  std::vector<ConsumerTag> consumers;
  std::uint64_t roster_version = 0;  // what it confirms later is kept by a majority of this or a later one
  ledger::Signature signature{};

  ledger::Digest digest(const ledger::NetworkId& network, MemberId member) const {
    ledger::Hasher hasher{"tallyrun attestation v1", network};
    hasher.fixed(static_cast<std::uint32_t>(member))
        .fixed(incarnation)
        .fixed(counter)
        .bytes(encode_struct(consumers));
    // Those from disk format 3 name no roster.
    return (roster_version > 0 ? hasher.fixed(roster_version) : hasher).finish();
  }
  // By a key that is not retired.
  [[nodiscard]] bool is_signed_by(MemberId member, const ledger::Roster& roster) const {
    return ledger::verify(roster.keys_of(member), digest(roster.network, member), signature);
  }
  bool operator==(const Attestation&) const = default;
};

}  // namespace tallyrun::custody
