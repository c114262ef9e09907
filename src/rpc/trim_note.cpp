#include "rpc/trim_note.h"

#include "rpc/convert.h"

namespace tallyrun::rpc {
namespace {

ledger::Digest digest_of(const v1::TrimNote& note, const ledger::NetworkId& network) {
  ledger::Hasher hasher{"tallyrun trim v1", network};
  return hasher.fixed(note.member()).fixed(note.origin()).fixed(note.height()).fixed(note.time_ms()).finish();
}

}  // namespace

void sign(v1::TrimNote& note, const ledger::NetworkId& network, const ledger::SigningKey& key) {
  const ledger::Signature signature = key.sign(digest_of(note, network));
  note.set_signature(signature.data(), signature.size());
}

bool is_signed(const v1::TrimNote& note, const ledger::Roster& roster) {
  const ledger::Member* const member = roster.find_present_or_former(member_at(note.member()));
  ledger::Signature signature{};
  return member != nullptr && copy_exactly(note.signature(), signature) &&
         ledger::verify(member->keys_at(0), digest_of(note, roster.network), signature);
}

}  // namespace tallyrun::rpc
