#include "ledger/boundary.h"

#include "base/struct_codec.h"
#include "ledger/validity.h"

namespace tallyrun::ledger {
namespace {

bool has_lost_anything(const Roster& roster, const Member& member) {
  return roster.find(member.id) == nullptr || !member.retired_keys.empty() ||
         std::ranges::any_of(member.producers, [](const Producer& it) { return it.revoked_in.has_value(); });
}

std::optional<Boundary> decided_under(const Roster& step, MemberId origin) {
  for (const Decision& decision : step.decisions) {
    for (const Boundary& boundary : parse_boundaries(decision.text)) {
      if (boundary.origin == origin) return boundary;
    }
  }
  return std::nullopt;
}

// Gives the boundary to all that this version has withdrawn, and that has none yet. Returns how many.
std::size_t bound(Withdrawals& all, const Roster& step, const Member& member, const Boundary& boundary) {
  std::size_t count = 0;
  for (const Producer& producer : member.producers) {
    if (producer.revoked_in.value_or(UINT64_MAX) <= step.version)
      count += all.producers.emplace(producer.id, boundary).second ? 1 : 0;
  }
  for (const RetiredKey& retired : member.retired_keys)
    count += all.keys.emplace(retired.key, boundary).second ? 1 : 0;
  if (step.find(member.id) != nullptr || all.removal) return count;
  all.removal = boundary;
  return count + 1;
}

}  // namespace

Bytes encode(const std::vector<Boundary>& boundaries) { return encode_struct(boundaries); }

std::vector<Boundary> parse_boundaries(ByteView text) {
  return parse_struct<std::vector<Boundary>>(text).value_or(std::vector<Boundary>{});
}

Withdrawals Withdrawals::of(const Roster& roster, MemberId origin) {
  const Member* const member = roster.find_present_or_former(origin);
  if (member == nullptr || !has_lost_anything(roster, *member)) return {};
  Withdrawals all;
  std::size_t waiting = 0;
  for (const Roster* step : roster.chain()) {
    const Member* const then = step->find_present_or_former(origin);
    if (then == nullptr) continue;
    if (const std::optional<Boundary> boundary = decided_under(*step, origin)) {
      bound(all, *step, *then, *boundary);
      all.frozen_by.reset();
    }
    Withdrawals trial = all;
    if (const std::size_t count = bound(trial, *step, *then, {}); std::exchange(waiting, count) < count)
      all.frozen_by = step->version;
  }
  if (all.removal) all.end = {.tip = all.removal->tip, .last_read = all.removal->last_read};
  if (member->end && all.end && member->end->tip.offset > all.end->tip.offset) all.removal.reset();
  if (member->end) all.end = member->end;
  if (!all.end) return all;
  const std::optional<Boundary> removal = all.removal;
  bound(all, roster, *member, {origin, UINT64_MAX, all.end->tip});
  all.removal = removal;
  all.frozen_by.reset();
  return all;
}

const Boundary* Withdrawals::boundary_for(const Block& block,
                                          const std::optional<PublicKey>& retired_key) const {
  const Boundary* earliest = retired_key && keys.contains(*retired_key) ? &keys.at(*retired_key) : nullptr;
  if (producers.empty()) return earliest;
  const auto place = [&](const Boundary& it) { return std::pair{it.admits(block.header), it.tip.height}; };
  for (const Batch& batch : block.batches) {
    const auto found = producers.find(batch.producer);
    if (found != producers.end() && (earliest == nullptr || place(found->second) < place(*earliest)))
      earliest = &found->second;
  }
  return earliest;
}

bool is_under(const Seal& seal, const Roster& roster) {
  return seal.terms.roster_version >= version_to_name(roster, seal.origin) &&
         seal.signed_by(roster.network, roster.keys_of(seal.origin));
}

std::uint64_t last_height_of(const RetiredKey& retired, const Roster& roster, MemberId origin) {
  if (retired.last != Tip{}) return retired.last.height;
  const Withdrawals all = Withdrawals::of(roster, origin);
  return all.keys.contains(retired.key) ? all.keys.at(retired.key).tip.height : UINT64_MAX;
}

std::vector<PublicKey> keys_at(const Roster& roster, MemberId origin, std::uint64_t height) {
  const Member* const member = roster.find_present_or_former(origin);
  if (member == nullptr) return {};
  std::vector<PublicKey> good = member->keys;
  for (const RetiredKey& retired : member->retired_keys) {
    if (height <= last_height_of(retired, roster, origin)) good.push_back(retired.key);
  }
  return good;
}

}  // namespace tallyrun::ledger
