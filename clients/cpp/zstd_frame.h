// Holds a zstd frame to those rules of RFC 8878 that some releases of zstd check, and others do not.
// Otherwise one damaged frame could give two members different records. The Python client links this too.
#pragma once

#include "base/bytes.h"

namespace tallyrun::client::zstd {

// For a frame that zstd has taken.
bool is_sound(ByteView frame, std::size_t content_size);

}  // namespace tallyrun::client::zstd
