#include "clients/cpp/certificates.h"

#include "rpc/certificates.h"

namespace tallyrun::client {

absl::StatusOr<std::uint64_t> verify(const v1::Certificate& certificate, const ledger::Roster& roster) {
  const absl::StatusOr<quorum::Certificate> parsed = rpc::from_message(certificate);
  TALLYRUN_TRY(parsed);
  return quorum::verify(*parsed, roster);
}

absl::StatusOr<std::uint64_t> verify(const v1::CertifiedReceipt& certified, const ledger::Roster& roster,
                                     std::optional<std::string_view> payload) {
  const absl::StatusOr<quorum::CertifiedReceipt> parsed = rpc::from_message(certified);
  TALLYRUN_TRY(parsed);
  return quorum::verify(*parsed, roster, payload ? std::optional{as_bytes(*payload)} : std::nullopt);
}

}  // namespace tallyrun::client
