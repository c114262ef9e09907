#pragma once

#include <google/protobuf/descriptor.h>

#include "base/bytes.h"

namespace tallyrun::schema {

// Whether every length in an encoded message stays within its bytes. Protobuf's parser reserves up to 50 MB
// for a string before it finds that the input is shorter, so this comes first. It also refuses groups.
[[nodiscard]] bool lengths_fit(const google::protobuf::Descriptor& schema, ByteView bytes);

}  // namespace tallyrun::schema
