#include "net/briefing.h"

#include "base/codec.h"
#include "ledger/roster_chain.h"
#include "ledger/roster_codec.h"

namespace tallyrun::net {
namespace {

constexpr std::size_t kBytesMax = 4 << 20;

}  // namespace

Bytes encode_standing(const ledger::Roster& roster) {
  Bytes standing;
  Writer writer{standing};
  writer.fixed(roster.version);
  writer.bytes(roster.digest());
  return standing;
}

Bytes briefing_for(ByteView standing, const ledger::Roster& roster) {
  Reader reader{standing};
  if (reader.fixed<std::uint64_t>() >= roster.version) return {};
  const ledger::Digest known = reader.array<sizeof known>();
  const std::vector<const ledger::Roster*> chain = roster.chain();
  const auto next = std::ranges::find(chain, known, [](const auto* step) { return step->parent.digest; });
  // A listener on a branch that was overruled needs all of it.
  const bool diverges = next == chain.end();
  Bytes steps;
  for (auto step = diverges ? chain.begin() : next; step != chain.end(); ++step) {
    const Bytes encoded = ledger::encode_step(**step);
    // The next briefing goes on from there.
    if (!diverges && !steps.empty() && steps.size() + encoded.size() > kShortBriefingBytes) break;
    Writer{steps}.bytes(encoded);
  }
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
  return offered.ok() && ledger::standing_of(**offered, *present) == ledger::Standing::kNewer ? *offered
                                                                                              : nullptr;
}

}  // namespace tallyrun::net
