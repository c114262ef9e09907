// Checks certificates offline. Get the roster from ledger::read_roster_file, which checks its whole chain.
//
// Each gives the version of the last roster that has the certificate's voters.
// INVALID_ARGUMENT: it is malformed, false, or of another network. FAILED_PRECONDITION: it needs a newer
// roster.
#pragma once

#include "ledger/roster_file.h"
#include "tallyrun/v1/certificate.pb.h"

namespace tallyrun::client {

absl::StatusOr<std::uint64_t> verify(const v1::Certificate& certificate, const ledger::Roster& roster);
// Also that the receipt's batch lies under the certificate, and that it has this payload, if one is given.
absl::StatusOr<std::uint64_t> verify(const v1::CertifiedReceipt& certified, const ledger::Roster& roster,
                                     std::optional<std::string_view> payload = {});

}  // namespace tallyrun::client
