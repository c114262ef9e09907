// A frame begins with two varints: its sender's epoch, and 4 * last_start + 2 * (it has starts) + (it has an
// acknowledgement). Those two follow, as plain structs, and then the entries:
//
//   abridged vote   32 * (origins skipped since the entry before, at most 5) + height % 32, MAC (4)
//                   A byte from 192 on may come first, and skips six more origins, or twelve, and so on.
//   bundle          208 + (its votes - 2), MAC (4), and so many abridged votes without theirs
//   whole entry     224 + kind, origin (varint), height (varint), and unless it is a query, MAC (4)
//   any other       227 or more, a length (varint), and so many bytes. Unknown ones are skipped.
#include "quorum/vote.h"

#include <sodium.h>

#include "base/struct_codec.h"
#include "base/experiment.h"

namespace tallyrun::quorum {
namespace {

constexpr std::size_t kStride = 6, kStridesMax = 16, kBundleMin = 2;
constexpr std::size_t kFirstStride = kStride * Entry::kHeightCycle, kFirstBundle = kFirstStride + kStridesMax,
                      kFirstKind = kFirstBundle + Entry::kBundleMax - kBundleMin + 1;
constexpr std::uint64_t kHasAcknowledgement = 1, kHasStarts = 2, kFlagsLimit = 4;

std::uint64_t flagged_start(const VoteFrame& frame) {
  return frame.last_start * kFlagsLimit + (frame.starts ? kHasStarts : 0) +
         (frame.acknowledged ? kHasAcknowledgement : 0);
}

constexpr std::size_t head_of(Entry::Kind kind) { return kFirstKind + static_cast<std::size_t>(kind); }

// An abridged origin counts from the one before. Bundled votes and the other entries each have their own count.
class Skips {
 public:
  std::size_t until(MemberId origin) { return index_of(origin) - std::exchange(next_, index_of(origin) + 1); }
  std::size_t after(std::size_t skipped) { return (next_ += skipped + 1) - 1; }

 private:
  std::size_t next_ = 0;
};

bool is_short(const Entry& entry, std::size_t skipped) {
  return entry.is_abridged && entry.kind == Entry::Kind::kVote && skipped / kStride <= kStridesMax;
}

void write_head(Writer& out, std::size_t head) { out.fixed(static_cast<std::uint8_t>(head)); }

void write_entry(Writer& out, const Entry& entry, std::size_t skipped) {
  if (entry.bundle > 1) {
    write_head(out, kFirstBundle + entry.bundle - kBundleMin);
    out.fixed(entry.mac);
  }
  if (is_short(entry, skipped)) {
    if (skipped >= kStride) write_head(out, kFirstStride + skipped / kStride - 1);
    write_head(out, skipped % kStride * Entry::kHeightCycle + entry.height % Entry::kHeightCycle);
  } else {
    write_head(out, head_of(entry.kind));
    out.varints({index_of(entry.origin), entry.height});
  }
  if (entry.bundle == 1 && entry.kind != Entry::Kind::kQuery) out.fixed(entry.mac);
}

class EntryReader {
 public:
  EntryReader(Reader& in, std::vector<Entry>& entries) : in_{in}, entries_{entries} {}

  void read() {
    const std::size_t head = in_.fixed<std::uint8_t>();
    if (head < kFirstBundle) {
      Entry& vote = read_abridged(head, single_);
      vote.mac = in_.fixed<Mac>();
    } else if (head < kFirstKind) {
      read_bundle(head - kFirstBundle + kBundleMin);
    } else if (head < head_of(Entry::Kind::kUnbundle)) {
      read_whole(static_cast<Entry::Kind>(head - kFirstKind));
    } else {
      in_.sized_bytes();
      if (head == head_of(Entry::Kind::kUnbundle)) entries_.push_back({.kind = Entry::Kind::kUnbundle});
    }
  }

 private:
  Entry& add(std::size_t origin) {
    if (origin > UINT16_MAX) in_.fail();
    return entries_.emplace_back(Entry{.origin = member_at(origin)});
  }

  Entry& read_abridged(std::size_t head, Skips& skips) {
    const std::size_t strides = head < kFirstStride ? 0 : head - kFirstStride + 1;
    if (strides > 0) head = in_.fixed<std::uint8_t>();
    if (strides > kStridesMax || head >= kFirstStride) in_.fail();
    Entry& vote = add(skips.after(strides * kStride + head / Entry::kHeightCycle));
    vote.is_abridged = true;
    vote.height = head % Entry::kHeightCycle;
    return vote;
  }

  void read_bundle(std::size_t votes) {
    const auto mac = in_.fixed<Mac>();
    for (std::size_t index = 0; index < votes; ++index)
      read_abridged(in_.fixed<std::uint8_t>(), bundled_).bundle = 0;
    Entry& first = entries_[entries_.size() - votes];
    first.mac = mac;
    first.bundle = static_cast<std::uint8_t>(votes);
  }

  void read_whole(Entry::Kind kind) {
    Entry& entry = add(in_.varint());
    single_.until(entry.origin);
    entry.kind = kind;
    entry.height = in_.varint();
    if (kind != Entry::Kind::kQuery) entry.mac = in_.fixed<Mac>();
  }

  Reader& in_;
  std::vector<Entry>& entries_;
  Skips bundled_, single_;
};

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

void pack(std::vector<Entry>& entries, std::size_t ripe) {
  const auto order = [](const Entry& it) { return std::pair{!it.is_abridged, it.origin}; };
  std::ranges::sort(std::span{entries}.first(ripe), {}, order);
  std::size_t count = 0;
  for (Skips skips; count < ripe && is_short(entries[count], skips.until(entries[count].origin));) ++count;
  // Bundles of equal size, so that none is left with one vote.
  std::span<Entry> rest = entries;
  const std::size_t most = KNOB("BUNDLE", 17);
  for (std::size_t bundles = (count + most - 1) / most; count >= kBundleMin && most > 1; --bundles) {
    const std::size_t size = count / bundles;
    for (Entry& vote : rest.subspan(1, size - 1)) {
      rest.front().mac ^= std::exchange(vote.mac, 0);
      rest.front().bundle += std::exchange(vote.bundle, 0);
    }
    rest = rest.subspan(size);
    count -= size;
  }
  std::ranges::sort(rest, {}, order);
}

void write_votes(Writer& out, const VoteFrame& frame) {
  out.varints({frame.epoch, flagged_start(frame)});
  if (frame.starts) write_struct(out, *frame.starts);
  if (frame.acknowledged) out.varint(*frame.acknowledged);
  Skips bundled, single;
  for (const Entry& entry : frame.entries) {
    if (entry.kind == Entry::Kind::kUnbundle) {
      write_head(out, head_of(entry.kind));
      out.sized_bytes({});
    } else {
      write_entry(out, entry, (entry.bundle == 1 ? single : bundled).until(entry.origin));
    }
  }
}

std::optional<VoteFrame> parse_votes(ByteView text) {
  Reader in{text};
  VoteFrame frame{.epoch = in.varint()};
  const std::uint64_t flagged = in.varint();
  frame.last_start = flagged / kFlagsLimit;
  if ((flagged & kHasStarts) != 0) frame.starts = read_struct<Starts>(in);
  if ((flagged & kHasAcknowledgement) != 0) frame.acknowledged = in.varint();
  frame.entries.reserve(in.left());
  for (EntryReader reader{in, frame.entries}; in.left() > 0;) reader.read();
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
