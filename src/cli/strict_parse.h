#pragma once

#include <google/protobuf/message.h>

namespace tallyrun::cli {

// Parses a certificate or a proof, as JSON or protobuf. Whoever reads a file that has passed takes all of it
// for checked, so this refuses what a parser would drop: an unknown field, or one that comes twice.
[[nodiscard]] bool parse_strictly(const std::string& text, google::protobuf::Message& message);

}  // namespace tallyrun::cli
