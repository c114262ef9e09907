#include "clients/cpp/token_uri.h"

#include <algorithm>
#include <map>

#include "absl/strings/match.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_replace.h"
#include "absl/strings/str_split.h"

// Last, since it defines macros with everyday names.
#include <p11-kit/uri.h>

namespace tallyrun::client {
namespace {

using Attributes = std::multimap<std::string, std::string>;
using Pair = std::pair<std::string, std::string>;

Attributes attributes_in(const std::string& part, char separator) {
  Attributes attributes;
  for (const auto attribute : absl::StrSplit(part, separator, absl::SkipEmpty{}))
    attributes.insert(Pair{absl::StrSplit(attribute, absl::MaxSplits('=', 1))});
  return attributes;
}

// p11-kit would pass over an attribute that is mistyped or comes again, and a module's name beside its path.
bool is_unambiguous(const Attributes& path, const Attributes& query) {
  const std::size_t pins = query.count("pin-source") + query.count("pin-value"),
                    modules = query.count("module-path") + query.count("module-name");
  const std::size_t stray_pins = path.count("pin-source") + path.count("pin-value") + path.count("pinfile");
  return std::ranges::adjacent_find(path, {}, &Attributes::value_type::first) == path.end() &&
         pins + stray_pins <= 1 && modules <= 1 && pins + modules == query.size();
}

// p11-kit lets a slot's number overflow, and takes the largest for any slot. So it takes a text that begins
// with a zero byte for any text.
bool is_taken_literally(const Attributes::value_type& attribute) {
  const auto& [name, value] = attribute;
  if (name != "slot-id") return name == "id" || name == "object" || !absl::StrContains(value, "%00");
  CK_SLOT_ID slot = 0;
  return absl::SimpleAtoi(value, &slot) && slot != ~CK_SLOT_ID{0};
}

}  // namespace

absl::StatusOr<TokenUri> parse_token_uri(std::string_view text) {
  // p11-kit would drop all white space.
  const std::string plain =
      absl::StrReplaceAll(std::string{text}, {{" ", "%20"}, {"\n", ""}, {"\r", ""}, {"\t", ""}, {"\v", ""}});
  const Pair parts = absl::StrSplit(plain.substr(plain.find(':') + 1), absl::MaxSplits('?', 1));
  const Attributes path = attributes_in(parts.first, ';'), query = attributes_in(parts.second, '&');

  TokenUri uri{p11_kit_uri_new(), p11_kit_uri_free};
  if (!is_unambiguous(path, query) || !std::ranges::all_of(path, is_taken_literally) ||
      !std::ranges::all_of(query, is_taken_literally) ||
      p11_kit_uri_parse(plain.c_str(), P11_KIT_URI_FOR_ANY, uri.get()) != P11_KIT_URI_OK ||
      p11_kit_uri_any_unrecognized(uri.get()) != 0) {
    return absl::InvalidArgumentError(
        "the PKCS#11 URI is malformed; after its colon, write token=NAME;object=NAME?pin-source=FILE");
  }
  return uri;
}

}  // namespace tallyrun::client
