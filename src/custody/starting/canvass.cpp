#include "custody/starting/canvass.h"

namespace tallyrun::custody {

bool Canvass::has_proposed_other(ledger::Incarnation incarnation, std::uint64_t height) const {
  const Cutoff& cutoff = certificate_.cutoff;
  return cutoff.incarnation == incarnation &&
         (cutoff.height != height || cutoff.roster_version != context_.roster->version);
}

bool Canvass::advance(ledger::Incarnation incarnation, std::uint64_t height, Instant now) {
  const ledger::SigningKey* key = context_.signing_key();
  if (key == nullptr) return true;  // it has been removed, and will save nothing
  Cutoff& cutoff = certificate_.cutoff;
  if (cutoff.incarnation != incarnation) {
    certificate_ = {{incarnation, height, context_.roster->version}};
    cutoff.signature = key->sign(cutoff.digest(*context_.roster, context_.self));
    book_.propose(cutoff, now);
    ask_at_ = now;
  }
  const std::vector<MemberId> peers = missing(incarnation);
  if (peers.empty()) {
    book_.publish(certificate_, now);
    return true;
  }
  if (now < ask_at_) return false;
  ask_at_ = now + context_.periods.heartbeat + context_.periods.round_trip;
  for (const MemberId peer : peers) book_.exchange(context_.self, peer, incarnation);
  return false;
}

void Canvass::on_countersignature(MemberId peer, const Countersignature& countersignature) {
  const ledger::Digest digest = certificate_.cutoff.digest_to_countersign(*context_.roster, context_.self);
  if (!certificate_.countersignatures.contains(peer) &&
      ledger::verify(context_.roster->keys_of(peer), digest, countersignature.signature))
    certificate_.countersignatures[peer] = countersignature.signature;
}

std::vector<MemberId> Canvass::missing(ledger::Incarnation incarnation) const {
  if (certificate_.cutoff.incarnation != incarnation) return {};
  std::vector<MemberId> peers = context_.peers;
  std::erase_if(peers, [&](MemberId peer) { return certificate_.countersignatures.contains(peer); });
  return peers;
}

}  // namespace tallyrun::custody
