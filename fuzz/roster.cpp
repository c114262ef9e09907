#include "fuzz/samples.h"
#include "fuzz/target.h"
#include "ledger/roster_chain.h"
#include "ledger/roster_codec.h"
#include "ledger/roster_file.h"

namespace tallyrun::fuzz {
namespace {

using Shared = std::shared_ptr<const ledger::Roster>;

const Shared& present() {
  static const Shared roster = std::make_shared<const ledger::Roster>(sample_roster());
  return roster;
}

// A stranger's own network: a large roster, and many versions of it that take few bytes each.
Bytes bomb() {
  ledger::Roster roster = sample_roster();
  roster.governance.governors[0].key = key_of(4).public_key();
  for (std::uint32_t id = 0; id < 1000; ++id) roster.members[1].producers.push_back({ledger::ProducerId{id}});
  roster.signatures.clear();
  for (roster.sign(key_of(4)); roster.version < 600; roster.sign(key_of(4)))
    roster = ledger::child_of(std::make_shared<const ledger::Roster>(std::move(roster)));
  return encode(roster);
}

}  // namespace

std::vector<Bytes> examples() {
  ledger::Roster roster = ledger::child_of(present());
  roster.members.back().weight = 3;
  roster.sign(key_of(3));
  return {encode(roster), bomb(), bytes_of(to_toml(roster)), bytes_of(to_toml(roster.members.front()))};
}

void check(ByteView input) {
  check_round_trip(input, [](ByteView bytes) -> std::optional<ledger::Roster> {
    const auto chain = ledger::parse_offered_roster(bytes, present());
    return chain.ok() ? std::optional{**chain} : std::nullopt;
  });
  ledger::parse_member_toml(as_text(input), "member.toml").IgnoreError();
  const auto parse = [](std::string_view text) {
    return ledger::parse_roster_toml(text, "roster.toml", ledger::SignatureCheck::kIgnore, present());
  };
  if (const absl::StatusOr<ledger::Roster> roster = parse(as_text(input)); roster.ok()) {
    TALLYRUN_CHECK(parse(to_toml(*roster)).ok());
  }
}

}  // namespace tallyrun::fuzz
