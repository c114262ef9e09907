#include "ledger/validity.h"

#include <fmt/format.h>

namespace tallyrun::ledger {

BlockFlaw check_producer(const HashedBlock& block, std::size_t index, const Member& origin) {
  const std::uint64_t version = block.header.terms.roster_version;
  const Batch& batch = block.batches[index];
  const Sequence sequence = block.header.first_sequence + index;
  const Producer* producer = origin.find(batch.producer);
  if (producer == nullptr || !producer->may_sign_under(version))
    return fmt::format("batch {} is by a producer that may not sign under roster {}", sequence, version);
  const Digest& digest = block.digests[index];
  if (verify(producer->key, digest, batch.signature) || verify(producer->rival_keys, digest, batch.signature))
    return std::nullopt;
  return fmt::format("batch {} is not signed by its producer", sequence);
}

// Nothing is valid under a key of zeros.
ed25519::Claim producer_claim(const HashedBlock& block, std::size_t index, const Member& origin) {
  const Batch& batch = block.batches[index];
  const Producer* producer = origin.find(batch.producer);
  const bool may_sign = producer != nullptr && producer->may_sign_under(block.header.terms.roster_version);
  return {may_sign ? producer->key : PublicKey{}, block.digests[index], batch.signature};
}

std::uint64_t version_to_name(const Roster& roster, MemberId origin) {
  std::uint64_t version = 0;
  for (const Producer& producer : roster.find_present_or_former(origin)->producers) {
    for (const std::uint64_t change : {producer.added_in, producer.revoked_in.value_or(0)}) {
      if (change <= roster.version) version = std::max(version, change);
    }
  }
  return version;
}

std::uint64_t version_of_order(const Roster& roster) {
  const Roster* first = &roster;
  while (first->parent.roster && first->parent.roster->order_from) first = first->parent.roster.get();
  return first->version;
}

BlockFlaw check_entry(const BlockHeader& header, const Roster& roster) {
  if (!header.has_entry || (roster.order_from && header.terms.roster_version >= version_of_order(roster)))
    return std::nullopt;
  return fmt::format("block {} has an entry, but roster {} has no order", header.height,
                     header.terms.roster_version);
}

Digest with_last_read(const Digest& numbers, const Digest& last_read) {
  return Hasher{"tallyrun last read v1", NetworkId{}}.bytes(numbers).bytes(last_read).finish();
}

BlockFlaw StreamState::advance(const Block& block, const Digest& hash) {
  const BlockHeader& header = block.header;
  if (header.terms.roster_version < roster_version) {
    return fmt::format("block {} goes back from roster {} to {}", header.height, roster_version,
                       header.terms.roster_version);
  }
  roster_version = header.terms.roster_version;
  for (std::size_t index = 0; index < block.batches.size(); ++index) {
    if (numbers.add(number_of(block.batches[index]))) continue;
    return fmt::format("batch {} has its producer's number {}, which is used already or too old to tell",
                       header.first_sequence + index, block.batches[index].producer_sequence);
  }
  numbers.keep_runs(header.runs_kept);
  if (!block.batches.empty()) last_read = hash;
  const bool names_last_read = header.has_entry && block.batches.empty();
  if (header.terms.numbers ==
      (names_last_read ? with_last_read(numbers.digest(), last_read) : numbers.digest()))
    return std::nullopt;
  return fmt::format("block {} misstates which numbers are used", header.height);
}

}  // namespace tallyrun::ledger
