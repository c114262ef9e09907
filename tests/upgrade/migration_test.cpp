// The stores of earlier releases, on a disk in memory that fails at each step of their migration.
#include "custody/keeping/migration.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "base/read.h"
#include "custody/keeping/records.h"
#include "ledger/roster_file.h"
#include "node/temporary_directory.h"
#include "store/archive.h"
#include "store/memory_file_system.h"

namespace tallyrun::tests {
namespace {

using store::Store;

// Each stream's bytes and each record.
using Contents = std::map<std::string, Bytes>;

class Migration : public testing::TestWithParam<const char*> {
 protected:
  void SetUp() override {
    const std::string unpack =
        fmt::format("tar -xf tests/upgrade/{}.tar.gz -C '{}'", GetParam(), folder_.path().string());
    ASSERT_EQ(std::system(unpack.c_str()), 0);
    settings_.owner = {ledger::read_roster_file(folder_.path() / "roster.toml").value().network,
                       member_at(2)};

    store::MemoryFileSystem disk;
    copy_to(disk);
    whole = open(disk).value();
    for (const char* stream : {"0", "1", "2", "3"}) ASSERT_FALSE(whole.at(stream).empty());
    ASSERT_TRUE(custody::parse_record<custody::Memory>(whole.at("0/custody"))
                    .value()
                    .consumers.named.contains("audit"));
    ASSERT_TRUE(custody::parse_record<custody::FloorsRecord>(whole.at("1/floors"))
                    .value()
                    .floors.contains(member_at(3)));
  }

  // Those of the node that was killed.
  void copy_to(store::MemoryFileSystem& disk) const {
    for (const std::string store : {"origin", "replicas"}) {
      ASSERT_TRUE(disk.make_directory(store).ok());
      for (const auto& entry : std::filesystem::directory_iterator{folder_.path() / "node2/data" / store}) {
        const auto file = disk.open(store / entry.path().filename(), store::Access::kWrite).value();
        ASSERT_TRUE(file->write(0, as_bytes(read_file(entry.path()).value())).ok() && file->sync().ok());
      }
      ASSERT_TRUE(disk.sync_directory(store).ok() && disk.sync_directory(".").ok());
    }
  }

  absl::StatusOr<Contents> open(store::MemoryFileSystem& disk) const {
    const auto opened = store::Archive::open(disk, settings_);
    TALLYRUN_TRY(opened);
    store::Archive& archive = **opened;
    EXPECT_TRUE(archive.damage().empty());
    Contents contents;
    for (const MemberId origin : archive.origins()) {
      const store::Extent extent = archive.extent(origin);
      const Slice bytes = archive.read_bytes(origin, {extent.begin.offset, extent.end.offset}).value();
      Writer{contents[std::to_string(index_of(origin))]}.bytes(bytes.view());
    }
    for (const Store store : {Store::kOrigin, Store::kReplicas}) {
      for (const char* name : {"custody", "floors", "roster", "states"})
        contents[fmt::format("{}/{}", static_cast<int>(store), name)] =
            archive.get(name, store).value_or(Bytes{});
    }
    return contents;
  }

  Contents whole;  // after a migration that nothing disturbs

 private:
  node::TemporaryDirectory folder_;
  store::Settings settings_{.migrate_record = custody::migrate_record};
};

TEST_P(Migration, OutlivesALossOfPowerAtEachStepAndAnotherInTheNextStart) {
  constexpr std::uint64_t kTearsOfEachStep = 20;
  std::uint64_t steps = 0;
  for (bool has_died = true; has_died; ++steps) {
    for (std::uint64_t seed = 0; seed < kTearsOfEachStep; ++seed) {
      store::MemoryFileSystem disk{steps * kTearsOfEachStep + seed};
      copy_to(disk);
      has_died = false;
      for (const std::uint64_t limit : {steps, steps + seed}) {
        disk.die_after(limit);
        has_died |= !open(disk).ok();
        disk.lose_power();
      }
      ASSERT_EQ(open(disk).value(), whole) << "step " << steps << ", seed " << seed;
    }
  }
  EXPECT_GT(steps, 40);
}

TEST_P(Migration, NeedsNoFreeSpace) {
  store::MemoryFileSystem disk;
  copy_to(disk);
  disk.set_capacity(disk.used_bytes());
  for (int start = 0; start < 2; ++start) EXPECT_EQ(open(disk).value(), whole);
}

INSTANTIATE_TEST_SUITE_P(Of, Migration, testing::Values("02578b0a", "141f985d", "a2d779ac", "88358b7"));

}  // namespace
}  // namespace tallyrun::tests
