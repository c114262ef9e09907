#include "quorum/epoch_proof.h"

namespace tallyrun::quorum {

ledger::Digest EpochProof::digest(const ledger::NetworkId& network) const {
  ledger::Hasher hasher{"tallyrun epoch v1", network};
  hasher.bytes(Prepare{origin, epoch, nonce}.digest(network)).bytes(configuration);
  return hasher.fixed(parent.epoch).fixed(parent.height).finish();
}

bool EpochProof::has_quorums(const JointConfiguration& voters) const {
  return std::ranges::all_of(voters.sets, [&](const VoterSet& set) {
    return set.count([&](Seat seat) { return promises.contains(voters.voters[seat]); }) >= set.quorum;
  });
}

// New voters may not have caught up yet, so the old ones count if any promise says that they did.
bool EpochProof::is_valid(const ledger::NetworkId& network, const Handover& handover,
                          const Verifier& verify) const {
  Generation settled = handover.settled();
  for (const auto& [voter, promise] : promises) settled = std::min(settled, promise.settled);
  const std::optional<JointConfiguration> voters = handover.recall(configuration, settled);
  const auto is_sound = [&](const auto& entry) {
    const auto& [voter, promise] = entry;
    return covers(promise) &&
           verify(voter, promise.digest(network, {origin, epoch, nonce}, configuration), promise.signature);
  };
  return voters && has_quorums(*voters) && verify(origin, digest(network), signature) &&
         std::ranges::all_of(promises, is_sound);
}

}  // namespace tallyrun::quorum
