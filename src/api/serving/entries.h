// A message or a text within a request takes a hundred bytes once it is unpacked, though it may have two.
#pragma once

#include <google/protobuf/descriptor.h>

#include "base/bytes.h"

namespace tallyrun::api {

// Enough for a cursor that names every possible member.
inline constexpr std::size_t kEntriesMax = 1 << 16;

// Counts messages, texts and unknown fields, at any depth. A long request that is malformed has too many.
bool has_too_many_entries(const google::protobuf::Descriptor& schema, ByteView request);

}  // namespace tallyrun::api
