#include "custody/ordering/cut_log.h"

#include <gtest/gtest.h>

#include "store/memory_file_system.h"

namespace tallyrun::custody {
namespace {

TEST(CutLog, VouchesForACutWhosePageHasFilledSinceAPeerHeardOfIt) {
  constexpr ledger::NetworkId kNetwork{7};
  const store::Settings settings{.owner = {kNetwork, member_at(0)}};
  store::MemoryFileSystem disk;
  const std::unique_ptr<store::Archive> archive = store::Archive::open(disk, settings).value();
  CutLog log{disk, *archive, settings, kNetwork};
  // With so high an id, a page is full after four cuts.
  for (order::Cut cut = log.open(order::Cut::first(0)); cut.number < 100; log.append(cut))
    cut.batches.raise(member_at(9000), ++cut.number);
  ASSERT_EQ(log.store(), absl::OkStatus());

  for (std::uint64_t number = 1; number <= 100; ++number) {
    const Slice bytes = log.encoded_page(number);
    const std::optional<order::Page> page = order::parse_page(kNetwork, bytes.view());
    ASSERT_TRUE(page.has_value()) << number;
    EXPECT_GE(page->last.number, number);
    EXPECT_EQ(log.digest_at(number), ledger::sha256(bytes.view()));
  }
}

}  // namespace
}  // namespace tallyrun::custody
