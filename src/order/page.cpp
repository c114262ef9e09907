//     page   = number batches digest:32 count batches* heights slot rota count stance* marks? checksum:32
//     stance = member entered:slot accepted:slot proposed:slot
//     marks  = mark:8 for each cut after the first, unless all are zero, as below feature level 5
//     stable = count (member height)* page
//
// Later counts of batches are what they add to those before. The checksum is the SHA-256 of the rest.
#include "order/page.h"

#include "base/check.h"

namespace tallyrun::order {
namespace {

// The open page is written whole every second, at about a byte for each count.
constexpr std::size_t kCountsMax = 32 << 10, kMilestonesMax = 1024;

bool has_marks(const Page& page) {
  return std::ranges::any_of(page.marks, [](ledger::Mark mark) { return mark != 0; });
}

}  // namespace

Milestone Milestone::next(const ledger::NetworkId& network, const Counts& later, ledger::Mark mark) const {
  Bytes bytes;
  Writer out{bytes};
  write_heights(out, batches);  // so a page's last digest proves where the page begins
  write_heights(out, later);
  if (mark != 0) out.fixed(mark);
  return {number + 1, later, ledger::Hasher{"tallyrun cut v1", network}.bytes(digest).bytes(bytes).finish()};
}

Page Page::first(const ledger::NetworkId& network, const Cut& start) {
  return {{{start.number, start.batches, Milestone{}.next(network, start.batches, 0).digest}}, start};
}

Page Page::up_to(const Cut& cut) const {
  Page page{milestones, cut, marks};
  page.marks.resize(cut.number - milestones.front().number);
  page.milestones.resize(page.marks.size() + 1);
  page.last.mark = 0;
  return page;
}

void Page::append(const ledger::NetworkId& network, const Cut& cut) {
  TALLYRUN_CHECK(cut.number == last.number + 1);
  milestones.push_back(milestones.back().next(network, cut.batches, cut.mark));
  last = cut;
  marks.push_back(std::exchange(last.mark, 0));
}

bool Page::is_full() const {
  return milestones.size() > kMilestonesMax ||
         (milestones.size() - 1) * milestones.back().batches.size() >= kCountsMax;
}

bool Page::contradicts(const Milestone& cut) const {
  const auto own = std::ranges::find(milestones, cut.number, &Milestone::number);
  return own != milestones.end() && *own != cut;
}

Checkpoint checkpoint_of(const Page& page) { return {page.last.number, ledger::sha256(encode(page))}; }

Bytes encode(const Page& page) {
  Bytes bytes;
  Writer out{bytes};
  out.varint(page.milestones.front().number);
  write_heights(out, page.milestones.front().batches);
  out.bytes(page.milestones.front().digest);
  out.varint(page.milestones.size() - 1);
  for (std::size_t index = 1; index < page.milestones.size(); ++index)
    write_heights(out, page.milestones[index].batches, page.milestones[index - 1].batches);
  write_heights(out, page.last.heights);
  write_slot(out, page.last.slot);
  write_rota(out, page.last.rota);
  out.varint(page.last.stances.size());
  for (const auto& [member, stance] : page.last.stances) {
    out.varint(index_of(member));
    for (const Slot& slot : {Slot{stance.entered}, stance.accepted, stance.proposed}) write_slot(out, slot);
  }
  if (has_marks(page)) {
    for (const ledger::Mark mark : page.marks) out.fixed(mark);
  }
  out.bytes(ledger::sha256(bytes));
  return bytes;
}

std::optional<Page> parse_page(const ledger::NetworkId& network, ByteView bytes) {
  if (bytes.size() < sizeof(ledger::Digest)) return std::nullopt;
  const ByteView body = bytes.first(bytes.size() - sizeof(ledger::Digest));
  if (!std::ranges::equal(ledger::sha256(body), bytes.subspan(body.size()))) return std::nullopt;
  Reader in{body};
  Page page{{{in.varint(INT64_MAX), read_heights(in), in.array<sizeof(ledger::Digest)>()}}};
  for (auto left = in.varint(kMilestonesMax); left > 0 && in.ok(); --left) {
    if (page.is_full()) return std::nullopt;
    const Milestone& before = page.milestones.back();
    page.milestones.push_back({before.number + 1, read_heights(in, before.batches)});
  }
  page.last = {page.milestones.back().number, read_heights(in), page.milestones.back().batches, read_slot(in),
               read_rota(in)};
  for (auto left = in.varint(UINT16_MAX); left > 0 && in.ok(); --left) {
    const MemberId member = member_at(in.varint(UINT16_MAX));
    page.last.stances[member] = {read_slot(in).term, read_slot(in), read_slot(in)};
  }
  const bool is_marked = in.left() > 0;
  for (std::size_t index = 1; index < page.milestones.size() && in.ok(); ++index) {
    const ledger::Mark mark = page.marks.emplace_back(is_marked ? in.fixed<ledger::Mark>() : 0);
    page.milestones[index] = page.milestones[index - 1].next(network, page.milestones[index].batches, mark);
  }
  if (!in.done() || is_marked != has_marks(page)) return std::nullopt;
  return page;
}

Bytes encode(const StablePage& stable) {
  Bytes bytes;
  Writer out{bytes};
  out.varint(stable.witnesses.size());
  for (const auto& [voter, height] : stable.witnesses) out.varints({index_of(voter), height});
  out.bytes(encode(stable.page));
  return bytes;
}

std::optional<StablePage> parse_stable_page(const ledger::NetworkId& network, ByteView bytes) {
  Reader in{bytes};
  std::map<MemberId, Height> witnesses;
  for (auto left = in.varint(ledger::kVotersMax); left > 0 && in.ok(); --left) {
    const MemberId voter = member_at(in.varint(UINT16_MAX));
    witnesses[voter] = in.varint(INT64_MAX);
  }
  std::optional<Page> page = in.ok() ? parse_page(network, in.bytes(in.left())) : std::nullopt;
  return page ? std::optional{StablePage{std::move(witnesses), *std::move(page)}} : std::nullopt;
}

}  // namespace tallyrun::order
