#include "node/machine.h"

#include <gtest/gtest.h>

#include "node/budget.h"
#include "node/temporary_directory.h"
#include "node/text_file.h"

namespace tallyrun::node {
namespace {

Machine limits_with(const std::string& membership, const std::map<std::string, std::string>& files) {
  const TemporaryDirectory mount;
  for (const auto& [name, text] : files) EXPECT_TRUE(write_text_file(mount.path() / name, text + "\n").ok());
  return limits_of_cgroups(membership, mount.path());
}

TEST(Machine, TakesTheTightestLimitsOfItsCgroupAndThoseAbove) {
  EXPECT_EQ(limits_with("0::/pod/node\n", {{"pod/memory.max", "500000000"},
                                           {"pod/cpu.max", "max 100000"},
                                           {"pod/node/memory.max", "max"},
                                           {"pod/node/cpu.max", "150000 100000"},
                                           {"pod/other/memory.max", "1"}}),
            (Machine{500'000'000, 2}));
  EXPECT_EQ(limits_with("0::/\n", {}), Machine{});
}

TEST(Machine, ReadsTheFirstVersionOfCgroupsAsAContainerMountsIt) {
  const std::string membership = "4:memory:/docker/a\n3:cpu,cpuacct:/docker/a\n";
  EXPECT_EQ(limits_with(membership, {{"memory/memory.limit_in_bytes", "300000000"},
                                     {"cpu,cpuacct/cpu.cfs_quota_us", "300000"},
                                     {"cpu,cpuacct/cpu.cfs_period_us", "100000"}}),
            (Machine{300'000'000, 3}));
  EXPECT_EQ(limits_with(membership, {{"cpu,cpuacct/cpu.cfs_quota_us", "-1"},
                                     {"cpu,cpuacct/cpu.cfs_period_us", "100000"}}),
            Machine{});
}

TEST(Machine, BoundsTheDefaultsButNotWhatIsConfigured) {
  const Rate fast = Rate::megabits(20'000);
  const Machine container{1'000'000'000, 2};
  const Budget by_default = budget_for({.uplink = fast}, container);
  EXPECT_EQ(by_default.total_bytes, 750'000'000U);
  EXPECT_EQ(by_default.threads, 2U);
  EXPECT_EQ(budget_for({.uplink = fast}, {.cores = 1}).threads, 0U);

  const Budget configured =
      budget_for({.uplink = fast, .memory_bytes = 2'000'000'000, .threads = 6}, container);
  EXPECT_EQ(configured.threads, 6U);
  EXPECT_FALSE(container.check_holds(configured.total_bytes).ok());
}

}  // namespace
}  // namespace tallyrun::node
