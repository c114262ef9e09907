#include "quorum/collector.h"

namespace tallyrun::quorum {

Collector::Collector(const Configuration& configuration, std::map<MemberId, SealedTip> streams)
    : certificate_{configuration.network, configuration.digest(), std::move(streams)},
      statement_{quorum::statement(configuration, certificate_.tips())},
      needed_{configuration.weak_quorum()},
      silent_{configuration.voters.begin(), configuration.voters.end()} {}

Collector Collector::of(const ledger::Digest& statement, const Configuration& configuration) {
  Collector collector{configuration, {}};
  collector.statement_ = statement;
  return collector;
}

void Collector::on_signature(MemberId voter, const ledger::Signature& signature) {
  if (silent_.erase(voter) > 0) unchecked_.emplace_back(voter, signature);
}

Collector::Signatures Collector::take_unchecked() {
  const auto lacking = static_cast<std::ptrdiff_t>(needed_ - certificate_.signatures.size());
  if (is_checking_ || lacking == 0 || std::ssize(unchecked_) < lacking) return {};
  Signatures taken{unchecked_.begin(), unchecked_.begin() + lacking};
  unchecked_.erase(unchecked_.begin(), unchecked_.begin() + lacking);
  is_checking_ = true;
  return taken;
}

void Collector::on_checked(Signatures valid) {
  certificate_.signatures.merge(valid);
  is_checking_ = false;
}

}  // namespace tallyrun::quorum
