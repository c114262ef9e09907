// A frame begins with two varints: its sender's epoch, and 4 * last_start + 2 * (it has starts) + (it has an
// acknowledgement). Those two follow, as plain structs, and then the entries:
//
//   abridged vote   32 * (origins skipped since the entry before, at most 6) + height % 32, MAC (4)
//   any other       224 + kind, origin (varint), height (varint), and unless it is a query, MAC (4)
#include "quorum/vote.h"

#include <sodium.h>

#include "base/struct_codec.h"

namespace tallyrun::quorum {
namespace {

constexpr std::size_t kSkipLimit = 7;
constexpr std::uint8_t kFirstKind = kSkipLimit * Entry::kHeightCycle;
constexpr std::uint64_t kHasAcknowledgement = 1, kHasStarts = 2, kFlagsLimit = 4;

std::uint64_t flagged_start(const VoteFrame& frame) {
  return frame.last_start * kFlagsLimit + (frame.starts ? kHasStarts : 0) +
         (frame.acknowledged ? kHasAcknowledgement : 0);
}

}  // namespace

Height Entry::height_near(Height guess) const {
  if (!is_abridged) return height;
  const Height lowest = guess - std::min(guess, kHeightCycle / 2 - 1);
  return lowest + (height - lowest) % kHeightCycle;
}

std::size_t Entry::bytes() const {
  return 1 + varint_size(index_of(origin)) + varint_size(height) + (kind == Kind::kQuery ? 0 : sizeof mac);
}

std::size_t VoteFrame::head_bytes() const {
  return varint_size(epoch) + varint_size(flagged_start(*this)) +
         (starts ? encode_struct(*starts).size() : 0) + (acknowledged ? varint_size(*acknowledged) : 0);
}

void write_votes(Writer& out, const VoteFrame& frame) {
  out.varints({frame.epoch, flagged_start(frame)});
  if (frame.starts) write_struct(out, *frame.starts);
  if (frame.acknowledged) out.varint(*frame.acknowledged);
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
  const std::uint64_t flagged = in.varint();
  frame.last_start = flagged / kFlagsLimit;
  if ((flagged & kHasStarts) != 0) frame.starts = read_struct<Starts>(in);
  if ((flagged & kHasAcknowledgement) != 0) frame.acknowledged = in.varint();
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
