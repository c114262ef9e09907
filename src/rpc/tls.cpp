#include "rpc/tls.h"

#include "base/read.h"
#include "base/try.h"

namespace tallyrun::rpc {

absl::StatusOr<std::optional<grpc::SslCredentialsOptions>> read_tls_files(
    const std::filesystem::path& authority, const std::filesystem::path& certificate,
    const std::filesystem::path& key) {
  if (authority.empty() && certificate.empty() && key.empty()) return std::nullopt;
  grpc::SslCredentialsOptions files;
  for (const auto& [path, text] :
       {std::pair{&authority, &files.pem_root_certs}, std::pair{&certificate, &files.pem_cert_chain},
        std::pair{&key, &files.pem_private_key}}) {
    if (path->empty()) return absl::InvalidArgumentError("TLS needs a certificate, its key and an authority");
    absl::StatusOr<std::string> contents = read_file(*path);
    TALLYRUN_TRY(contents);
    if (contents->empty()) return absl::InvalidArgumentError(path->string() + " is empty");
    *text = *std::move(contents);
  }
  return files;
}

}  // namespace tallyrun::rpc
