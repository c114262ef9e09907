#include "fuzz/samples.h"
#include "fuzz/target.h"
#include "ledger/floor.h"
#include "ledger/saved_numbers.h"

namespace tallyrun::fuzz {

std::vector<Bytes> examples() {
  ledger::SavedNumbers numbers;
  for (const std::uint64_t sequence : {1, 2, 7}) numbers.add({ledger::ProducerId{3}, sequence});
  ledger::Checkpoint checkpoint{member_at(0), sample_blocks(1).front().tip_after({}), numbers.encode()};
  return {encode(checkpoint), encode(ledger::Floor{checkpoint, {{member_at(1), {}}}}), numbers.encode()};
}

void check(ByteView input) {
  check_round_trip(input, ledger::parse_checkpoint);
  check_round_trip(input, ledger::parse_floor);
  if (std::optional<ledger::SavedNumbers> numbers = ledger::SavedNumbers::parse(input)) {
    TALLYRUN_CHECK(ledger::SavedNumbers::parse(numbers->encode()).has_value());
  }
}

}  // namespace tallyrun::fuzz
