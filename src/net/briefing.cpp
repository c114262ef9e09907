#include "net/briefing.h"

#include <openssl/rand.h>

#include "base/codec.h"
#include "ledger/roster_chain.h"
#include "ledger/roster_codec.h"
#include "ledger/roster_log.h"

namespace tallyrun::net {
namespace {

constexpr std::size_t kBytesMax = 4 << 20;

Bytes standing_with(ByteView salt, const ledger::NetworkId& network, const ledger::Digest& roster) {
  Bytes standing{salt.begin(), salt.end()};
  Writer{standing}.bytes(ledger::Hasher{"tallyrun standing v1", network}.bytes(salt).bytes(roster).finish());
  return standing;
}

// Those that a node with this roster may lack, and that the next roster's proof counts. A roster gains them
// while it is in force, and a last resort may have passed over its parent's.
Bytes late_decisions_of(const ledger::Roster& roster) {
  Bytes votes = roster.is_last_resort() ? late_decisions_of(*roster.parent.roster) : Bytes{};
  if (!roster.decisions.empty()) Writer{votes}.bytes(ledger::encode_votes(roster));
  return votes;
}

}  // namespace

Bytes encode_standing(const ledger::Roster& roster) {
  std::array<std::uint8_t, kSaltBytes> salt{};
  TALLYRUN_CHECK(RAND_bytes(salt.data(), kSaltBytes) == 1);
  return standing_with(salt, roster.network, roster.digest());
}

Bytes briefing_for(ByteView standing, const ledger::Roster& roster) {
  const auto is_listeners = [&](const ledger::Digest& digest) {
    return std::ranges::equal(standing, standing_with(standing.first(kSaltBytes), roster.network, digest));
  };
  const std::vector<const ledger::Roster*> chain = roster.chain();
  const auto next =
      std::ranges::find_if(chain, is_listeners, [](const auto* step) { return step->parent.digest; });
  if (next == chain.begin() || (next == chain.end() && !is_listeners(roster.digest()))) return {};
  // Each ends with a proof, and the next briefing goes on from there.
  Bytes steps = late_decisions_of(**std::prev(next));
  const std::size_t decided = steps.size();
  std::size_t proven = decided;
  for (auto step = next; step != chain.end(); ++step) {
    Writer{steps}.bytes(ledger::encode_step(**step));
    if (proven > decided && steps.size() > kShortBriefingBytes) break;
    if ((*step)->commit) proven = steps.size();
  }
  if (proven == 0) return {};
  steps.resize(proven);
  Bytes briefing;
  Writer writer{briefing};
  writer.fixed(static_cast<std::uint32_t>(steps.size()));
  writer.bytes(steps);
  return briefing;
}

std::size_t decode_length(ByteView length) {
  const std::size_t bytes = Reader{length}.fixed<std::uint32_t>();
  return bytes <= kBytesMax ? bytes : 0;
}

std::shared_ptr<const ledger::Roster> newer_roster_in(ByteView steps,
                                                      const std::shared_ptr<const ledger::Roster>& present) {
  const auto offered = ledger::parse_offered_roster(steps, present);
  if (!offered.ok()) return nullptr;
  const auto enacted = enacted_part(*offered, ledger::Source::kPeer);
  const auto joined = join(present, enacted);
  return joined.ok() && position_of(**joined) > position_of(*present) ? *joined : nullptr;
}

}  // namespace tallyrun::net
