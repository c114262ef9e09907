#pragma once

#include <grpcpp/security/credentials.h>

#include <filesystem>
#include <optional>

#include "absl/status/statusor.h"

namespace tallyrun::rpc {

// The three PEM files of one side of mutual TLS; nothing if all three paths are empty.
absl::StatusOr<std::optional<grpc::SslCredentialsOptions>> read_tls_files(
    const std::filesystem::path& authority, const std::filesystem::path& certificate,
    const std::filesystem::path& key);

}  // namespace tallyrun::rpc
