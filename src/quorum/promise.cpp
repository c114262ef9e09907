#include "quorum/promise.h"

namespace tallyrun::quorum {

ledger::Digest Prepare::digest(const ledger::NetworkId& network) const {
  ledger::Hasher hasher{"tallyrun prepare v1", network};
  hasher.fixed(static_cast<std::uint32_t>(member)).fixed(epoch).fixed(nonce);
  if (kept != Rank{}) hasher.fixed(kept.epoch).fixed(kept.height);
  return hasher.finish();
}

ledger::Digest Promise::digest(const ledger::NetworkId& network, const Prepare& prepare,
                               const ledger::Digest& configuration) const {
  ledger::Hasher hasher{"tallyrun promise v2", network};
  hasher.bytes(Prepare{prepare.member, prepare.epoch, prepare.nonce}.digest(network)).bytes(configuration);
  return hasher.fixed(tip.epoch).fixed(tip.height).fixed(settled).finish();
}

void Promises::use(const ledger::NetworkId& network, Verifier verifier) {
  network_ = network;
  verifier_ = std::move(verifier);
}

std::vector<Prepare> Promises::all() const {
  std::vector<Prepare> prepares;
  for (const auto& [member, promised] : promised_) {
    if (promised.prepare.epoch > 0) prepares.push_back(promised.prepare);
  }
  return prepares;
}

bool Promises::grant(const Prepare& prepare, Instant now) {
  if (now - promised_.of(prepare.member).granted_at < kBetweenGrantsMin || !adopt(prepare)) return false;
  promised_[prepare.member].granted_at = now;
  return true;
}

bool Promises::adopt(const Prepare& prepare) {
  if (prepare.epoch <= of(prepare.member).epoch || !is_signed(prepare)) return false;
  promised_[prepare.member].prepare = prepare;
  ++changes_;
  return true;
}

bool Promises::drop_if_unsigned(MemberId member) {
  if (of(member).epoch == 0 || is_signed(of(member))) return false;
  promised_[member] = {};
  ++changes_;
  return true;
}

bool Promises::is_signed(const Prepare& prepare) const {
  return verifier_ && verifier_(prepare.member, prepare.digest(network_), prepare.signature);
}

}  // namespace tallyrun::quorum
