#include "net/free_ports.h"

#include <gtest/gtest.h>

#include <set>

namespace tallyrun::net {
namespace {

// By chance alone, about five of these would be given twice.
TEST(FreePorts, ThoseGivenOutButNotYetUsedAreNotGivenAgain) {
  std::set<std::uint16_t> given;
  for (int search = 0; search < 500; ++search) {
    const std::vector<std::uint16_t> ports = find_free_ports(1).value();
    EXPECT_TRUE(given.insert(ports.front()).second) << ports.front();
  }
}

}  // namespace
}  // namespace tallyrun::net
