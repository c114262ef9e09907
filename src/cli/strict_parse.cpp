#include "cli/strict_parse.h"

#include <google/protobuf/util/json_util.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "absl/strings/ascii.h"
#include "absl/strings/strip.h"
#include "rpc/plain.h"

namespace tallyrun::cli {
namespace {

using google::protobuf::Descriptor;
using google::protobuf::FieldDescriptor;

// The fields that are given once and in their own shape, under either of their spellings.
std::ptrdiff_t count_fields(const Descriptor* schema, const nlohmann::json& object) {
  if (schema == nullptr || !object.is_object()) return 0;
  std::ptrdiff_t count = 0;
  for (int index = 0; index < schema->field_count(); ++index) {
    const FieldDescriptor& field = *schema->field(index);
    const auto value = object.find(object.contains(field.name()) ? field.name() : field.json_name());
    if (value == object.end() || value->is_array() != field.is_repeated()) continue;
    count += 1 + count_fields(field.message_type(), *value);
    if (!value->is_array()) continue;
    for (const nlohmann::json& entry : *value) count += count_fields(field.message_type(), entry);
  }
  return count;
}

// A true file lists tips, signatures and blocks. Its values are numbers and base64, so each colon is a key's.
bool is_plain_json(const Descriptor& schema, std::string_view text) {
  const auto count = [&](char mark) { return std::ranges::count(text, mark); };
  const std::ptrdiff_t entries = rpc::entries_max(text.size());
  return count('[') <= 3 && count('{') <= entries && count(',') <= 5 * entries &&
         count(':') ==
             count_fields(&schema, nlohmann::json::parse(text, nullptr, /*allow_exceptions=*/false));
}

}  // namespace

bool parse_strictly(const std::string& text, google::protobuf::Message& message) {
  const Descriptor& schema = *message.GetDescriptor();
  const std::string bare{absl::StripAsciiWhitespace(absl::StripPrefix(text, "\xEF\xBB\xBF"))};
  if (!bare.starts_with('{')) return rpc::is_plain(schema, as_bytes(text)) && message.ParseFromString(text);
  return is_plain_json(schema, bare) && google::protobuf::util::JsonStringToMessage(bare, &message).ok();
}

}  // namespace tallyrun::cli
