#include "cli/strict_parse.h"

#include <google/protobuf/util/json_util.h>
#include <google/protobuf/wire_format.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>

#include "absl/strings/ascii.h"
#include "absl/strings/strip.h"
#include "base/codec.h"

namespace tallyrun::cli {
namespace {

using google::protobuf::Descriptor;
using google::protobuf::FieldDescriptor;

// An entry costs a parser hundreds of bytes. In a true file, nearly each holds a hash or a signature.
std::ptrdiff_t entries_max(std::size_t bytes) { return 4 + static_cast<std::ptrdiff_t>(bytes / 64); }

// No schema contains itself, so the input cannot choose the depth.
bool is_plain_binary(const Descriptor& schema, ByteView bytes) {
  using Wire = google::protobuf::internal::WireFormatLite;
  std::map<const FieldDescriptor*, std::ptrdiff_t> counts;
  Reader reader{bytes};
  while (reader.left() > 0) {
    const std::uint64_t key = reader.varint(UINT32_MAX), type = key & 7;
    const FieldDescriptor* const field = schema.FindFieldByNumber(static_cast<int>(key >> 3));
    if (field == nullptr || key != google::protobuf::internal::WireFormat::MakeTag(field) ||
        ++counts[field] > (field->is_repeated() ? entries_max(bytes.size()) : 1))
      return false;
    if (type == Wire::WIRETYPE_VARINT) {
      reader.varint();
    } else if (type != Wire::WIRETYPE_LENGTH_DELIMITED) {
      reader.bytes(type == Wire::WIRETYPE_FIXED64 ? 8 : 4);
    } else if (const ByteView value = reader.sized_bytes();
               field->message_type() && !is_plain_binary(*field->message_type(), value)) {
      return false;
    }
  }
  return reader.ok();
}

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
  const std::ptrdiff_t entries = entries_max(text.size());
  return count('[') <= 3 && count('{') <= entries && count(',') <= 5 * entries &&
         count(':') ==
             count_fields(&schema, nlohmann::json::parse(text, nullptr, /*allow_exceptions=*/false));
}

}  // namespace

bool parse_strictly(const std::string& text, google::protobuf::Message& message) {
  const Descriptor& schema = *message.GetDescriptor();
  const std::string bare{absl::StripAsciiWhitespace(absl::StripPrefix(text, "\xEF\xBB\xBF"))};
  if (!bare.starts_with('{')) return is_plain_binary(schema, as_bytes(text)) && message.ParseFromString(text);
  return is_plain_json(schema, bare) && google::protobuf::util::JsonStringToMessage(bare, &message).ok();
}

}  // namespace tallyrun::cli
