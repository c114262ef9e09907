// That a batch lies under a certificate: the hash chain from its block up to the certified tip.
#pragma once

#include "ledger/outline.h"
#include "quorum/certificate.h"

namespace tallyrun::quorum {

using Proof = std::vector<ledger::Outline>;  // oldest first

struct CertifiedReceipt {
  ledger::Receipt receipt;
  Certificate certificate;
  Proof proof;

  bool operator==(const CertifiedReceipt&) const = default;
};

// Checks the certificate, that the receipt's batch lies under it, and that it has this payload, if one is
// given. Answers as for the certificate alone.
absl::StatusOr<std::uint64_t> verify(const CertifiedReceipt& certified, const ledger::Roster& roster,
                                     std::optional<ByteView> payload = {});

}  // namespace tallyrun::quorum
