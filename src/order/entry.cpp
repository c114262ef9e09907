// An entry is a list of extensions. All numbers are varints.
//
//     tag 2, word     = term slots
//     tag 4, proposal = slot count height* opening?
//     tag 6, request for a cut, which has no value
//     tag 8, checkpoint = number digest:32
//     opening         = parent:slot count member*
//     slot            = term index
//     term            = generation number
#include "order/entry.h"

#include "base/extensions.h"

namespace tallyrun::order {
namespace {

constexpr std::uint64_t kWordTag = 2, kProposalTag = 4, kRequestTag = 6, kCheckpointTag = 8;
// So that no sum of a few overflows.
constexpr std::uint64_t kNumberMax = std::uint64_t{1} << 60;

Term read_term(Reader& in) { return {static_cast<Generation>(in.varint(UINT32_MAX)), in.varint(kNumberMax)}; }

Word read_word(Reader& in) { return {read_term(in), static_cast<std::uint32_t>(in.varint(kSlotsMax))}; }

void write_proposal(Writer& out, const Proposal& proposal) {
  write_slot(out, proposal.slot);
  write_heights(out, proposal.heights);
  if (proposal.slot.index > 0) return;
  write_slot(out, proposal.parent);
  write_rota(out, proposal.rota);
}

Proposal read_proposal(Reader& in) {
  Proposal proposal{read_slot(in), read_heights(in)};
  if (proposal.slot.index > 0) return proposal;
  proposal.parent = read_slot(in);
  proposal.rota = read_rota(in);
  return proposal;
}

}  // namespace

bool Heights::covers(const Heights& other) const {
  return size() >= other.size() &&
         std::equal(other.heights_.begin(), other.heights_.end(), heights_.begin(), std::less_equal{});
}

void Heights::raise(MemberId origin, Height height) {
  if (height <= of(origin)) return;
  heights_.resize(std::max(size(), index_of(origin) + 1));
  heights_[index_of(origin)] = height;
}

void Heights::raise(const Heights& other) {
  for (std::size_t index = other.size(); index-- > 0;) raise(member_at(index), other.heights_[index]);
}

void write_slot(Writer& out, const Slot& slot) {
  out.varints({slot.term.generation, slot.term.number, slot.index});
}

Slot read_slot(Reader& in) { return {read_term(in), static_cast<std::uint32_t>(in.varint(kSlotsMax - 1))}; }

void write_rota(Writer& out, const std::vector<MemberId>& rota) {
  out.varint(rota.size());
  for (const MemberId proposer : rota) out.varint(index_of(proposer));
}

std::vector<MemberId> read_rota(Reader& in) {
  std::vector<MemberId> rota(in.varint(ledger::kVotersMax));
  for (MemberId& proposer : rota) proposer = member_at(in.varint(UINT16_MAX));
  return rota;
}

void write_heights(Writer& out, const Heights& heights, const Heights& base) {
  out.varint(heights.size());
  for (std::size_t index = 0; index < heights.size(); ++index)
    out.varint(heights.of(member_at(index)) - base.of(member_at(index)));
}

Heights read_heights(Reader& in, const Heights& base) {
  Heights heights = base;
  const std::size_t count = in.varint(UINT16_MAX);
  if (count < base.size()) in.fail();
  for (std::size_t index = 0; index < count && in.ok(); ++index)
    heights.raise(member_at(index), base.of(member_at(index)) + in.varint(kNumberMax));
  return heights;
}

Bytes encode(const Entry& entry) {
  Bytes bytes;
  Writer out{bytes};
  if (const std::optional<Word>& word = entry.word) {
    write_extension(out, kWordTag, [&](Writer& value) {
      value.varints({word->term.generation, word->term.number, word->slots});
    });
  }
  if (entry.proposal)
    write_extension(out, kProposalTag, [&](Writer& value) { write_proposal(value, *entry.proposal); });
  if (entry.asks_for_cut) write_extension(out, kRequestTag, [](Writer&) {});
  if (const std::optional<Checkpoint>& checkpoint = entry.checkpoint) {
    write_extension(out, kCheckpointTag, [&](Writer& value) {
      value.varint(checkpoint->number);
      value.bytes(checkpoint->page);
    });
  }
  end_extensions(out);
  return bytes;
}

std::optional<Entry> parse_entry(ByteView bytes) {
  Reader in{bytes};
  Entry entry;
  read_extensions(in, [&](std::uint64_t tag, Reader& value) {
    if (tag == kWordTag) entry.word = read_word(value);
    if (tag == kProposalTag) entry.proposal = read_proposal(value);
    if (tag == kRequestTag) entry.asks_for_cut = true;
    if (tag == kCheckpointTag)
      entry.checkpoint = {value.varint(INT64_MAX), value.array<sizeof(ledger::Digest)>()};
  });
  if (!in.done()) return std::nullopt;
  return entry;
}

}  // namespace tallyrun::order
