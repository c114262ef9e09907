#include "order/page.h"

#include <gtest/gtest.h>

namespace tallyrun::order {
namespace {

constexpr ledger::NetworkId kNetwork{7};

Cut cut_with(std::uint64_t number, std::uint64_t batches) {
  Cut cut{number};
  cut.heights.raise(member_at(1), batches);
  cut.batches.raise(member_at(1), batches);
  return cut;
}

TEST(Page, ProvesWhereItBeginsByItsLastDigest) {
  Page page = Page::first(kNetwork, cut_with(0, 5));
  page.append(kNetwork, cut_with(1, 9));
  ASSERT_EQ(parse_page(kNetwork, encode(page)), page);

  Page forged = page;
  forged.milestones.front().batches = cut_with(0, 2).batches;
  EXPECT_NE(parse_page(kNetwork, encode(forged)).value().milestones.back(), page.milestones.back());
}

TEST(Page, KeepsItsMarksAndProvesThemByItsLastDigest) {
  Page page = Page::first(kNetwork, cut_with(0, 5));
  page.append(kNetwork, cut_with(1, 6));
  const Page unmarked = page;
  Cut marked = cut_with(2, 9);
  marked.mark = 77;
  page.append(kNetwork, marked);
  ASSERT_EQ(parse_page(kNetwork, encode(page)), page);
  EXPECT_EQ(page.up_to(marked), page);
  EXPECT_EQ(page.up_to(cut_with(1, 6)), unmarked);

  Page forged = page;
  ++forged.marks.back();
  EXPECT_NE(parse_page(kNetwork, encode(forged)).value().milestones.back(), page.milestones.back());
}

TEST(Page, IsRefusedIfItGoesOnOnceItIsFull) {
  Cut wide = cut_with(0, 1);
  wide.batches.raise(member_at(20'000), 1);
  Page page = Page::first(kNetwork, wide);
  for (++wide.number; !page.is_full(); ++wide.number) page.append(kNetwork, wide);
  ASSERT_TRUE(parse_page(kNetwork, encode(page)));
  page.append(kNetwork, wide);
  EXPECT_FALSE(parse_page(kNetwork, encode(page)));
}

}  // namespace
}  // namespace tallyrun::order
