#include "ledger/checkpoint.h"
#include "fuzz/samples.h"
#include "fuzz/target.h"
#include "ledger/saved_numbers.h"

namespace tallyrun::fuzz {

std::vector<Bytes> examples() {
  ledger::SavedNumbers numbers;
  for (const std::uint64_t sequence : {1, 2, 7}) numbers.add({ledger::ProducerId{3}, sequence});
  ledger::Checkpoint checkpoint{member_at(0), sample_blocks(1).front().tip_after({}), numbers.encode()};
  checkpoint.sign(kNetwork, key_of(0));
  return {encode(checkpoint), numbers.encode()};
}

void check(ByteView input) {
  check_round_trip(input, ledger::parse_checkpoint);
  if (std::optional<ledger::SavedNumbers> numbers = ledger::SavedNumbers::parse(input)) {
    TALLYRUN_CHECK(ledger::SavedNumbers::parse(numbers->encode()).has_value());
  }
}

}  // namespace tallyrun::fuzz
