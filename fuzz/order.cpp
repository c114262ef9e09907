// Entries in blocks, and pages of cuts.
#include "fuzz/samples.h"
#include "fuzz/target.h"
#include "order/page.h"

namespace tallyrun::fuzz {

std::vector<Bytes> examples() {
  using namespace order;
  bytes_for_any_input = 256 << 10;  // a cut may take one byte
  Heights heights;
  heights.raise(member_at(2), 7);
  const std::vector<MemberId> rota{member_at(0), member_at(2)};
  Page page = Page::first(kNetwork, Cut::first(0));
  page.append(kNetwork, {1, heights, heights, {{0, 1}, 3}, rota, {{member_at(1), {{0, 1}}}}, /*mark=*/9});
  Bytes without_checksum = encode(page);
  without_checksum.resize(without_checksum.size() - sizeof(ledger::Digest));
  return {encode(Entry{Word{{0, 1}, 2}, Proposal{{{0, 1}, 3}, heights}}),
          encode(Entry{{}, Proposal{{{1, 2}}, heights, {{0, 1}, 3}, rota}, true, Checkpoint{5}}),
          without_checksum, /*witnesses=*/{2, 0, 7, 2, 9}};
}

void check(ByteView input) {
  check_round_trip(input, order::parse_entry);
  Bytes page{input.begin(), input.end()};
  Writer{page}.bytes(ledger::sha256(input));
  check_round_trip(page, [](ByteView bytes) { return order::parse_page(kNetwork, bytes); });
  Bytes stable{input.begin(), input.end()};
  Writer{stable}.bytes(encode(order::Page::first(kNetwork, order::Cut::first(0))));
  check_round_trip(stable, [](ByteView bytes) { return order::parse_stable_page(kNetwork, bytes); });
}

}  // namespace tallyrun::fuzz
