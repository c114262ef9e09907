#include "ledger/checkpoint.h"
#include "fuzz/samples.h"
#include "fuzz/target.h"
#include "ledger/saved_numbers.h"
#include "ledger/watermarks.h"

namespace tallyrun::fuzz {

std::vector<Bytes> examples() {
  ledger::SavedNumbers numbers;
  for (const std::uint64_t sequence : {1, 2, 7}) numbers.add({ledger::ProducerId{3}, sequence});
  ledger::Checkpoint checkpoint{member_at(0), sample_blocks(1).front().tip_after({}), numbers.encode()};
  return {encode(checkpoint), numbers.encode(), encode(ledger::Watermarks{.streams = {{2, 3, 4}}}),
          encode(ledger::FloorList{.streams = {{checkpoint.tip, 1, 2, {member_at(1)}}}})};
}

void check(ByteView input) {
  check_round_trip(input, ledger::parse_checkpoint);
  check_round_trip(input, ledger::parse_list<ledger::Watermarks>);
  check_round_trip(input, ledger::parse_list<ledger::FloorList>);
  if (std::optional<ledger::SavedNumbers> numbers = ledger::SavedNumbers::parse(input)) {
    TALLYRUN_CHECK(ledger::SavedNumbers::parse(numbers->encode()).has_value());
  }
}

}  // namespace tallyrun::fuzz
