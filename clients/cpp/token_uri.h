// A PKCS#11 URI (RFC 7512), of which no part is ignored or taken for a wildcard.
#pragma once

#include <memory>
#include <string>

#include "absl/status/statusor.h"

struct p11_kit_uri;

namespace tallyrun::client {

using TokenUri = std::unique_ptr<p11_kit_uri, void (*)(p11_kit_uri*)>;

absl::StatusOr<TokenUri> parse_token_uri(std::string_view text);

}  // namespace tallyrun::client
