#include "ledger/cursor.h"
#include "fuzz/target.h"

namespace tallyrun::fuzz {

std::vector<Bytes> examples() {
  return {encode(ledger::Cursor{{{member_at(0), {5, {77}}}, {member_at(300), {1}}}})};
}

void check(ByteView input) { check_round_trip(input, ledger::parse_cursor); }

}  // namespace tallyrun::fuzz
