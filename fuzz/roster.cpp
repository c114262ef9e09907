#include "fuzz/samples.h"
#include "fuzz/target.h"
#include "ledger/roster_chain.h"
#include "ledger/roster_codec.h"
#include "ledger/roster_file.h"

namespace tallyrun::fuzz {

std::vector<Bytes> examples() {
  ledger::Roster roster = ledger::child_of(std::make_shared<const ledger::Roster>(sample_roster()));
  roster.members.back().weight = 3;
  roster.sign(key_of(3));
  return {encode(roster), bytes_of(to_toml(roster)), bytes_of(to_toml(roster.members.front()))};
}

void check(ByteView input) {
  check_round_trip(input, [](ByteView bytes) -> std::optional<ledger::Roster> {
    const auto chain = ledger::parse_roster(bytes);
    return chain.ok() ? std::optional{**chain} : std::nullopt;
  });
  ledger::parse_member_toml(as_text(input), "member.toml").IgnoreError();
  const auto parse = [](std::string_view text) {
    return ledger::parse_roster_toml(text, "roster.toml", ledger::SignatureCheck::kIgnore);
  };
  if (const absl::StatusOr<ledger::Roster> roster = parse(as_text(input)); roster.ok()) {
    TALLYRUN_CHECK(parse(to_toml(*roster)).ok());
  }
}

}  // namespace tallyrun::fuzz
