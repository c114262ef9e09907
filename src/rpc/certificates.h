// Between the messages of certificate.proto and the quorum's types. Only their form is checked here.
#pragma once

#include "quorum/proof.h"
#include "tallyrun/v1/certificate.pb.h"

namespace tallyrun::rpc {

v1::Certificate to_message(const quorum::Certificate& certificate);
v1::CertifiedReceipt to_message(const quorum::CertifiedReceipt& certified);

absl::StatusOr<quorum::Certificate> from_message(const v1::Certificate& message);
absl::StatusOr<quorum::CertifiedReceipt> from_message(const v1::CertifiedReceipt& message);

}  // namespace tallyrun::rpc
