#include "quorum/attestation.h"

#include "base/struct_codec.h"

namespace tallyrun::quorum {
namespace {

// Owners and marks come last, and only if there are any, so that what release 0.3 has signed stays valid.
Bytes encode(const std::vector<AttestedConsumer>& consumers) {
  Bytes bytes;
  Writer writer{bytes};
  const auto write = [&](const auto&... fields) { (write_struct(writer, fields), ...); };
  write(consumers.size());
  for (const auto& [name, streams, owner, mark] : consumers) write(name, streams);
  if (std::ranges::any_of(consumers, [](const auto& it) { return !it.owner.empty() || it.mark != 0; })) {
    for (const auto& [name, streams, owner, mark] : consumers) write(owner, mark);
  }
  return bytes;
}

}  // namespace

std::size_t bytes_of(const AttestedConsumer& consumer) {
  constexpr std::size_t kFramingBytes = 4;
  std::size_t bytes = kFramingBytes + consumer.name.size() + (consumer.streams.empty() ? 0 : kFramingBytes);
  if (!consumer.owner.empty()) bytes += kFramingBytes + consumer.owner.size();
  if (consumer.mark != 0) bytes += kFramingBytes + sizeof(consumer.mark);
  for (const MemberId origin : consumer.streams) bytes += varint_size(index_of(origin));
  return bytes + 2 * (varint_size(consumer.name.size()) - 1);
}

std::size_t bytes_of(const std::vector<AttestedConsumer>& consumers) {
  std::size_t bytes = 0;
  for (const AttestedConsumer& consumer : consumers) bytes += bytes_of(consumer);
  return bytes;
}

// One that names no list is signed as before there were any.
ledger::Digest Attestation::digest(const ledger::NetworkId& network) const {
  const bool names_list = watermarks != ledger::ListVersion{};
  ledger::Hasher hasher{names_list ? "tallyrun attestation v3" : "tallyrun attestation v2", network};
  hasher.fixed(static_cast<std::uint32_t>(member))
      .fixed(version.keys_retired)
      .fixed(version.epoch)
      .fixed(version.counter);
  if (names_list) hasher.fixed(watermarks.keys_retired).fixed(watermarks.epoch).fixed(watermarks.counter);
  return hasher.bytes(encode(consumers)).finish();
}

bool Attestation::is_valid(const ledger::Roster& roster) const {
  const ledger::Member* signer = roster.find_present_or_former(member);
  if (signer == nullptr || version.keys_retired > signer->retired_keys.size()) return false;
  std::vector<ledger::PublicKey> keys = signer->keys;
  for (const ledger::RetiredKey& retired : std::span{signer->retired_keys}.subspan(version.keys_retired))
    keys.push_back(retired.key);
  return bytes_of(consumers) <= kConsumerBytesMax && ledger::verify(keys, digest(roster.network), signature);
}

}  // namespace tallyrun::quorum
