// Certificates as the command keeps them: protobuf's JSON, on one line. It also reads the binary form.
#pragma once

#include <string>

#include "absl/status/statusor.h"
#include "tallyrun/v1/certificate.pb.h"

namespace tallyrun::cli {

std::string to_json_line(const google::protobuf::Message& message);
// "-" is standard input. A bare certificate comes without a receipt and a proof.
absl::StatusOr<v1::CertifiedReceipt> read_certificate_file(const std::string& path);

}  // namespace tallyrun::cli
