#include "ledger/tip.h"

namespace tallyrun::ledger {

void write_tip(Writer& writer, const Tip& tip) {
  writer.varint(tip.offset);
  writer.varint(tip.height);
  writer.varint(tip.next_sequence);
  writer.bytes(tip.hash);
  writer.fixed(tip.mark);
}

Tip read_tip(Reader& reader) {
  return {.offset = reader.varint(),
          .height = reader.varint(),
          .next_sequence = reader.varint(),
          .hash = reader.array<sizeof(Digest)>(),
          .mark = reader.fixed<Mark>()};
}

}  // namespace tallyrun::ledger
