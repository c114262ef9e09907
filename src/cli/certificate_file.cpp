#include "cli/certificate_file.h"

#include <fmt/format.h>
#include <google/protobuf/util/json_util.h>
#include <unistd.h>

#include <algorithm>

#include "absl/strings/ascii.h"
#include "absl/strings/strip.h"
#include "base/check.h"
#include "base/read.h"
#include "base/try.h"
#include "ledger/digest.h"
#include "schema/lengths.h"

namespace tallyrun::cli {
namespace {

// Twice the largest proof.
constexpr std::size_t kFileBytesMax = 32 << 20;

// Each bracket costs the parser hundreds of bytes. A true file lists tips, signatures and blocks, and nearly
// each of its objects holds a hash or a signature.
bool has_few_brackets(std::string_view json) {
  return std::ranges::count(json, '[') <= 3 && std::ranges::count(json, '{') <= 4 + std::ssize(json) / 64;
}

bool parse(const std::string& text, google::protobuf::Message& message) {
  const std::string bare{absl::StripAsciiWhitespace(absl::StripPrefix(text, "\xEF\xBB\xBF"))};
  if (!bare.starts_with('{'))
    return schema::lengths_fit(*message.GetDescriptor(), as_bytes(text)) && message.ParseFromString(text);
  // An unknown field is refused: whoever reads the file would take it for checked.
  return has_few_brackets(bare) && google::protobuf::util::JsonStringToMessage(bare, &message).ok();
}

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
  if (parse(*text, whole) && whole.has_receipt() && whole.has_certificate()) return whole;
  if (parse(*text, *bare.mutable_certificate()) &&
      bare.certificate().network().size() == sizeof(ledger::NetworkId))
    return bare;
  return absl::InvalidArgumentError(
      fmt::format("{} is not one whole certificate or certified receipt, as JSON or protobuf", name));
}

}  // namespace tallyrun::cli
