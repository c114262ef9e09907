// Collects the voters' signatures for one certificate. Each voter has one try, so a liar costs one check, and
// no more are checked than are needed.
#pragma once

#include "quorum/certificate.h"

namespace tallyrun::quorum {

class Collector {
 public:
  using Signatures = std::map<MemberId, ledger::Signature>;

  Collector(const Configuration& configuration, std::map<MemberId, SealedTip> streams);
  // Of any other statement. Its certificate has only the signatures.
  static Collector of(const ledger::Digest& statement, const Configuration& configuration);

  const ledger::Digest& statement() const { return statement_; }
  // The voters that have not answered.
  const std::set<MemberId>& silent() const { return silent_; }
  void on_signature(MemberId voter, const ledger::Signature& signature);

  // Empty unless they would complete it, and none are being checked. To be answered with on_checked.
  [[nodiscard]] Signatures take_unchecked();
  void on_checked(Signatures valid);

  bool is_complete() const { return certificate_.signatures.size() >= needed_; }
  const Certificate& certificate() const { return certificate_; }

 private:
  Certificate certificate_;
  ledger::Digest statement_;
  std::size_t needed_;
  std::set<MemberId> silent_;
  std::vector<std::pair<MemberId, ledger::Signature>> unchecked_;  // as they came
  bool is_checking_ = false;
};

}  // namespace tallyrun::quorum
