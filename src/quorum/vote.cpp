// A frame is its sender's epoch (varint), and then entries:
//
//   abridged vote   32 * (origins skipped since the entry before, at most 6) + height % 32, MAC (4)
//   any other       224 + kind, origin (varint), height (varint), and unless it is a query, MAC (4)
#include "quorum/vote.h"

#include <sodium.h>

namespace tallyrun::quorum {
namespace {

constexpr std::size_t kSkipLimit = 7;
constexpr std::uint8_t kFirstKind = kSkipLimit * Entry::kHeightCycle;

}  // namespace

Height Entry::height_near(Height guess) const {
  if (!is_abridged) return height;
  const Height lowest = guess - std::min(guess, kHeightCycle / 2 - 1);
  return lowest + (height - lowest) % kHeightCycle;
}

std::size_t Entry::bytes() const {
  return 1 + varint_size(index_of(origin)) + varint_size(height) + (kind == Kind::kQuery ? 0 : sizeof mac);
}

void write_votes(Writer& out, const VoteFrame& frame) {
  out.varint(frame.epoch);
  std::size_t next = 0;
  for (const Entry& entry : frame.entries) {
    const std::size_t skipped = index_of(entry.origin) - std::exchange(next, index_of(entry.origin) + 1);
    if (entry.is_abridged && entry.kind == Entry::Kind::kVote && skipped < kSkipLimit) {
      out.fixed(
          static_cast<std::uint8_t>(skipped * Entry::kHeightCycle + entry.height % Entry::kHeightCycle));
    } else {
      out.fixed(static_cast<std::uint8_t>(kFirstKind + static_cast<std::uint8_t>(entry.kind)));
      out.varints({index_of(entry.origin), entry.height});
    }
    if (entry.kind != Entry::Kind::kQuery) out.fixed(entry.mac);
  }
}

std::optional<VoteFrame> parse_votes(ByteView text) {
  Reader in{text};
  VoteFrame frame{.epoch = in.varint()};
  frame.entries.reserve(in.left() / (1 + sizeof(Mac)));
  for (std::size_t origin = 0; in.left() > 0; ++origin) {
    Entry& entry = frame.entries.emplace_back();
    const auto head = in.fixed<std::uint8_t>();
    entry.is_abridged = head < kFirstKind;
    if (!entry.is_abridged) entry.kind = static_cast<Entry::Kind>(head - kFirstKind);
    origin = entry.is_abridged ? origin + head / Entry::kHeightCycle : in.varint();
    entry.origin = member_at(origin);
    entry.height = entry.is_abridged ? head % Entry::kHeightCycle : in.varint();
    if (entry.kind != Entry::Kind::kQuery) entry.mac = in.fixed<Mac>();
    if (origin > UINT16_MAX || entry.kind > Entry::Kind::kQuery) in.fail();
  }
  return in.ok() ? std::optional{std::move(frame)} : std::nullopt;
}

MacKey mac_key(const ledger::PairSecret& secret, const ledger::Digest& configuration) {
  const ledger::Digest digest =
      ledger::Hasher{"tallyrun vote key v1", {}}.bytes(secret).bytes(configuration).finish();
  return Reader{digest}.array<sizeof(MacKey)>();
}

// The first four bytes of SipHash-2-4.
Mac mac_of(const MacKey& key, MemberId voter, Epoch epoch, Entry::Kind kind, const ledger::Digest& block) {
  std::array<std::uint8_t, sizeof block + sizeof epoch + sizeof voter + sizeof kind> covered{};
  std::uint8_t* end = covered.data();
  const auto cover = [&](const auto& field) {
    std::memcpy(end, &field, sizeof field);
    end += sizeof field;
  };
  cover(block), cover(epoch), cover(voter), cover(kind);
  std::array<std::uint8_t, crypto_shorthash_BYTES> hash{};
  crypto_shorthash(hash.data(), covered.data(), covered.size(), key.data());
  return Reader{hash}.fixed<Mac>();
}

}  // namespace tallyrun::quorum
