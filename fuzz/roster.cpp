#include "fuzz/samples.h"
#include "fuzz/target.h"
#include "ledger/roster_file.h"

namespace tallyrun::fuzz {

std::vector<Bytes> examples() {
  const ledger::Roster roster = sample_roster();
  return {encode(roster), bytes_of(to_toml(roster)), bytes_of(to_toml(roster.members.front()))};
}

void check(ByteView input) {
  check_round_trip(input, ledger::parse_roster);
  ledger::parse_member_toml(as_text(input), "member.toml").IgnoreError();
  const auto parse = [](std::string_view text) {
    return ledger::parse_roster_toml(text, "roster.toml", ledger::SignatureCheck::kIgnore);
  };
  if (const absl::StatusOr<ledger::Roster> roster = parse(as_text(input)); roster.ok()) {
    TALLYRUN_CHECK(parse(to_toml(*roster)).ok());
  }
}

}  // namespace tallyrun::fuzz
