#include "cli/certificate_file.h"

#include <fmt/format.h>
#include <google/protobuf/util/json_util.h>
#include <unistd.h>

#include "base/check.h"
#include "base/read.h"
#include "base/try.h"
#include "cli/strict_parse.h"
#include "ledger/digest.h"

namespace tallyrun::cli {
namespace {

// Twice the largest proof.
constexpr std::size_t kFileBytesMax = 32 << 20;

}  // namespace

std::string to_json_line(const google::protobuf::Message& message) {
  google::protobuf::util::JsonPrintOptions options;
  options.preserve_proto_field_names = options.always_print_primitive_fields = true;
  std::string text;
  TALLYRUN_CHECK(google::protobuf::util::MessageToJsonString(message, &text, options).ok());
  return text + '\n';
}

absl::StatusOr<v1::CertifiedReceipt> read_certificate_file(const std::string& path) {
  const std::string name = path == "-" ? "standard input" : path;
  const absl::StatusOr<std::string> text =
      path == "-" ? read_all(STDIN_FILENO, name, kFileBytesMax) : read_file(path, kFileBytesMax);
  TALLYRUN_TRY(text);
  v1::CertifiedReceipt bare, whole;
  if (parse_strictly(*text, whole) && whole.has_receipt() && whole.has_certificate()) return whole;
  if (parse_strictly(*text, *bare.mutable_certificate()) &&
      bare.certificate().network().size() == sizeof(ledger::NetworkId))
    return bare;
  return absl::InvalidArgumentError(
      fmt::format("{} is not one whole certificate or certified receipt, as JSON or protobuf", name));
}

}  // namespace tallyrun::cli
