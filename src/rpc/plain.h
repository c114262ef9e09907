// Looks at a message from a file before it is parsed, which for many empty entries would take gigabytes.
#pragma once

#include <google/protobuf/descriptor.h>

#include "base/bytes.h"

namespace tallyrun::rpc {

// An entry costs a parser hundreds of bytes. In a true file, nearly each holds a hash or a signature.
inline std::ptrdiff_t entries_max(std::size_t bytes) { return 4 + static_cast<std::ptrdiff_t>(bytes / 64); }

// Whether it has only known fields, each once, and no list with more entries than that.
bool is_plain(const google::protobuf::Descriptor& schema, ByteView bytes);

}  // namespace tallyrun::rpc
