#include "custody/keeping/memory.h"

#include "base/struct_codec.h"

namespace tallyrun::custody {

Bytes encode(const Memory& memory) { return encode_struct(memory); }
std::optional<Memory> parse_memory(ByteView bytes) { return parse_struct<Memory>(bytes); }

}  // namespace tallyrun::custody
